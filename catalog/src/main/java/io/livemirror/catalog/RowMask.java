package io.livemirror.catalog;

/**
 * Hides the rows of a source's removed partition from the snapshots at which they are still being deleted.
 *
 * @param untilMicros the first snapshot without those rows, or {@link #UNFINISHED}
 */
public record RowMask(int sourceId, Range range, long fromMicros, long untilMicros) {
    public static final long UNFINISHED = Long.MAX_VALUE;

    /** The stored values of a key column from {@code lower} through {@code upper}. */
    public record Range(int columnId, long lower, long upper) {
        public boolean canIntersect(Range other) {
            return columnId != other.columnId || (lower <= other.upper && other.lower <= upper);
        }
    }
}
