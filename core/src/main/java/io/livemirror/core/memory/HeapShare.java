package io.livemirror.core.memory;

/**
 * Every bounded user of a node's heap. They divide what is left after the classes' own data and the garbage collector's
 * headroom, so the heap holds all of them at their bounds at once.
 */
public enum HeapShare {
    /** Sessions, planning, operators and results. */
    QUERIES(41),
    /** The last, incomplete block of each column of a write buffer. */
    WRITE_BUFFERS(18),
    INDEX_SORTS(6),
    /** Their small runs, and the sorts of their builds. */
    SECONDARY_INDEXES(4),
    AGGREGATE_CACHE(9),
    HISTORY(8),
    LOG_BODIES(7),
    LOG_HEADERS(6),
    /** Batches that wait for the log, and large ones while they are validated or replayed. */
    INGEST(8),

    PLAN_CACHE(2),

    /** The rows from which the planner estimates. */
    SAMPLES(2),
    /** Unused arrays that are kept for new history. */
    HISTORY_ARRAY_POOL(1);

    /** What an idle node keeps alive, and its threads' scratch space. */
    private static final long BASE_BYTES = 64L << 20;
    /** A concurrent collector needs room for what is allocated while it runs. */
    private static final int HEADROOM_DIVISOR = 5;

    private final int weight;

    HeapShare(int weight) {
        this.weight = weight;
    }

    /** Returns the bound in this JVM. */
    public long getBytes() {
        return computeBytes(Runtime.getRuntime().maxMemory());
    }

    public long computeBytes(long heapBytes) {
        int totalWeight = 0;
        for (HeapShare share : values()) {
            totalWeight += share.weight;
        }
        return computeDividedBytes(heapBytes) / totalWeight * weight;
    }

    /** Returns the sum of all bounds. */
    public static long computeDividedBytes(long heapBytes) {
        // Only a heap far below a node's minimum reaches the lower limit.
        return Math.max(heapBytes - heapBytes / HEADROOM_DIVISOR - BASE_BYTES, heapBytes / 4);
    }
}
