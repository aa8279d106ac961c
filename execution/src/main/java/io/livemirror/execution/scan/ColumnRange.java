package io.livemirror.execution.scan;

import io.livemirror.core.encoding.BlockSelection;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.PackedBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Accepts the non-null stored longs of one scan column from {@code lower} through {@code upper}, or those outside these
 * bounds if {@code isNegated}.
 */
public record ColumnRange(int column, long lower, long upper, boolean isNegated) {
    public static ColumnRange ofBounds(int column, long lower, long upper) {
        return new ColumnRange(column, lower, upper, false);
    }

    /** Returns the values in both ranges, neither of which is negated. */
    public ColumnRange intersect(ColumnRange other) {
        return ofBounds(column, Math.max(lower, other.lower), Math.min(upper, other.upper));
    }

    /** Returns disjoint ranges of the values that are in this range but not in {@code other}. Neither is negated. */
    public List<ColumnRange> subtract(ColumnRange other) {
        if (other.lower > other.upper) {
            return List.of(this);
        }
        List<ColumnRange> parts = new ArrayList<>(2);
        if (lower < other.lower) {
            parts.add(ofBounds(column, lower, Math.min(upper, other.lower - 1)));
        }
        if (upper > other.upper) {
            parts.add(ofBounds(column, Math.max(lower, other.upper + 1), upper));
        }
        return parts;
    }

    boolean acceptsValue(long value) {
        return (value >= lower && value <= upper) != isNegated;
    }

    /** Returns whether {@code statistics} prove that no row is accepted. */
    public boolean rejectsAll(ColumnStatistics statistics) {
        return isNegated ? coversValues(statistics) : missesValues(statistics);
    }

    /** Returns whether {@code statistics} prove that every row is accepted. */
    boolean acceptsAll(ColumnStatistics statistics) {
        return !statistics.hasNulls() && (isNegated ? missesValues(statistics) : coversValues(statistics));
    }

    private boolean coversValues(ColumnStatistics statistics) {
        return lower <= statistics.minimum() && statistics.maximum() <= upper;
    }

    private boolean missesValues(ColumnStatistics statistics) {
        return Math.max(lower, statistics.minimum()) > Math.min(upper, statistics.maximum());
    }

    void filterBlock(ColumnBlock block, BlockSelection selection) {
        if (block instanceof PackedBlock packed) {
            packed.filterRange(lower, upper, isNegated, selection);
            return;
        }
        block.filterNulls(false, selection);
        long[] words = selection.getMutableWords();
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            long kept = 0;
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                int bit = Long.numberOfTrailingZeros(word);
                kept |= (acceptsValue(block.getLong(wordIndex * Long.SIZE + bit)) ? 1L : 0L) << bit;
            }
            words[wordIndex] = kept;
        }
    }
}
