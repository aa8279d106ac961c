package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * A Linux AIO context, which passes many direct reads to a device in one system call. Unlike {@code io_uring}, container
 * runtimes allow it by default. It lasts as long as the process. For one thread at a time.
 */
public final class AsynchronousReads {
    public static final int MAX_READ_COUNT = 256;

    // The layouts of struct iocb and struct io_event. An operation code of 0 is a read.
    private static final long CONTROL_BLOCK_BYTES = 64;
    private static final int DESCRIPTOR_OFFSET = 20;
    private static final int ADDRESS_OFFSET = 24;
    private static final int BYTE_COUNT_OFFSET = 32;
    private static final int POSITION_OFFSET = 40;
    private static final long EVENT_BYTES = 32;
    private static final int RESULT_OFFSET = 16;

    private static final @Nullable MethodHandle SYSCALL = Libc.findLinuxFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    private final CallNumbers numbers;
    private final long contextId;
    private final MemorySegment controlBlocks = allocateArray(CONTROL_BLOCK_BYTES);
    private final MemorySegment pointers = allocateArray(Long.BYTES);
    private final MemorySegment events = allocateArray(EVENT_BYTES);
    private int readCount;

    private record CallNumbers(long setup, long submit, long getEvents) {}

    private AsynchronousReads(CallNumbers numbers, long contextId) {
        this.numbers = numbers;
        this.contextId = contextId;
        for (int index = 0; index < MAX_READ_COUNT; index++) {
            pointers.setAtIndex(JAVA_LONG, index, controlBlocks.address() + index * CONTROL_BLOCK_BYTES);
        }
    }

    private static MemorySegment allocateArray(long elementBytes) {
        return Arena.ofAuto().allocate(MAX_READ_COUNT * elementBytes, Long.BYTES);
    }

    /** Returns null on other systems, and if the kernel refuses another context. */
    public static @Nullable AsynchronousReads tryCreate() {
        CallNumbers numbers = switch (System.getProperty("os.arch")) {
            case "amd64" -> new CallNumbers(206, 209, 208);
            case "aarch64" -> new CallNumbers(0, 2, 4);
            default -> null;
        };
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment contextId = arena.allocate(JAVA_LONG);
            return numbers != null && callKernel(numbers.setup, MAX_READ_COUNT, contextId.address(), 0, 0) == 0
                    ? new AsynchronousReads(numbers, contextId.get(JAVA_LONG, 0))
                    : null;
        }
    }

    /** Adds a read, whose result {@link #runReads} stores at {@code resultIndex}. */
    public void addRead(int resultIndex, int descriptor, long position, long address, long byteCount) {
        long offset = readCount++ * CONTROL_BLOCK_BYTES;
        controlBlocks.set(JAVA_LONG, offset, resultIndex);
        controlBlocks.set(JAVA_INT, offset + DESCRIPTOR_OFFSET, descriptor);
        controlBlocks.set(JAVA_LONG, offset + ADDRESS_OFFSET, address);
        controlBlocks.set(JAVA_LONG, offset + BYTE_COUNT_OFFSET, byteCount);
        controlBlocks.set(JAVA_LONG, offset + POSITION_OFFSET, position);
    }

    /** Waits for the added reads, and stores the byte count or negative error of each that the kernel has accepted. */
    public void runReads(long[] results) {
        long remainingCount =
                readCount == 0 ? 0 : callKernel(numbers.submit, contextId, readCount, pointers.address(), 0);
        readCount = 0;
        while (remainingCount > 0) {
            // A signal ends the wait early, with fewer events or with an error.
            long eventCount =
                    callKernel(numbers.getEvents, contextId, remainingCount, remainingCount, events.address());
            for (long offset = 0; offset < eventCount * EVENT_BYTES; offset += EVENT_BYTES) {
                results[(int) events.get(JAVA_LONG, offset)] = events.get(JAVA_LONG, offset + RESULT_OFFSET);
                remainingCount--;
            }
        }
    }

    private static long callKernel(long number, long first, long second, long third, long fourth) {
        try {
            return SYSCALL == null ? -1 : (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("syscall failed for number=" + number, e);
        }
    }
}
