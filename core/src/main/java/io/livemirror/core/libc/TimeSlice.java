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
 * The time slices of the threads that every change or short query passes through.
 *
 * <p>On a busy machine Linux often wakes a thread on a core that is running another one, and lets it wait for the end of
 * that thread's slice, about 3 ms. From version 6.12, a thread with a shorter slice preempts instead. The request needs
 * no privilege and does not change the thread's share of CPU time. See journal/decisions/lag-tail.md.
 */
public enum TimeSlice {
    /** For a thread that passes messages on. It is the shortest slice that Linux allows. */
    FORWARDING(100_000),
    /** For a thread that processes batches. It preempts queries and background work, but not forwarding threads. */
    PROCESSING(500_000),
    /** For a thread that a client waits for. It preempts scans and background work, but no thread of the change path. */
    INTERACTIVE(1_000_000),
    /** The kernel's own slice. */
    DEFAULT(0);

    // The layout of struct sched_attr, in its first version.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int RUNTIME_OFFSET = 24;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final @Nullable SystemCalls SYSTEM_CALLS = SystemCalls.find();

    private final long nanos;

    TimeSlice(long nanos) {
        this.nanos = nanos;
    }

    /** Requests this slice for the calling platform thread. Other systems and older kernels ignore the request. */
    public void applyToCurrentThread() {
        if (SYSTEM_CALLS == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            // Reading the attributes first keeps the thread's policy and nice value.
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (SYSTEM_CALLS.invoke(SYSTEM_CALLS.getAttributesNumber(), attributes, ATTRIBUTE_BYTES)) {
                attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, nanos);
                SYSTEM_CALLS.invoke(SYSTEM_CALLS.setAttributesNumber(), attributes, 0);
            }
        }
    }

    /** Returns the body of a thread that requests this slice and then runs {@code task}. */
    public Runnable wrapThreadBody(Runnable task) {
        return () -> {
            applyToCurrentThread();
            task.run();
        };
    }

    /** {@code sched_setattr} and {@code sched_getattr}, which most C libraries offer only through {@code syscall}. */
    private record SystemCalls(MethodHandle syscall, long setAttributesNumber, long getAttributesNumber) {
        private static final long CALLING_THREAD = 0;
        private static final long NO_FLAGS = 0;

        static @Nullable SystemCalls find() {
            long setAttributesNumber = switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
                case "Linux/amd64" -> 314;
                case "Linux/aarch64" -> 274;
                default -> 0;
            };
            if (setAttributesNumber == 0) {
                return null;
            }
            MethodHandle syscall = Libc.getFunction(
                    "syscall",
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
            return new SystemCalls(syscall, setAttributesNumber, setAttributesNumber + 1);
        }

        /** Returns whether the call succeeded. */
        boolean invoke(long number, MemorySegment attributes, long argument) {
            try {
                return (long) syscall.invokeExact(number, CALLING_THREAD, attributes.address(), argument, NO_FLAGS)
                        == 0;
            } catch (Throwable e) {
                throw new IllegalStateException("syscall failed for number=" + number, e);
            }
        }
    }
}
