package io.livemirror.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Finds the handles of counters that are fields, because a separate atomic object would cost a cache miss. */
final class FieldHandles {
    private FieldHandles() {}

    static VarHandle findField(MethodHandles.Lookup lookup, String fieldName, Class<?> type) {
        try {
            return lookup.findVarHandle(lookup.lookupClass(), fieldName, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no %s field named %s".formatted(type, fieldName), e);
        }
    }
}
