package io.livemirror.storage.prefetch;

/**
 * The keys of one source that have changed since their table's last index run. The hash table has their rows, so a lookup
 * in the runs would be wasted. A wrong answer costs only time, so threads use it without synchronization.
 */
final class RecentCodeFilter {
    /** Row ids are compared without this many low bits. */
    static final int STAMP_SHIFT = 10;

    private static final int INDEX_BITS = 18;
    private static final int STAMP_BITS = 14;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Some bits of the table's next row id at the key's last change, above a fingerprint. */
    private final int[] entries = new int[1 << INDEX_BITS];

    /** Records a change of a key whose new row is at or above {@code nextRowId}. Returns whether runs can have its current row. */
    boolean addCode(int tableId, long code, long nextRowId, long coveredEndRowId) {
        long hash = computeHash(tableId, code);
        int index = computeIndex(hash);
        int previous = entries[index];
        int entry = computeStamp(nextRowId) | Long.hashCode(hash) << STAMP_BITS >>> STAMP_BITS;
        entries[index] = entry;
        return (previous ^ entry) << STAMP_BITS != 0 || previous - computeStamp(coveredEndRowId) < 0;
    }

    /** Returns a meaningless value that depends on the entries of {@code codes[0..count)}, whose cache misses overlap in this loop. */
    long touchEntries(int tableId, long[] codes, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += entries[computeIndex(computeHash(tableId, codes[index]))];
        }
        return bits;
    }

    private static long computeHash(int tableId, long code) {
        return (code + tableId * MULTIPLIER) * MULTIPLIER;
    }

    private static int computeIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - INDEX_BITS));
    }

    private static int computeStamp(long rowId) {
        return (int) (rowId >>> STAMP_SHIFT) << (Integer.SIZE - STAMP_BITS);
    }
}
