package io.livemirror.connector.postgres.source;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The socket of a replication stream. A WAL sender writes each message as a packet, which is four fifths of its work, unless
 * the receive window is closed: the kernel then merges the writes. So this socket has a small window, and reads only when
 * that is full or the sender has paused (journal/postgres-throughput.md).
 */
public final class BatchingSocket extends Socket {
    private static final int MIN_WINDOW_BYTES = 64 << 10;
    /** Linux's default limit. */
    private static final int MAX_WINDOW_BYTES = 208 << 10;

    /** A slower link keeps the kernel's automatic window, which can grow beyond that limit. */
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final double WINDOW_BYTES_PER_NANO = 0.07;
    /** A connection has at least this many requests before its stream starts. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 5;
    /** An idle source's heartbeats are smaller, and are not delayed. */
    private static final int MIN_BURST_BYTES = 512;

    private static final int GROWTH_BATCH_COUNT = 32;
    private static final long POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final int MAX_POLL_COUNT = 24;

    private volatile long requestNanos;
    private @Nullable InputStream input;

    /** The driver creates this by its name, and connects the socket itself. */
    public static final class Factory extends SocketFactory {
        @Override
        public Socket createSocket() {
            return new BatchingSocket();
        }

        @Override
        public Socket createSocket(String host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
            throw new UnsupportedOperationException();
        }
    }

    @Override
    public synchronized InputStream getInputStream() throws IOException {
        if (input == null) {
            input = new BufferedInputStream(new BatchInput(super.getInputStream()), 2 * MAX_WINDOW_BYTES);
        }
        return input;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] data, int offset, int length) throws IOException {
                requestNanos = System.nanoTime();
                out.write(data, offset, length);
            }
        };
    }

    private final class BatchInput extends FilterInputStream {
        private int sampleCount;
        private long roundTripNanos = Long.MAX_VALUE;
        private boolean isBatching;
        private int windowBytes;
        private int largeBatchCount;
        /** The bytes since the sender's last pause. */
        private long burstByteCount;

        BatchInput(InputStream socketInput) {
            super(socketInput);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            if (!isBatching || length < 2) {
                int count = in.read(buffer, offset, length);
                sampleRoundTrip();
                return count;
            }
            long startNanos = System.nanoTime();
            if (in.read(buffer, offset, 1) < 0) {
                return -1;
            }
            int queuedCount = in.available();
            burstByteCount = queuedCount + (System.nanoTime() - startNanos < 4 * POLL_NANOS ? burstByteCount : 0);
            int previousCount = -1;
            for (int count = 0;
                    burstByteCount >= MIN_BURST_BYTES && queuedCount > previousCount && count < MAX_POLL_COUNT;
                    count++) {
                LockSupport.parkNanos(Math.max(POLL_NANOS, roundTripNanos / 4));
                previousCount = queuedCount;
                queuedCount = in.available();
            }
            growWindow(queuedCount);
            return 1 + Math.max(0, in.read(buffer, offset + 1, Math.min(queuedCount, length - 1)));
        }

        /** Returns 0, because a caller that saw queued bytes would read again, and wait for a further batch. */
        @Override
        public int available() {
            return 0;
        }

        /** The window must not limit the rate. It never shrinks, because the sender's packets grow with it. */
        private void growWindow(int batchBytes) throws IOException {
            largeBatchCount = Math.max(0, largeBatchCount + (batchBytes >= windowBytes * 3 / 4 ? 1 : -1));
            if (largeBatchCount == GROWTH_BATCH_COUNT) {
                largeBatchCount = 0;
                windowBytes = Math.min(windowBytes * 5 / 4, MAX_WINDOW_BYTES);
                setReceiveBufferSize(windowBytes);
            }
        }

        private void sampleRoundTrip() throws IOException {
            if (sampleCount < ROUND_TRIP_SAMPLE_COUNT) {
                roundTripNanos = Math.min(roundTripNanos, System.nanoTime() - requestNanos);
                windowBytes =
                        (int) Math.clamp(roundTripNanos * WINDOW_BYTES_PER_NANO, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
                isBatching = ++sampleCount == ROUND_TRIP_SAMPLE_COUNT && roundTripNanos <= MAX_ROUND_TRIP_NANOS;
                if (isBatching) {
                    setReceiveBufferSize(windowBytes);
                }
            }
        }
    }
}
