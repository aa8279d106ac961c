package io.livemirror.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Finds the handles of counters that are fields, because a separate atomic object would cost a cache miss. */
final class FieldHandles {
    private FieldHandles() {}

    static VarHandle findIntField(MethodHandles.Lookup lookup, String fieldName) {
        try {
            return lookup.findVarHandle(lookup.lookupClass(), fieldName, int.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no int field named " + fieldName, e);
        }
    }
}
