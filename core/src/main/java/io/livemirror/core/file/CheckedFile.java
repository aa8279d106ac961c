package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file whose reads are verified. A read that fails its check is repeated once from the original, because a cached copy
 * may be what is damaged. Thread-safe.
 *
 * @param name identifies the file in errors
 * @param damageListener learns that the file is corrupt or missing
 */
public record CheckedFile(ReadableFile file, String name, Consumer<UnreadableFileException> damageListener)
        implements AutoCloseable {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int LOAD_BYTES = 16 * CHUNK_BYTES;

    /** Receives consecutive chunks of a range, whose offsets in it are multiples of 128 KiB. It may receive them twice. */
    interface ChunkConsumer {
        void acceptChunk(long offset, MemorySegment chunk);
    }

    public CheckedFile(ReadableFile file, String name) {
        this(file, name, _ -> {});
    }

    /** See {@link ReadableFile#loadRange}. */
    boolean loadRange(long start, long end) {
        try {
            return file.loadRange(start, end);
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    /** Fills {@code target}, and returns whether {@code check} accepts it. */
    boolean tryRead(long position, MemorySegment target, BooleanSupplier check) {
        try {
            file.readBytes(position, target);
            if (check.getAsBoolean()) {
                return true;
            }
            file.refreshRange(position, position + target.byteSize());
            file.readBytes(position, target);
            return check.getAsBoolean();
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    /** Reads a range that has {@code checksum} to the heap. {@code description} names it in an error. */
    public ByteBuffer readRange(long position, int byteCount, int checksum, String description) {
        ByteBuffer content = isInBounds(position, byteCount)
                ? tryReadToHeap(position, byteCount, read -> Checksums.computeChecksum(read) == checksum)
                : null;
        if (content == null) {
            throw createChecksumError(position, byteCount, checksum, description);
        }
        return content;
    }

    /** Reads the last {@code byteCount} bytes, which must end with {@code magic}. */
    public ByteBuffer readTrailer(int byteCount, int magic) {
        long position = file.getByteSize() - byteCount;
        ByteBuffer trailer = position < 0
                ? null
                : tryReadToHeap(position, byteCount, read -> read.get(Layouts.INT, byteCount - Integer.BYTES) == magic);
        if (trailer == null) {
            throw createCorruptionError("its %d bytes do not end with a trailer".formatted(file.getByteSize()));
        }
        return trailer;
    }

    private @Nullable ByteBuffer tryReadToHeap(long position, int byteCount, Predicate<MemorySegment> check) {
        loadRange(position, position + byteCount);
        MemorySegment buffer = NativeMemory.getSegment(NativeMemory.allocateBytes(byteCount), byteCount);
        try {
            return tryRead(position, buffer, () -> check.test(buffer))
                    ? ByteBuffer.wrap(buffer.toArray(Layouts.BYTE)).order(Layouts.ORDER)
                    : null;
        } finally {
            NativeMemory.freeBytes(buffer.address());
        }
    }

    /** Verifies a range of any size in constant memory. */
    public void verifyRange(long position, long byteCount, int checksum, String description) {
        verifyRange(position, byteCount, checksum, description, (_, _) -> {});
    }

    void verifyRange(long position, long byteCount, int checksum, String description, ChunkConsumer consumer) {
        try {
            if (isInBounds(position, byteCount)) {
                if (streamRange(position, byteCount, false, consumer) == checksum
                        || streamRange(position, byteCount, true, consumer) == checksum) {
                    return;
                }
            }
        } catch (IOException e) {
            throw createReadError(e);
        }
        throw createChecksumError(position, byteCount, checksum, description);
    }

    /** Returns the checksum of the range. */
    private int streamRange(long position, long byteCount, boolean refreshes, ChunkConsumer consumer)
            throws IOException {
        CRC32C checksum = new CRC32C();
        long address = NativeMemory.allocateBytes(Math.min(byteCount, CHUNK_BYTES));
        try {
            for (long offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
                if (offset % LOAD_BYTES == 0) {
                    long end = position + Math.min(byteCount, offset + LOAD_BYTES);
                    if (refreshes) {
                        file.refreshRange(position + offset, end);
                    }
                    file.loadRange(position + offset, end);
                }
                MemorySegment chunk = NativeMemory.getSegment(address, Math.min(CHUNK_BYTES, byteCount - offset));
                file.readBytes(position + offset, chunk);
                checksum.update(chunk.asByteBuffer());
                consumer.acceptChunk(offset, chunk);
            }
        } finally {
            NativeMemory.freeBytes(address);
        }
        return (int) checksum.getValue();
    }

    private boolean isInBounds(long position, long byteCount) {
        return position >= 0 && byteCount >= 0 && position <= file.getByteSize() - byteCount;
    }

    private LivemirrorException createReadError(IOException cause) {
        return cause instanceof NoSuchFileException
                ? reportDamage(UnreadableFileException.createMissing(name))
                : new LivemirrorException(
                        SqlState.IO_ERROR, "cannot read %s: %s".formatted(name, cause.getMessage()), cause);
    }

    LivemirrorException createChecksumError(long position, long byteCount, int checksum, String description) {
        return createCorruptionError("%s (offset=%d, size=%d) does not match checksum=%08x"
                .formatted(description, position, byteCount, checksum));
    }

    public LivemirrorException createCorruptionError(String reason) {
        return reportDamage(new UnreadableFileException(
                SqlState.DATA_CORRUPTED, name, "%s is corrupt: %s".formatted(name, reason)));
    }

    public LivemirrorException createVersionError(int version, int supportedVersion) {
        return new UnreadableFileException(
                SqlState.FEATURE_NOT_SUPPORTED,
                name,
                "%s has format version %d, but this release reads version %d"
                        .formatted(name, version, supportedVersion));
    }

    private UnreadableFileException reportDamage(UnreadableFileException error) {
        damageListener.accept(error);
        return error;
    }

    @Override
    public void close() {
        file.close();
    }
}
