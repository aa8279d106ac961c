package io.livemirror.storage.prefetch;

/**
 * The keys of about one source's last 65,536 changes. Their rows are in write buffers, so a lookup in the runs would be wasted.
 * A wrong answer costs only time, so threads use it without synchronization.
 */
final class RecentCodeFilter {
    private static final int INDEX_BITS = 16;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int[] fingerprints = new int[1 << INDEX_BITS];

    /** Records a change of a key, and returns whether it had no recent one. */
    boolean addCode(int tableId, long code) {
        long hash = (code + tableId * MULTIPLIER) * MULTIPLIER;
        int index = (int) (hash >>> (Long.SIZE - INDEX_BITS));
        boolean isNew = fingerprints[index] != Long.hashCode(hash);
        fingerprints[index] = Long.hashCode(hash);
        return isNew;
    }
}
