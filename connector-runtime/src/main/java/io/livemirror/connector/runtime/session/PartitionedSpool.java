package io.livemirror.connector.runtime.session;

import io.livemirror.core.memory.ByteArrays;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** A temporary file of entries, partitioned by the hash of their keys. Thread-safe, but only one thread at a time drains it. */
final class PartitionedSpool implements AutoCloseable {
    private static final int TOTAL_BUFFER_BYTES = 8 << 20;
    private static final int MIN_BLOCK_BYTES = 4 << 10;
    private static final int BLOCK_HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final long NO_BLOCK = -1;

    @FunctionalInterface
    interface EntryConsumer {
        void acceptEntry(byte[] key, byte type, byte[] value) throws IOException;
    }

    private final FileChannel file;
    private final ByteArrayOutputStream[] buffers;

    /** A block starts with the offset of its partition's previous block and with its own length. */
    private final long[] lastBlockOffsets;

    private final int blockBytes;

    PartitionedSpool(Path directory, int partitionCount) throws IOException {
        file = FileChannel.open(
                Files.createTempFile(directory, "reload", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        buffers = new ByteArrayOutputStream[partitionCount];
        Arrays.setAll(buffers, _ -> new ByteArrayOutputStream());
        lastBlockOffsets = new long[partitionCount];
        Arrays.fill(lastBlockOffsets, NO_BLOCK);
        blockBytes = Math.max(MIN_BLOCK_BYTES, TOTAL_BUFFER_BYTES / partitionCount);
    }

    synchronized void addEntry(byte[] key, byte type, byte[] value) throws IOException {
        int partition = Math.floorMod(ByteArrays.hashBytes(key, 0, key.length), buffers.length);
        ByteArrayOutputStream buffer = buffers[partition];
        buffer.writeBytes(ByteBuffer.allocate(1 + 2 * Integer.BYTES)
                .put(type)
                .putInt(key.length)
                .putInt(value.length)
                .array());
        buffer.writeBytes(key);
        buffer.writeBytes(value);
        if (buffer.size() >= blockBytes) {
            ByteBuffer block = ByteBuffer.allocate(BLOCK_HEADER_BYTES + buffer.size())
                    .putLong(lastBlockOffsets[partition])
                    .putInt(buffer.size())
                    .put(buffer.toByteArray())
                    .flip();
            lastBlockOffsets[partition] = file.position();
            buffers[partition] = new ByteArrayOutputStream();
            while (block.hasRemaining()) {
                file.write(block);
            }
        }
    }

    /** Removes the partition's entries, and passes them on in no particular order. {@code consumer} may add entries. */
    void drainPartition(int partition, EntryConsumer consumer) throws IOException {
        long offset;
        byte[] unwritten;
        synchronized (this) {
            offset = lastBlockOffsets[partition];
            unwritten = buffers[partition].toByteArray();
            clearPartition(partition);
        }
        parseEntries(ByteBuffer.wrap(unwritten), consumer);
        while (offset != NO_BLOCK) {
            ByteBuffer header = readBytes(offset, BLOCK_HEADER_BYTES);
            parseEntries(readBytes(offset + BLOCK_HEADER_BYTES, header.getInt(Long.BYTES)), consumer);
            offset = header.getLong(0);
        }
    }

    synchronized void clearPartition(int partition) {
        buffers[partition] = new ByteArrayOutputStream();
        lastBlockOffsets[partition] = NO_BLOCK;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("the spool ends inside the block at offset=" + offset);
            }
        }
        return bytes.flip();
    }

    private static void parseEntries(ByteBuffer block, EntryConsumer consumer) throws IOException {
        while (block.hasRemaining()) {
            byte type = block.get();
            byte[] key = new byte[block.getInt()];
            byte[] value = new byte[block.getInt()];
            block.get(key).get(value);
            consumer.acceptEntry(key, type, value);
        }
    }
}
