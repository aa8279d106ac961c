package io.livemirror.core.libc;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Settings of the GNU C library's {@code malloc}. Other libraries lack them. */
public final class NativeAllocator {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_MMAP_THRESHOLD = -3;

    private NativeAllocator() {}

    /**
     * Makes each allocation of at least {@code byteCount}, which is at most 32 MiB, return to the system when it is freed. By
     * default that threshold rises to the largest size freed, and each of the many arenas then retains twice as much.
     */
    public static void setReleaseThreshold(int byteCount) {
        if (Linker.nativeLinker().defaultLookup().find("mallopt").isEmpty()) {
            return;
        }
        MethodHandle mallopt = Libc.getFunction(
                "mallopt", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            int _ = (int) mallopt.invokeExact(M_MMAP_THRESHOLD, byteCount);
            int _ = (int) mallopt.invokeExact(M_TRIM_THRESHOLD, byteCount);
        } catch (Throwable e) {
            throw new IllegalStateException("mallopt failed for byteCount=" + byteCount, e);
        }
    }
}
