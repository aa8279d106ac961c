package io.livemirror.storage.object;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/** A node's local files, and the reusable buffers of its outputs. Thread-safe. */
public final class SpillDirectory implements AutoCloseable {
    /** More buffers exist only while more outputs are open, as during a bulk load. */
    private static final int MAX_FREE_BUFFER_COUNT = 3;

    private final Disk disk;
    private final Path directory;
    private final long bufferBytes;
    private final DiskSpace diskSpace;
    private final AtomicLong nextFileNumber = new AtomicLong();
    private final Deque<MemorySegment> freeBuffers = new ArrayDeque<>();
    private final RowCopyFiles rowCopyFiles;
    private boolean isClosed;
    private volatile boolean movesUploads;

    /** Deletes what an earlier process left in {@code directory}, except row copies. Outputs above {@code bufferBytes} use a file. */
    public SpillDirectory(Disk disk, Path directory, long bufferBytes) throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.bufferBytes = bufferBytes;
        disk.createDirectories(directory);
        rowCopyFiles = new RowCopyFiles(this, disk, directory);
        diskSpace = disk.measureSpace(directory);
    }

    /** Makes the files of large outputs become objects by a rename, if {@code objectStore} can do that. */
    public void enableMovesTo(ObjectStore objectStore) throws IOException {
        movesUploads = objectStore.canMoveFilesFrom(directory);
    }

    boolean movesUploads() {
        return movesUploads;
    }

    public RowCopyFiles getRowCopyFiles() {
        return rowCopyFiles;
    }

    DiskSpace getDiskSpace() {
        return diskSpace;
    }

    public ObjectOutput createOutput() {
        return createOutput(DiskSpace.Use.UPLOADS);
    }

    ObjectOutput createOutput(DiskSpace.Use use) {
        return new ObjectOutput(this, disk, use, directory.resolve(nextFileNumber.getAndIncrement() + ".spill"));
    }

    void checkRoomForFile(long byteCount, DiskSpace.Use use) throws IOException {
        diskSpace.refreshFreeBytes();
        diskSpace.checkRoomForFile(byteCount, use);
    }

    synchronized MemorySegment acquireBuffer() {
        MemorySegment buffer = freeBuffers.pollLast();
        return buffer != null ? buffer : NativeMemory.getSegment(NativeMemory.allocateBytes(bufferBytes), bufferBytes);
    }

    synchronized void releaseBuffer(MemorySegment buffer) {
        if (isClosed || freeBuffers.size() == MAX_FREE_BUFFER_COUNT) {
            NativeMemory.freeBytes(buffer.address());
        } else {
            freeBuffers.addLast(buffer);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        freeBuffers.forEach(this::releaseBuffer);
        freeBuffers.clear();
    }
}
