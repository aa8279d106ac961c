package io.livemirror.protocol.change;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The arrays of the columns of one decoded batch. The next batch that is decoded with them overwrites them, which spares
 * the garbage collector most of what replay would allocate. An array can be longer than requested. For one thread.
 */
public final class DecodeArrays {
    /** The arrays of one element type. That is twice what a client's full batch needs. */
    private static final int MAX_POOL_BYTES = 1 << 20;

    private static final int MAX_ARRAY_COUNT = 512;

    private final ArrayPool<long[]> longArrays = new ArrayPool<>(long[]::new, Long.BYTES);
    private final ArrayPool<int[]> intArrays = new ArrayPool<>(int[]::new, Integer.BYTES);
    private final ArrayPool<byte[]> byteArrays = new ArrayPool<>(byte[]::new, Byte.BYTES);

    private static final class ArrayPool<T> {
        private final List<T> arrays = new ArrayList<>();
        private final IntFunction<T> allocator;
        private final int[] lengths = new int[MAX_ARRAY_COUNT];
        private final int maxElementCount;
        private long elementCount;
        private int usedCount;
        private boolean isFull;

        ArrayPool(IntFunction<T> allocator, int elementBytes) {
            this.allocator = allocator;
            maxElementCount = MAX_POOL_BYTES / elementBytes;
        }

        T acquireArray(int length) {
            if (usedCount == MAX_ARRAY_COUNT) {
                return allocator.apply(length);
            }
            if (usedCount == arrays.size()) {
                arrays.add(allocator.apply(0));
                lengths[usedCount] = 0;
            }
            int keptLength = lengths[usedCount];
            if (keptLength < length) {
                int newLength = length + length / 4;
                if (elementCount + newLength - keptLength > maxElementCount) {
                    isFull = true;
                    return allocator.apply(length);
                }
                arrays.set(usedCount, allocator.apply(newLength));
                lengths[usedCount] = newLength;
                elementCount += newLength - keptLength;
            }
            return arrays.get(usedCount++);
        }

        /** A full pool starts over, because its long arrays can be at the positions of earlier batches' columns. */
        void releaseArrays() {
            usedCount = 0;
            if (isFull) {
                arrays.clear();
                elementCount = 0;
                isFull = false;
            }
        }
    }

    void releaseAll() {
        longArrays.releaseArrays();
        intArrays.releaseArrays();
        byteArrays.releaseArrays();
    }

    long[] acquireLongs(int length) {
        return longArrays.acquireArray(length);
    }

    int[] acquireInts(int length) {
        return intArrays.acquireArray(length);
    }

    byte[] acquireBytes(int length) {
        return byteArrays.acquireArray(length);
    }
}
