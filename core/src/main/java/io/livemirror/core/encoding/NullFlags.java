package io.livemirror.core.encoding;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** Branch-free use of a vector's null flags. C2 compiles {@code flag ? 0 : 1} to a branch that random nulls mispredict. */
public final class NullFlags {

    private static final long BASE_OFFSET = UnsafeApi.arrayBaseOffset(boolean[].class);

    private NullFlags() {}

    /** Returns 0 for a null row and 1 for any other. */
    public static int countPresent(boolean[] nulls, int rowIndex) {
        return UnsafeApi.getByte(nulls, BASE_OFFSET + Objects.checkIndex(rowIndex, nulls.length)) ^ 1;
    }

    /** Returns the flags of up to 64 rows from {@code fromIndex} as bits, the first in the lowest. */
    static long packFlags(boolean[] nulls, int fromIndex, int count) {
        Objects.checkFromIndexSize(fromIndex, count, nulls.length);
        long word = 0;
        int bit = 0;
        for (; bit + Long.BYTES <= count; bit += Long.BYTES) {
            // The product has the lowest bit of each of eight bytes in its highest byte.
            word |= (UnsafeApi.getLong(nulls, BASE_OFFSET + fromIndex + bit) * 0x0102_0408_1020_4080L) >>> 56 << bit;
        }
        for (; bit < count; bit++) {
            word |= (1L - countPresent(nulls, fromIndex + bit)) << bit;
        }
        return word;
    }
}
