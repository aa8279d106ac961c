package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** The result of {@code getrusage} for the calling thread, on 64-bit Linux. */
public final class ThreadResourceUsage {
    private static final int RUSAGE_THREAD = 1;
    private static final int FIELD_COUNT = 18;
    private static final int INPUT_BLOCKS_INDEX = 11;
    private static final int OUTPUT_BLOCKS_INDEX = 12;
    private static final @Nullable MethodHandle GETRUSAGE = Libc.findLinuxFunction(
            "getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));

    private ThreadResourceUsage() {}

    /** Returns the blocks that the thread has read and written, or 0 on other systems. */
    public static long countBlocks() {
        if (GETRUSAGE == null) {
            return 0;
        }
        long[] fields = new long[FIELD_COUNT];
        try {
            int unusedStatus = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, MemorySegment.ofArray(fields));
        } catch (Throwable e) {
            throw new IllegalStateException("getrusage failed", e);
        }
        return fields[INPUT_BLOCKS_INDEX] + fields[OUTPUT_BLOCKS_INDEX];
    }
}
