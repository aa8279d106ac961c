package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.StreamMessage;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connection to one node, which carries all of a client's sources. It connects on demand. For the event loop. */
final class NodeSession implements Connector.ConnectionListener {
    /** A node sends a keep-alive every 100 ms. The other members save meanwhile, so a silent node is given time. */
    static final int TIMEOUT_MILLIS = 3000;

    private static final long RECONNECT_DELAY_MICROS = 50_000;
    private static final long REFUSAL_DELAY_MICROS = 1_000_000;
    private static final WriteBufferWaterMark QUEUE_LIMITS = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final int MAX_QUEUED_BYTES = 12 << 20;

    /** The clock offset decays by this fraction of the elapsed time, which exceeds the drift of two clocks. */
    private static final int DRIFT_DIVISOR = 2_000;

    private final int nodeId;
    private final SenderLoop loop;
    private List<Envelope> envelopes = new ArrayList<>();
    private int itemBytes;
    private int clusterNumber;
    private @Nullable Channel channel;
    private boolean isAuthenticated;
    private boolean hasUnflushedFrames;
    private long nextConnectMicros = Long.MIN_VALUE;
    private long clockOffsetMicros;
    private long keepAliveMicros;
    private BatchPacing batchPacing = BatchPacing.NONE;

    NodeSession(int nodeId, SenderLoop loop) {
        this.nodeId = nodeId;
        this.loop = loop;
    }

    boolean trySend(Envelope envelope) {
        if (channel != null && clusterNumber != loop.getClusterNumber()) {
            var _ = channel.close();
            return false;
        }
        if (channel == null && loop.getMicros() >= nextConnectMicros) {
            clusterNumber = loop.getClusterNumber();
            nextConnectMicros = Long.MAX_VALUE;
            loop.connectSession(nodeId, this);
        }
        if (channel == null
                || (envelope.message() instanceof StreamMessage.Item
                        && channel.bytesBeforeWritable() > MAX_QUEUED_BYTES)) {
            return false;
        }
        envelopes.add(envelope);
        itemBytes += envelope.message() instanceof StreamMessage.Item item ? item.computeSize() : Long.SIZE;
        if (itemBytes >= IngestMessage.Frame.TARGET_BYTES) {
            writeFrame();
        }
        return true;
    }

    boolean isWritable() {
        return channel != null && channel.isWritable();
    }

    /** Adds the node's request to {@code requests} while it is connected. */
    void addBatchPacing(List<BatchPacing> requests) {
        if (channel != null) {
            requests.add(batchPacing);
        }
    }

    void flushMessages() {
        writeFrame();
        if (channel != null && hasUnflushedFrames) {
            hasUnflushedFrames = false;
            channel.flush();
        }
    }

    @Override
    public void onMessage(Channel connection, IngestMessage message) {
        switch (message) {
            case IngestMessage.Frame frame ->
                frame.envelopes().forEach(envelope -> loop.deliverMessage(nodeId, envelope));
            case IngestMessage.KeepAlive keepAlive when isAuthenticated -> recordKeepAlive(connection, keepAlive);
            case IngestMessage.Directory directory
            when directory.nodeId() != nodeId -> {
                // A load balancer has chosen another node.
                var _ = connection.close();
            }
            case IngestMessage.Directory directory
            when !loop.matchCluster(directory) -> refuseConnection(connection, SourceSender.createOtherClusterError());
            case IngestMessage.Directory directory
            when !isAuthenticated && loop.lacksDescribedTables(directory) -> {
                // The next connection shows whether the node has caught up or has forked.
                var _ = connection.close();
            }
            case IngestMessage.Directory directory -> {
                isAuthenticated = true;
                loop.applyDirectory(directory);
            }
            case IngestMessage.Failure failure -> refuseConnection(connection, failure.toException());
            default -> {}
        }
    }

    @Override
    public void onWritable() {
        loop.scheduleAllSenders();
    }

    @Override
    public void onClosed(String cause) {
        channel = null;
        isAuthenticated = false;
        envelopes.clear();
        itemBytes = 0;
        if (nextConnectMicros == Long.MAX_VALUE) {
            nextConnectMicros = loop.getMicros() + RECONNECT_DELAY_MICROS;
        }
        loop.invalidateBatchPacing();
        loop.setLastConnectionError(cause);
    }

    private void refuseConnection(Channel connection, LivemirrorException error) {
        nextConnectMicros = loop.getMicros() + REFUSAL_DELAY_MICROS;
        loop.reportRefusal(error);
        var _ = connection.close();
    }

    private void recordKeepAlive(Channel connection, IngestMessage.KeepAlive keepAlive) {
        long nowMicros = loop.getMicros();
        long decayedMicros =
                channel == null ? Long.MIN_VALUE : clockOffsetMicros - (nowMicros - keepAliveMicros) / DRIFT_DIVISOR;
        clockOffsetMicros = Math.max(decayedMicros, keepAlive.nodeMicros() - nowMicros);
        keepAliveMicros = nowMicros;
        batchPacing = new BatchPacing(keepAlive.batchIntervalMicros(), keepAlive.batchPeriodMillis());
        loop.invalidateBatchPacing();
        if (channel == null) {
            channel = connection;
            connection.config().setWriteBufferWaterMark(QUEUE_LIMITS);
            loop.scheduleAllSenders();
        }
    }

    private void writeFrame() {
        if (channel != null && !envelopes.isEmpty()) {
            IngestMessage frame = new IngestMessage.Frame(clockOffsetMicros, envelopes);
            envelopes = new ArrayList<>();
            itemBytes = 0;
            hasUnflushedFrames = true;
            var _ = channel.write(frame);
        }
    }
}
