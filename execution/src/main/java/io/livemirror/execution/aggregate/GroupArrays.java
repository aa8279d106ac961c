package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.memory.HeapGuard;
import java.util.Arrays;

/** Grows the arrays that hold one or more elements per group. New elements are zero. */
final class GroupArrays {
    private static final int MAX_LENGTH = 1 << 30;
    private static final int MAX_UNGUARDED_LENGTH = 1 << 10;

    private GroupArrays() {}

    static long[] ensureLength(long[] array, long length) {
        return array.length >= length ? array : Arrays.copyOf(array, computeLength(array.length, length));
    }

    static int[] ensureLength(int[] array, long length) {
        return array.length >= length ? array : Arrays.copyOf(array, computeLength(array.length, length));
    }

    static double[] ensureLength(double[] array, long length) {
        return array.length >= length ? array : Arrays.copyOf(array, computeLength(array.length, length));
    }

    static boolean[] ensureLength(boolean[] array, long length) {
        return array.length >= length ? array : Arrays.copyOf(array, computeLength(array.length, length));
    }

    static int computeLength(int currentLength, long requiredLength) {
        if (requiredLength > MAX_LENGTH) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "an aggregate needs %d array elements, above the limit of %d"
                            .formatted(requiredLength, MAX_LENGTH));
        }
        int length = Math.clamp(2L * currentLength, (int) requiredLength, MAX_LENGTH);
        if (length > MAX_UNGUARDED_LENGTH) {
            // All arrays of a table double in one batch, and its owner reserves them only afterwards.
            HeapGuard.SYSTEM.waitIfNearlyFull();
        }
        return length;
    }
}
