package io.livemirror.core.io;

import com.sun.management.UnixOperatingSystemMXBean;
import io.livemirror.core.libc.FileCalls;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A file on a local or a network file system. A node reads more files than it may have descriptors, so a descriptor is
 * opened on demand, and the oldest idle ones are closed.
 */
public final class LocalFile implements ReadableFile {
    /** Each has up to two descriptors. */
    private static final int MAX_OPEN_FILE_COUNT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                    ? Math.clamp(unix.getMaxFileDescriptorCount() / 4, 64, 65_536)
                    : 64;

    private static final SequencedSet<LocalFile> OPEN_FILES = new LinkedHashSet<>();

    private final PathResolver resolver;
    private final long byteSize;
    private final Runnable closeAction;
    private int descriptor = -1;
    private int directDescriptor = -1;
    private boolean supportsDirectReads = true;
    private int userCount;
    private boolean closesWhenIdle;
    private boolean isClosed;

    /** Returns the file's current path, or throws {@link NoSuchFileException}. */
    public interface PathResolver {
        Path getPath() throws IOException;
    }

    public LocalFile(PathResolver resolver, long byteSize, Runnable closeAction) {
        this.resolver = resolver;
        this.byteSize = byteSize;
        this.closeAction = closeAction;
    }

    @Override
    public long getByteSize() {
        return byteSize;
    }

    @Override
    public void readBytes(long position, MemorySegment target) throws IOException {
        int usedDescriptor = acquireDescriptor();
        try {
            for (long offset = 0; offset < target.byteSize(); ) {
                long byteCount = FileCalls.readBytes(
                        usedDescriptor, position + offset, target.address() + offset, target.byteSize() - offset);
                if (byteCount < 0) {
                    closeDescriptor();
                    throw diagnoseFailure(resolver.getPath(), position + offset);
                }
                if (byteCount == 0) {
                    target.asSlice(offset).fill((byte) 0);
                    return;
                }
                offset += byteCount;
            }
        } finally {
            releaseDescriptor();
        }
    }

    @Override
    public boolean loadRange(long start, long end) throws IOException {
        // Replay waits for nothing, so it need not know whether its read will take I/O.
        if ((IoClass.getCurrent() == IoClass.REPLAY && end - start <= IoScheduler.DISK_REQUEST_BYTES)
                || isRangeCached(start, end)) {
            return false;
        }
        IoClass.runBlockingTransfer(() -> {
            for (long position = start & -NativeMemory.IO_PAGE_BYTES;
                    position < end;
                    position += IoScheduler.DISK_REQUEST_BYTES) {
                long requestStart = position;
                long requestEnd = Math.min(end, position + IoScheduler.DISK_REQUEST_BYTES);
                if (!isRangeCached(requestStart, requestEnd)) {
                    IoScheduler.DISK_READS.runRequest(
                            requestEnd - requestStart, () -> readToPageCache(requestStart, requestEnd));
                }
            }
        });
        return true;
    }

    @Override
    public @Nullable LocalRange findUncachedRange(long start, long end) {
        try {
            return isRangeCached(start, end) ? null : new LocalRange(this, start, end);
        } catch (IOException _) {
            // The read of the range reports it.
            return null;
        }
    }

    private boolean isRangeCached(long start, long end) throws IOException {
        int usedDescriptor = acquireDescriptor();
        try {
            return start >= end || FileCalls.isRangeCached(usedDescriptor, start, end - start);
        } finally {
            releaseDescriptor();
        }
    }

    private void readToPageCache(long start, long end) throws IOException {
        requestRange(start, end);
        try (Arena arena = Arena.ofConfined()) {
            readBytes(end - 1, arena.allocate(1));
        }
    }

    @Override
    public boolean isLocalRange(long start, long end) {
        return true;
    }

    @Override
    public void requestRange(long start, long end) {
        try {
            FileCalls.requestRange(acquireDescriptor(), start, end - start);
            releaseDescriptor();
        } catch (IOException _) {
            // The read of the range reports it.
        }
    }

    /** A repair may have replaced the file that the descriptor refers to. */
    @Override
    public void refreshRange(long start, long end) {
        closeDescriptor();
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        closeDescriptor();
        synchronized (OPEN_FILES) {
            OPEN_FILES.remove(this);
        }
        closeAction.run();
    }

    private int acquireDescriptor() throws IOException {
        int opened;
        synchronized (this) {
            if (descriptor >= 0) {
                userCount++;
                return descriptor;
            }
            opened = openDescriptor();
            descriptor = opened;
            userCount++;
        }
        LocalFile oldest;
        synchronized (OPEN_FILES) {
            OPEN_FILES.addLast(this);
            oldest = OPEN_FILES.size() > MAX_OPEN_FILE_COUNT ? OPEN_FILES.removeFirst() : null;
        }
        if (oldest != null) {
            oldest.closeDescriptor();
        }
        return opened;
    }

    private int openDescriptor() throws IOException {
        while (true) {
            Path path = resolver.getPath();
            int opened = FileCalls.openForReading(path);
            if (opened >= 0) {
                return opened;
            }
            if (path.equals(resolver.getPath())) {
                throw diagnoseFailure(path, 0);
            }
        }
    }

    /** Returns -1 if the file cannot be read directly. Otherwise the caller calls {@link #releaseDescriptor} later. */
    int tryAcquireDirectDescriptor() {
        try {
            Path path = resolver.getPath();
            acquireDescriptor();
            synchronized (this) {
                if (directDescriptor < 0 && supportsDirectReads) {
                    directDescriptor = FileCalls.openForDirectReading(path);
                    supportsDirectReads = directDescriptor >= 0;
                }
                if (directDescriptor < 0) {
                    releaseDescriptor();
                }
                return directDescriptor;
            }
        } catch (IOException _) {
            return -1;
        }
    }

    synchronized void releaseDescriptor() {
        userCount--;
        if (closesWhenIdle || isClosed) {
            closeDescriptor();
        }
    }

    /** Closes the descriptor once it is idle. A later read opens another. */
    public synchronized void closeDescriptor() {
        closesWhenIdle = userCount > 0;
        if (userCount == 0 && descriptor >= 0) {
            FileCalls.closeFile(descriptor);
            descriptor = -1;
            if (directDescriptor >= 0) {
                FileCalls.closeFile(directDescriptor);
            }
            directDescriptor = -1;
            supportsDirectReads = true;
        }
    }

    /** Repeats a failed read with a channel, whose exception names the cause. */
    private static IOException diagnoseFailure(Path path, long position) {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.read(ByteBuffer.allocate(1), position);
            return new IOException("cannot read file=%s at position=%d".formatted(path, position));
        } catch (IOException e) {
            return e;
        }
    }
}
