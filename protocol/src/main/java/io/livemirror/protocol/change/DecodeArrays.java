package io.livemirror.protocol.change;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * The arrays of the columns of one decoded batch. The next batch that is decoded with them overwrites them, which spares
 * the garbage collector most of what replay would allocate. An array can be longer than requested. For one thread.
 */
public final class DecodeArrays {
    /** Later and longer arrays are not kept, which bounds the retained memory to 3.3 MiB. */
    private static final int MAX_ARRAY_COUNT = 128;

    private static final int MAX_ELEMENT_COUNT = 2048;

    private final ArrayPool<long[]> longArrays = new ArrayPool<>(long[]::new, array -> array.length);
    private final ArrayPool<int[]> intArrays = new ArrayPool<>(int[]::new, array -> array.length);
    private final ArrayPool<byte[]> byteArrays = new ArrayPool<>(byte[]::new, array -> array.length);

    private static final class ArrayPool<T> {
        private final List<T> arrays = new ArrayList<>();
        private final IntFunction<T> allocator;
        private final ToIntFunction<T> lengthGetter;
        private int usedCount;

        ArrayPool(IntFunction<T> allocator, ToIntFunction<T> lengthGetter) {
            this.allocator = allocator;
            this.lengthGetter = lengthGetter;
        }

        T acquireArray(int length) {
            if (length > MAX_ELEMENT_COUNT || usedCount == MAX_ARRAY_COUNT) {
                return allocator.apply(length);
            }
            if (usedCount == arrays.size()) {
                arrays.add(allocator.apply(length));
            } else if (lengthGetter.applyAsInt(arrays.get(usedCount)) < length) {
                arrays.set(usedCount, allocator.apply(Math.min(2 * length, MAX_ELEMENT_COUNT)));
            }
            return arrays.get(usedCount++);
        }
    }

    void releaseAll() {
        longArrays.usedCount = 0;
        intArrays.usedCount = 0;
        byteArrays.usedCount = 0;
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
