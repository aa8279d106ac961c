package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** System calls on ranges of the address space. */
public final class VirtualMemory {
    private static final @Nullable MethodHandle MADVISE =
            Libc.findLinuxFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private VirtualMemory() {}

    /** Returns whether the kernel accepted Linux's {@code adviceCode} for the range. */
    public static boolean adviseRange(long pageAddress, long byteCount, int adviceCode) {
        try {
            return MADVISE != null && (int) MADVISE.invokeExact(pageAddress, byteCount, adviceCode) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed for adviceCode=" + adviceCode, e);
        }
    }
}
