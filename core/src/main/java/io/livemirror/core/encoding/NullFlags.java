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
}
