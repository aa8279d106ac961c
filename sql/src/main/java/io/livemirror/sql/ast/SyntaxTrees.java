package io.livemirror.sql.ast;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares syntax trees. */
public final class SyntaxTrees {
    private SyntaxTrees() {}

    /** Returns whether two trees differ only in their positions in the text. */
    public static boolean areEquivalent(@Nullable Object first, @Nullable Object second) {
        if (first instanceof List<?> items && second instanceof List<?> others) {
            boolean isEquivalent = items.size() == others.size();
            for (int index = 0; isEquivalent && index < items.size(); index++) {
                isEquivalent = areEquivalent(items.get(index), others.get(index));
            }
            return isEquivalent;
        }
        if (first instanceof Map<?, ?> entries && second instanceof Map<?, ?> others) {
            return entries.keySet().equals(others.keySet())
                    && entries.keySet().stream().allMatch(key -> areEquivalent(entries.get(key), others.get(key)));
        }
        if (!(first instanceof Record) || second == null || !first.getClass().equals(second.getClass())) {
            return Objects.equals(first, second);
        }
        for (RecordComponent component : first.getClass().getRecordComponents()) {
            if (!component.getName().equals("position")
                    && !areEquivalent(readComponent(component, first), readComponent(component, second))) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Object readComponent(RecordComponent component, Object node) {
        try {
            return component.getAccessor().invoke(node);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + component, e);
        }
    }
}
