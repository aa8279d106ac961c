package io.livemirror.execution.memory;

import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.WritePacer;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Checksummed batches in a temporary file, read back by index in any order. On POSIX systems the file is unlinked when
 * it is opened, so a crash leaves nothing behind. Thread-safe.
 */
public final class SpillFile implements AutoCloseable {
    /** The JDK keeps a native buffer of the largest transfer for each thread. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** A smaller file is usually deleted before it reaches the device. */
    private static final long MAX_UNSYNCED_FILE_BYTES = 64 << 20;

    private final SpillSpace space;
    private final MemoryPool pool;
    private final Path directory;
    private final FileChannel channel;
    private final WritePacer pacer;
    private final List<Extent> extents = new ArrayList<>();
    private long byteCount;
    private boolean isClosed;

    private record Extent(long position, int length, int checksum) {}

    /** Creates a file that belongs to no role. */
    public SpillFile(SpillSpace space) {
        this(space, space.getPool());
    }

    /** Creates a file that counts against {@code pool}, a query's part of the quota. */
    public SpillFile(SpillSpace space, MemoryPool pool) {
        this.pool = pool;
        this.space = space;
        directory = space.getDirectory();
        try {
            Files.createDirectories(directory);
            channel = FileChannel.open(
                    directory.resolve(UUID.randomUUID() + ".spill"),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createError("create", e);
        }
        pacer = new WritePacer(() -> channel.force(false), MAX_UNSYNCED_FILE_BYTES);
    }

    /** Writes {@code batch} and returns its index. */
    public int appendBatch(Batch batch) {
        return appendBytes(BatchCodec.encodeBatch(batch, 0));
    }

    /** Writes a batch in any encoding, and returns its index for {@link #readBytes}. */
    public int appendBytes(byte[] content) {
        space.reserveBytes(pool, content.length);
        return writeReservedBytes(content);
    }

    /** Like {@link #appendBatch}, but returns -1 at once if the space is scarce. */
    public int tryAppendBatch(Batch batch) {
        byte[] content = BatchCodec.encodeBatch(batch, 0);
        return space.tryReserveBytes(pool, content.length) ? writeReservedBytes(content) : -1;
    }

    private int writeReservedBytes(byte[] content) {
        int checksum = Checksums.computeChecksum(content);
        long position;
        int batchIndex;
        synchronized (extents) {
            if (isClosed) {
                pool.release(content.length);
                throw createError("write", new ClosedChannelException());
            }
            position = byteCount;
            byteCount += content.length;
            batchIndex = extents.size();
            extents.add(new Extent(position, content.length, checksum));
        }
        try {
            for (int offset = 0; offset < content.length; ) {
                offset += channel.write(wrapTransfer(content, offset), position + offset);
            }
            pacer.recordWrite(content.length);
        } catch (IOException e) {
            throw createError("write", e);
        }
        return batchIndex;
    }

    /** Returns a batch that the caller owns. */
    public Batch readBatch(int batchIndex) {
        return BatchCodec.decodeBatch(ByteBuffer.wrap(readBytes(batchIndex)));
    }

    public byte[] readBytes(int batchIndex) {
        Extent extent;
        synchronized (extents) {
            extent = extents.get(batchIndex);
        }
        byte[] content = new byte[extent.length()];
        try {
            for (int offset = 0; offset < content.length; ) {
                int readLength = channel.read(wrapTransfer(content, offset), extent.position() + offset);
                if (readLength < 0) {
                    throw new EOFException("position=" + (extent.position() + offset));
                }
                offset += readLength;
            }
        } catch (IOException e) {
            throw createError("read", e);
        }
        if (Checksums.computeChecksum(content) != extent.checksum()) {
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED,
                    "wrong checksum at position=%d of a spill file in %s".formatted(extent.position(), directory));
        }
        return content;
    }

    public int getBatchCount() {
        synchronized (extents) {
            return extents.size();
        }
    }

    public long getByteCount() {
        synchronized (extents) {
            return byteCount;
        }
    }

    @Override
    public void close() {
        synchronized (extents) {
            pool.release(isClosed ? 0 : byteCount);
            isClosed = true;
        }
        try {
            channel.close();
        } catch (IOException e) {
            throw createError("close", e);
        }
    }

    private static ByteBuffer wrapTransfer(byte[] content, int offset) {
        return ByteBuffer.wrap(content, offset, Math.min(MAX_TRANSFER_BYTES, content.length - offset));
    }

    private LivemirrorException createError(String operation, IOException cause) {
        return new LivemirrorException(
                SqlState.IO_ERROR, "cannot %s a spill file in %s: %s".formatted(operation, directory, cause), cause);
    }
}
