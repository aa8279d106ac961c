package io.livemirror.storage.object;

import io.livemirror.core.Checksums;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.io.WriteCounters;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.memory.SpillCache;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Collects the content of one object in bounded memory: in a reused buffer, and in a local file if that overflows. */
public final class ObjectOutput extends OutputStream {
    private static final int MAX_VARINT_BYTES = 10;

    private final SpillDirectory directory;
    private final Disk disk;
    private final DiskSpace.Use use;
    private final Path path;
    private final MemorySegment buffer;
    private final CRC32C contentChecksum = new CRC32C();
    private @Nullable DiskFile file;
    private long flushedBytes;
    private long bufferedBytes;
    private long checksummedBytes;
    private boolean isFileRetained;
    private @Nullable SpillCache spillCache;
    private String spillKind = "spill";

    ObjectOutput(SpillDirectory directory, Disk disk, DiskSpace.Use use, Path path) {
        this.use = use;
        this.directory = directory;
        this.disk = disk;
        this.path = path;
        buffer = directory.acquireBuffer();
    }

    public long getPosition() {
        return flushedBytes + bufferedBytes;
    }

    @Override
    public void write(int value) throws IOException {
        reserveBytes(1);
        buffer.set(Layouts.BYTE, bufferedBytes++, (byte) value);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        writeSegment(MemorySegment.ofArray(source).asSlice(offset, length));
    }

    public void writeSegment(MemorySegment source) throws IOException {
        long offset = 0;
        while (offset < source.byteSize()) {
            reserveBytes(1);
            long length = Math.min(source.byteSize() - offset, buffer.byteSize() - bufferedBytes);
            MemorySegment.copy(source, offset, buffer, bufferedBytes, length);
            bufferedBytes += length;
            offset += length;
        }
    }

    /** Writes the low {@code byteCount} bytes of {@code value}, least significant first. */
    public void writeInteger(long value, int byteCount) throws IOException {
        reserveBytes(Long.BYTES);
        buffer.set(Layouts.LONG, bufferedBytes, value);
        bufferedBytes += byteCount;
    }

    /** Writes an unsigned LEB128 integer. */
    public void writeVarint(long value) throws IOException {
        reserveBytes(MAX_VARINT_BYTES);
        long remaining = value;
        while (remaining >>> 7 != 0) {
            buffer.set(Layouts.BYTE, bufferedBytes++, (byte) (remaining | 0x80));
            remaining >>>= 7;
        }
        buffer.set(Layouts.BYTE, bufferedBytes++, (byte) remaining);
    }

    /** Ends the content with the trailer of an {@link ObjectEnvelope}. */
    public void writeTrailer() throws IOException {
        writeTrailer(ObjectEnvelope.BASE_VERSION);
    }

    public void writeTrailer(int version) throws IOException {
        updateChecksum();
        write(ObjectEnvelope.createTrailer((int) contentChecksum.getValue(), version));
    }

    /** Makes {@link WriteCounters} count a local file under {@code spill_} and {@code content}. */
    public void setSpillKind(String content) {
        spillKind = "spill_" + content;
    }

    /** Lets {@link #openLocalFile} delay the write, for a file that is likely to be closed soon. */
    public void setSpillCache(SpillCache cache) {
        spillCache = cache;
    }

    /** Keeps the content in a local file, which is deleted when the result is closed. */
    public ReadableFile openLocalFile() throws IOException {
        ReadableFile cached = spillCache == null || file != null
                ? null
                : spillCache.tryAddFile(buffer.asSlice(0, bufferedBytes), this::writeLocalCopy);
        if (cached != null) {
            return cached;
        }
        flushBuffer(true);
        ReadableFile opened = disk.openTemporaryFile(path);
        isFileRetained = true;
        WriteCounters.addBytes(spillKind, flushedBytes);
        return opened;
    }

    private ReadableFile writeLocalCopy(MemorySegment content) throws IOException {
        try (ObjectOutput copy = directory.createOutput(use)) {
            copy.spillKind = spillKind;
            copy.writeSegment(content);
            return copy.openLocalFile();
        }
    }

    /** Stores the content as {@code key}. Afterwards this can only be closed. */
    void storeContent(ObjectStore store, String key) throws IOException {
        if (file != null && directory.movesUploads()) {
            flushBuffer(false);
            if (store.tryMoveFile(key, path)) {
                return;
            }
        }
        readContent(content -> store.put(key, content));
    }

    interface ContentConsumer {
        void acceptContent(MemorySegment content) throws IOException;
    }

    /** Passes the content, which is valid only during the call, to {@code consumer}. */
    void readContent(ContentConsumer consumer) throws IOException {
        if (file == null) {
            consumer.acceptContent(buffer.asSlice(0, bufferedBytes));
            return;
        }
        flushBuffer(false);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mapped = disk.mapFile(path, arena);
            MemorySegment content = NativeMemory.getSegment(mapped.address(), mapped.byteSize());
            if (Checksums.computeChecksum(content) != (int) contentChecksum.getValue()) {
                throw new IOException("file=%s has changed since it was written".formatted(path));
            }
            consumer.acceptContent(content);
        }
    }

    private void updateChecksum() {
        Checksums.updateChecksum(
                contentChecksum, buffer.asSlice(checksummedBytes - flushedBytes, getPosition() - checksummedBytes));
        checksummedBytes = getPosition();
    }

    private void reserveBytes(int byteCount) throws IOException {
        if (bufferedBytes + byteCount > buffer.byteSize()) {
            flushBuffer(false);
        }
    }

    /** A file that is deleted right after its upload never reaches the device, so it is not paced. */
    private void flushBuffer(boolean isRetained) throws IOException {
        if (file == null) {
            file = disk.openFile(path);
        }
        MemorySegment content = buffer.asSlice(0, bufferedBytes);
        updateChecksum();
        directory.checkRoomForFile(
                bufferedBytes, isRetained && use == DiskSpace.Use.UPLOADS ? DiskSpace.Use.STORAGE : use);
        if (isRetained || directory.movesUploads()) {
            file.writePaced(flushedBytes, content);
        } else {
            file.write(flushedBytes, content.asByteBuffer());
        }
        flushedBytes += bufferedBytes;
        bufferedBytes = 0;
    }

    @Override
    public void close() throws IOException {
        directory.releaseBuffer(buffer);
        if (file != null) {
            file.close();
            if (!isFileRetained) {
                disk.deleteRecursively(path);
            }
        }
    }
}
