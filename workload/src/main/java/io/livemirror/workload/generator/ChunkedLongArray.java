package io.livemirror.workload.generator;

import java.util.Arrays;

/** A long array that grows in small chunks, so that growth never copies values or stalls the generator. */
final class ChunkedLongArray {
    private static final int CHUNK_SHIFT = 14;
    private static final int CHUNK_MASK = (1 << CHUNK_SHIFT) - 1;

    private long[][] chunks = new long[16][];
    private int chunkCount;

    long getValue(int index) {
        return chunks[index >>> CHUNK_SHIFT][index & CHUNK_MASK];
    }

    /** Sets the value at {@code index}, which is at most one above the highest index that was set before. */
    void setValue(int index, long value) {
        int chunkIndex = index >>> CHUNK_SHIFT;
        if (chunkIndex == chunkCount) {
            if (chunkCount == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * chunkCount);
            }
            chunks[chunkCount++] = new long[CHUNK_MASK + 1];
        }
        chunks[chunkIndex][index & CHUNK_MASK] = value;
    }
}
