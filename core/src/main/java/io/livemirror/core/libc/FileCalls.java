package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * System calls on file descriptors. Unlike a channel, a descriptor is not closed when one of its readers is interrupted.
 * A negative result or false means that the call failed.
 */
public final class FileCalls {
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int O_DIRECT = "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN =
            Libc.getFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.getFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle PREAD =
            Libc.getFunction("pread", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final @Nullable MethodHandle FADVISE = Libc.findLinuxFunction(
            "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final @Nullable MethodHandle FALLOCATE = Libc.findLinuxFunction(
            "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    /** Its number is the same on every architecture. */
    private static final long SYS_CACHESTAT = 451;

    private static final int RANGE_FIELD_COUNT = 2;
    private static final int CACHESTAT_FIELD_COUNT = 5;
    private static final ThreadLocal<MemorySegment> CACHESTAT_BUFFERS = ThreadLocal.withInitial(
            () -> Arena.ofAuto().allocate(JAVA_LONG, RANGE_FIELD_COUNT + CACHESTAT_FIELD_COUNT));
    private static final @Nullable MethodHandle CACHESTAT = Libc.findLinuxFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final int RWF_NOWAIT = 8;
    private static final @Nullable MethodHandle PREADV2 = Libc.findLinuxFunction(
            "preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    interface Call {
        long invoke() throws Throwable;
    }

    private FileCalls() {}

    /** Returns a descriptor for which the kernel reads only the requested pages. */
    public static int openForReading(Path path) {
        int descriptor = openFile(path, O_RDONLY);
        adviseRange(descriptor, 0, 0, POSIX_FADV_RANDOM);
        return descriptor;
    }

    /** Returns a descriptor for {@link AsynchronousReads}, which bypasses the page cache and needs aligned reads. */
    public static int openForDirectReading(Path path) {
        return openFile(path, O_RDONLY | O_DIRECT);
    }

    /** Returns the number of bytes that were read to {@code address}, which is 0 at the end of the file. */
    public static long readBytes(int descriptor, long position, long address, long byteCount) {
        return runCall(() -> (long) PREAD.invokeExact(descriptor, address, byteCount, position));
    }

    /** Starts reading a range into the page cache. */
    public static void requestRange(int descriptor, long position, long byteCount) {
        adviseRange(descriptor, position, byteCount, POSIX_FADV_WILLNEED);
    }

    /** Drops a file's clean pages from the page cache, and starts writing the dirty ones. */
    public static void evictFile(Path path) {
        int descriptor = openFile(path, O_RDONLY);
        if (descriptor >= 0) {
            adviseRange(descriptor, 0, 0, POSIX_FADV_DONTNEED);
            closeFile(descriptor);
        }
    }

    /** Returns whether a range is known to be in the page cache, or on its way there. */
    public static boolean isRangeCached(int descriptor, long position, long byteCount) {
        MethodHandle cachestat = CACHESTAT;
        MethodHandle preadv2 = PREADV2;
        if (cachestat == null || preadv2 == null) {
            return false;
        }
        long lastPosition = position + byteCount - 1;
        MemorySegment range = CACHESTAT_BUFFERS.get();
        long rangeAddress = range.address();
        long resultAddress = rangeAddress + RANGE_FIELD_COUNT * Long.BYTES;
        range.setAtIndex(JAVA_LONG, 0, position);
        range.setAtIndex(JAVA_LONG, 1, byteCount);
        if (runCall(() ->
                        (long) cachestat.invokeExact(SYS_CACHESTAT, (long) descriptor, rangeAddress, resultAddress, 0L))
                == 0) {
            return range.getAtIndex(JAVA_LONG, RANGE_FIELD_COUNT)
                    > lastPosition / UnsafeApi.pageSize() - position / UnsafeApi.pageSize();
        }
        // Before Linux 6.5, the last byte stands for the range.
        range.setAtIndex(JAVA_LONG, 0, resultAddress);
        range.setAtIndex(JAVA_LONG, 1, 1);
        return runCall(() -> (long) preadv2.invokeExact(descriptor, range, 1, lastPosition, RWF_NOWAIT)) >= 0;
    }

    public static boolean supportsHoles() {
        return FALLOCATE != null;
    }

    /** Frees a range, which then reads as zeros. */
    public static boolean punchHole(Path path, long position, long byteCount) {
        MethodHandle fallocate = FALLOCATE;
        int descriptor = fallocate == null ? -1 : openFile(path, O_WRONLY);
        if (fallocate == null || descriptor < 0) {
            return false;
        }
        long status = runCall(() -> (int)
                fallocate.invokeExact(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, position, byteCount));
        closeFile(descriptor);
        return status == 0;
    }

    public static void closeFile(int descriptor) {
        runCall(() -> (int) CLOSE.invokeExact(descriptor));
    }

    private static int openFile(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) runCall(() -> (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), flags));
        }
    }

    private static void adviseRange(int descriptor, long position, long byteCount, int advice) {
        MethodHandle fadvise = FADVISE;
        if (fadvise != null) {
            runCall(() -> (int) fadvise.invokeExact(descriptor, position, byteCount, advice));
        }
    }

    static long runCall(Call call) {
        try {
            return call.invoke();
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}
