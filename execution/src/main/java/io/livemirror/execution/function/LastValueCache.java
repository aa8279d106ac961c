package io.livemirror.execution.function;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers a function's last result, so that a pattern or name that repeats across rows is compiled once. */
final class LastValueCache<K, V> {
    private final Function<K, V> function;
    private @Nullable K lastKey;
    private @Nullable V lastValue;

    LastValueCache(Function<K, V> function) {
        this.function = function;
    }

    V computeValue(K key) {
        if (lastValue == null || !key.equals(lastKey)) {
            lastValue = function.apply(key);
            lastKey = key;
        }
        return lastValue;
    }
}
