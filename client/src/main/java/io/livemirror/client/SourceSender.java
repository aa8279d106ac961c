package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.ingest.ConnectionAttempt;
import io.livemirror.protocol.ingest.IngestMessage;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to a source's leader and delivers batches over it. The writer's thread and one event loop share its
 * state under its monitor; only the event loop writes to the connection, so batches stay in order.
 */
final class SourceSender {
    private static final long WINDOW_BYTES = 4 << 20;
    /** A node sends a keep-alive every 100 ms, so this much silence means that it is paused or cut off. */
    private static final int MIN_SILENCE_MILLIS = 350;

    private static final int MAX_SILENCE_MILLIS = 5000;
    private static final long RETRY_DELAY_MILLIS = 10;
    private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

    private final String sourceName;
    private final ClientOptions options;
    private final Connector connector;
    private final EventLoop eventLoop;
    private final ProgressListener progressListener;
    private long generation;
    private long senderId = new SecureRandom().nextLong();
    private final ResendBuffer buffer = new ResendBuffer();
    private @Nullable Attempt attempt;
    private @Nullable String previousServer;
    private @Nullable LivemirrorException failure;
    private boolean hasOpened;
    private int serverIndex;
    private long attemptNumber;
    private long outageStartNanos = System.nanoTime();
    private volatile long savedSequence;
    private volatile long watermarkMicros = Long.MIN_VALUE;

    SourceSender(
            String sourceName,
            ClientOptions options,
            Connector connector,
            EventLoop eventLoop,
            ProgressListener progressListener) {
        this.sourceName = sourceName;
        this.options = options;
        this.connector = connector;
        this.eventLoop = eventLoop;
        this.progressListener = progressListener;
    }

    synchronized void open() {
        eventLoop.execute(() -> connect(null));
        waitUntil(() -> hasOpened, NO_TIMEOUT);
    }

    /** Closes this sender, and returns one with its identity, which is fenced whenever this one is. */
    synchronized SourceSender createSuccessor() {
        close();
        SourceSender successor = new SourceSender(sourceName, options, connector, eventLoop, progressListener);
        successor.senderId = senderId;
        successor.generation = generation;
        successor.attemptNumber = attemptNumber;
        return successor;
    }

    long getSavedSequence() {
        return savedSequence;
    }

    long getWatermark() {
        return watermarkMicros;
    }

    synchronized boolean isWritable() {
        if (buffer.getMemoryBytes() >= options.maxBufferedBytes()) {
            buffer.spillAcknowledged();
        }
        return buffer.getMemoryBytes() < options.maxBufferedBytes();
    }

    synchronized void enqueue(BatchHeader header, byte[] encodedBatch) {
        for (byte[] part : BatchPart.splitBatch(header, encodedBatch)) {
            waitUntil(this::isWritable, NO_TIMEOUT);
            buffer.add(header.getLastSequence(), part);
            eventLoop.execute(this::sendBatches);
        }
    }

    synchronized boolean awaitAcknowledged(Duration timeout) {
        return waitUntil(buffer::isFullyAcknowledged, timeout);
    }

    /** Waits for the complete transactions, then reconnects, which makes the leader abandon the incomplete one. */
    synchronized void abandonOpenTransaction() {
        awaitAcknowledged(NO_TIMEOUT);
        buffer.clear();
        disconnect();
    }

    synchronized void close() {
        fail(new LivemirrorException(
                SqlState.CONNECTION_FAILURE, "the writer of source \"%s\" is closed".formatted(sourceName)));
    }

