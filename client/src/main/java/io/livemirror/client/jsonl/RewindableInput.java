package io.livemirror.client.jsonl;

import io.livemirror.protocol.ingest.TemporaryFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream on its own thread, and keeps the bytes until they are released, so that they can be read again. The
 * newest are in a ring buffer, and older ones in a temporary file.
 */
final class RewindableInput extends InputStream {
    private static final int READ_BYTES = 256 << 10;

    private final InputStream source;
    private final int memoryLimit;
    private byte[] ring = new byte[4 * READ_BYTES];
    private @Nullable FileChannel spillFile;

    /** The file holds the bytes from this offset of the stream up to {@code ringOffset}. */
    private long spillOffset;

    private long ringOffset;
    private long endOffset;
    private long releasedOffset;
    private long readOffset;
    private boolean isEnded;
    private @Nullable IOException sourceError;
    private @Nullable RuntimeException readFailure;

    RewindableInput(InputStream source, int memoryLimit) {
        this.source = source;
        this.memoryLimit = memoryLimit;
    }

    void start() {
        Thread.ofPlatform().name("change-log-input").daemon().start(this::copySource);
    }

    long getMemoryLimit() {
        return memoryLimit;
    }

    synchronized void releaseBefore(long offset) {
        releasedOffset = offset;
    }

    /** Continues with the first byte that is not released. */
    synchronized void rewind() {
        readOffset = releasedOffset;
    }

    /** Makes the current and later reads throw {@code failure}, unless it is null. */
    synchronized void failReads(@Nullable RuntimeException failure) {
        readFailure = failure;
        notifyAll();
    }

    @Override
    public synchronized int available() {
        return (int) Math.min(endOffset - readOffset, Integer.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : target[0] & 0xFF;
    }

    @Override
    public synchronized int read(byte[] target, int start, int length) throws IOException {
        while (readFailure == null && readOffset == endOffset && !isEnded) {
            waitForChange();
        }
        if (readFailure != null) {
            throw readFailure;
        }
        if (readOffset == endOffset) {
            if (sourceError != null) {
                throw sourceError;
            }
            return -1;
        }
        int byteCount;
        if (readOffset < ringOffset) {
            ByteBuffer buffer = ByteBuffer.wrap(target, start, (int) Math.min(length, ringOffset - readOffset));
            byteCount = Objects.requireNonNull(spillFile).read(buffer, readOffset - spillOffset);
        } else {
            ByteBuffer slice = sliceRing(readOffset, Math.min(length, endOffset - readOffset));
            byteCount = slice.remaining();
            slice.get(target, start, byteCount);
        }
        readOffset += byteCount;
        notifyAll();
        return byteCount;
    }

    @Override
    public synchronized void close() throws IOException {
        isEnded = true;
        notifyAll();
        if (spillFile != null) {
            spillFile.close();
        }
    }

    private void copySource() {
        byte[] buffer = new byte[READ_BYTES];
        IOException error = null;
        try {
            int byteCount = source.read(buffer);
            while (byteCount >= 0 && appendBytes(ByteBuffer.wrap(buffer, 0, byteCount))) {
                byteCount = source.read(buffer);
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            error = e instanceof IOException cause ? cause : new IOException(e);
        }
        synchronized (this) {
            sourceError = error;
            isEnded = true;
            notifyAll();
        }
    }

    private synchronized boolean appendBytes(ByteBuffer bytes) throws IOException {
        while (!isEnded && endOffset - readOffset > 2 * READ_BYTES) {
            waitForChange();
        }
        if (isEnded) {
            return false;
        }
        if (releasedOffset >= ringOffset) {
            if (spillFile != null && spillOffset < ringOffset) {
                spillFile.truncate(0);
            }
            ringOffset = releasedOffset;
            spillOffset = releasedOffset;
        }
        while (endOffset - ringOffset + bytes.remaining() > ring.length) {
            if (ring.length < memoryLimit) {
                growRing();
            } else {
                spillOldestBytes();
            }
        }
        while (bytes.hasRemaining()) {
            ByteBuffer slice = sliceRing(endOffset, bytes.remaining());
            endOffset += slice.remaining();
            bytes.get(ring, slice.position(), slice.remaining());
        }
        notifyAll();
        return true;
    }

    /** An offset's index in the doubled ring is its old index in one of the two halves. */
    private void growRing() {
        byte[] grown = Arrays.copyOf(ring, 2 * ring.length);
        System.arraycopy(ring, 0, grown, ring.length, ring.length);
        ring = grown;
    }

    private void spillOldestBytes() throws IOException {
        if (spillFile == null) {
            spillFile = TemporaryFiles.openTransactionFile();
        }
        ringOffset += spillFile.write(sliceRing(ringOffset, READ_BYTES), ringOffset - spillOffset);
    }

    /** Returns up to {@code byteCount} bytes from {@code offset}, without wrapping around. */
    private ByteBuffer sliceRing(long offset, long byteCount) {
        int index = (int) (offset % ring.length);
        return ByteBuffer.wrap(ring, index, (int) Math.min(byteCount, ring.length - index));
    }

    @SuppressWarnings("WaitNotInLoop") // The callers loop.
    private void waitForChange() throws InterruptedIOException {
        try {
            wait();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading the change log");
        }
    }
}
