package io.livemirror.protocol.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one source that are not saved yet, in order: acknowledged, then in flight, then unsent. An acknowledged
 * batch stays only if it ends inside a transaction; those move to a temporary file when memory is full, so a transaction
 * can be larger than memory. Not thread-safe.
 */
final class ResendBuffer {
    /** A batch, and the monotonic time at which the sender had its records. */
    record Batch(byte[] bytes, long createdMicros) {}

    private static final class Entry {
        final long lastSequence;
        final long createdMicros;
        final int length;
        byte @Nullable [] bytes;
        long spillOffset;

        Entry(long lastSequence, byte[] bytes, long createdMicros) {
            this.lastSequence = lastSequence;
            this.createdMicros = createdMicros;
            this.length = bytes.length;
            this.bytes = bytes;
        }
    }

    private final Deque<Entry> acknowledged = new ArrayDeque<>();
    private final Deque<Entry> inFlight = new ArrayDeque<>();
    private final Deque<Entry> unsent = new ArrayDeque<>();
    private @Nullable FileChannel spillFile;
    private int spilledCount;
    private long memoryBytes;

    private long acknowledgedBatchCount;

    void add(long lastSequence, byte[] encodedBatch, long createdMicros) {
        unsent.add(new Entry(lastSequence, encodedBatch, createdMicros));
        memoryBytes += encodedBatch.length;
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    boolean isFullyAcknowledged() {
        return inFlight.isEmpty() && unsent.isEmpty();
    }

    int getUnacknowledgedBatchCount() {
        return inFlight.size() + unsent.size();
    }

    long getAcknowledgedBatchCount() {
        return acknowledgedBatchCount;
    }

    /** Returns the next batch to send, or null. */
    @Nullable
    Batch pollUnsent() {
        if (unsent.isEmpty()) {
            return null;
        }
        Entry entry = unsent.remove();
        inFlight.add(entry);

        return new Batch(entry.bytes == null ? readSpilled(entry) : entry.bytes, entry.createdMicros);
    }

    /** Discards the batches that the current stream has acknowledged and {@code savedSequence} covers. */
    void acknowledge(long savedBatchCount, long savedSequence) {
        for (; acknowledgedBatchCount < savedBatchCount && !inFlight.isEmpty(); acknowledgedBatchCount++) {

            acknowledged.add(inFlight.remove());
        }
        while (!acknowledged.isEmpty() && acknowledged.element().lastSequence <= savedSequence) {
            Entry entry = acknowledged.remove();
            if (entry.bytes != null) {
                memoryBytes -= entry.length;
            } else if (--spilledCount == 0) {
                closeSpillFile();
            }
        }
    }

    /** Makes the batches in flight unsent, for an epoch that resumes the stream. */
    void rewindInFlight() {
        inFlight.reversed().forEach(unsent::addFirst);
        inFlight.clear();
    }

    /** Makes every batch unsent, for a new stream. */
    void rewindAll() {
        rewindInFlight();
        acknowledged.reversed().forEach(unsent::addFirst);
        acknowledged.clear();
        acknowledgedBatchCount = 0;
    }

    /** Moves the acknowledged batches from memory to the temporary file. */
    void spillAcknowledged() {
        try {
            for (Entry entry : acknowledged.reversed()) {
                if (entry.bytes == null) {
                    return;
                }
                FileChannel file = openSpillFile();
                entry.spillOffset = file.size();
                for (ByteBuffer buffer = ByteBuffer.wrap(entry.bytes); buffer.hasRemaining(); ) {
                    file.write(buffer, entry.spillOffset + buffer.position());
                }
                entry.bytes = null;
                memoryBytes -= entry.length;
                spilledCount++;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a large transaction to a temporary file", e);
        }
    }

    void clear() {
        rewindAll();
        unsent.clear();
        memoryBytes = 0;
        spilledCount = 0;
        closeSpillFile();
    }

    private byte[] readSpilled(Entry entry) {
        ByteBuffer buffer = ByteBuffer.allocate(entry.length);
        try {
            while (buffer.hasRemaining()) {
                if (openSpillFile().read(buffer, entry.spillOffset + buffer.position()) < 0) {
                    throw new IOException("the file is truncated");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a large transaction from its temporary file", e);
        }
        return buffer.array();
    }

    private FileChannel openSpillFile() throws IOException {
        if (spillFile == null) {
            spillFile = TemporaryFiles.openTransactionFile();
        }
        return spillFile;
    }

    private void closeSpillFile() {
        try (FileChannel _ = spillFile) {
            spillFile = null;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close the temporary file of a large transaction", e);
        }
    }
}