    /** Returns false on a timeout. The caller holds the monitor. */
    private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (failure == null && !condition.getAsBoolean()) {
            long remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos);
            if (remainingNanos <= 0) {
                return false;
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                fail(new LivemirrorException(SqlState.QUERY_CANCELED, "the writer's thread was interrupted", e));
            }
        }
        if (failure != null) {
            throw new LivemirrorException(failure.getSqlState(), failure.getMessage(), failure);
        }
        return true;
    }

    private void fail(LivemirrorException error) {
        if (failure == null) {
            failure = error;
            buffer.clear();
            disconnect();
            notifyAll();
            progressListener.onEnded(error);
        }
    }

    private void disconnect() {
        if (attempt != null && attempt.connection != null) {
            attempt.isStreaming = false;
            attempt.isEnded = true;
            var _ = attempt.connection.close();
        }
    }

    private synchronized void connect(@Nullable String leaderAddress) {
        if (failure != null) {
            return;
        }
        String server = leaderAddress == null ? chooseNextServer() : leaderAddress;
        previousServer = server;
        // The timeout grows during an outage, so that a slow network or an overloaded node can still open a stream.
        long outageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - outageStartNanos);
        int timeoutMillis = Math.clamp(outageMillis / 4, MIN_SILENCE_MILLIS, MAX_SILENCE_MILLIS);
        Attempt next = new Attempt();
        attempt = next;
        next.connection = connector.connect(
                eventLoop,
                server,
                sourceName,
                new ConnectionAttempt(senderId, ++attemptNumber, generation),
                timeoutMillis,
                next);
    }

    /** Skips the node of the attempt that has just ended, because a silent one would cost a second timeout. */
    private String chooseNextServer() {
        List<String> servers = connector.getServers();
        String server = servers.get(serverIndex++ % servers.size());
        return server.equals(previousServer) ? servers.get(serverIndex++ % servers.size()) : server;
    }

    private synchronized void sendBatches() {
        if (attempt == null || !attempt.isStreaming || attempt.connection == null) {
            return;
        }
        for (byte[] batch = buffer.pollUnsent(WINDOW_BYTES); batch != null; batch = buffer.pollUnsent(WINDOW_BYTES)) {
            var _ = attempt.connection.write(new IngestMessage.Changes(batch));
        }
        attempt.connection.flush();
    }

    private void recordProgress(IngestMessage.Progress progress) {
        boolean hasAdvanced =
                !hasOpened || progress.savedSequence() > savedSequence || progress.watermarkMicros() > watermarkMicros;
        hasOpened = true;
        savedSequence = Math.max(savedSequence, progress.savedSequence());
        watermarkMicros = Math.max(watermarkMicros, progress.watermarkMicros());
        if (hasAdvanced) {
            progressListener.onProgress(savedSequence, watermarkMicros);
        }
        buffer.acknowledge(progress.savedBatchCount(), savedSequence);
        notifyAll();
        sendBatches();
    }

    /** One connection attempt and the stream that it opens. */
    private final class Attempt implements Connector.ConnectionListener {
        private @Nullable Channel connection;
        private @Nullable String leaderAddress;
        private boolean isStreaming;
        private boolean hasStreamed;
        private boolean isEnded;

        @Override
        public void onMessage(Channel unused, IngestMessage message) {
            synchronized (SourceSender.this) {
                if (isEnded) {
                    return;
                }
                switch (message) {
                    case IngestMessage.Progress progress -> {
                        isStreaming = true;
                        hasStreamed = true;
                        recordProgress(progress);
                    }
                    case IngestMessage.Redirect redirect -> {
                        leaderAddress = redirect.leaderAddress();
                        disconnect();
                    }
                    case IngestMessage.Accepted accepted -> generation = accepted.generation();
                    case IngestMessage.Failure rejection -> {
                        connector.preferServer(Objects.requireNonNull(previousServer));
                        fail(rejection.toException());
                    }
                    default -> {}
                }
            }
        }

        @Override
        public void onClosed(String cause) {
            synchronized (SourceSender.this) {
                isStreaming = false;
                buffer.rewind();
                if (hasStreamed) {
                    outageStartNanos = System.nanoTime();
                }
                if (eventLoop.isShuttingDown()) {
                    close();
                } else if (System.nanoTime() - outageStartNanos
                        > options.outageTimeout().toNanos()) {
                    fail(new LivemirrorException(
                            SqlState.CONNECTION_FAILURE,
                            "cannot reach the leader of source \"%s\" for %d s; last attempt: %s"
                                    .formatted(
                                            sourceName,
                                            options.outageTimeout().toSeconds(),
                                            isEnded ? "no leader" : cause)));
                } else {
                    // The end of a stream that worked is a handover or a crash, and a delay would only add to the lag.
                    long delayMillis = hasStreamed ? 0 : RETRY_DELAY_MILLIS;
                    var _ = eventLoop.schedule(() -> connect(leaderAddress), delayMillis, TimeUnit.MILLISECONDS);
                }
            }
        }
    }
}
