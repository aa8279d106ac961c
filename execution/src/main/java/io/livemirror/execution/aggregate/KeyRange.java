package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.LongRange;

/** Inclusive bounds of a key column. It is empty if {@code minimum} is above {@code maximum}. */
record KeyRange(long minimum, long maximum) {
    static KeyRange ofKeys(long[] keys, int count) {
        LongRange range = LongRange.ofValues(keys, count);
        return new KeyRange(range.minimum(), range.maximum());
    }

    boolean contains(KeyRange other) {
        return minimum <= other.minimum && other.maximum <= maximum;
    }

    boolean containsKeys(long[] keys, int count) {
        return new LongRange(minimum, maximum).containsValues(keys, count);
    }

    KeyRange merge(KeyRange other) {
        return new KeyRange(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }

    /** Returns the number of keys in the range, or {@link Integer#MAX_VALUE} if there are at least that many. */
    int countKeys() {
        if (maximum < minimum) {
            return 0;
        }
        long span = maximum - minimum;
        return span < 0 || span >= Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) span + 1;
    }

    /** Returns a range that contains both, and extends by half on each side where {@code other} exceeded this one. */
    KeyRange growToContain(KeyRange other) {
        KeyRange merged = merge(other);
        long slack = countKeys() / 2;
        return new KeyRange(
                other.minimum < minimum ? Math.min(merged.minimum, merged.minimum - slack) : minimum,
                other.maximum > maximum ? Math.max(merged.maximum, merged.maximum + slack) : maximum);
    }
}
