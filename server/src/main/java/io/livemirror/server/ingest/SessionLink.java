package io.livemirror.server.ingest;

import io.livemirror.cluster.source.SenderLink;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.StreamMessage;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/** Sends the messages of one cycle of the log thread to one sending process, as one frame. */
final class SessionLink implements SenderLink {
    /** Messages to a process that reads nothing are dropped above this queue size. It polls for what it has missed. */
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    /** Nothing but the sender's window waits for a status, so statuses share fewer packets. */
    private static final long STATUS_INTERVAL_NANOS = 4_000_000;

    private final Channel socket;
    private List<Envelope> envelopes = new ArrayList<>();

    private long dueNanos = System.nanoTime();

    SessionLink(Channel socket) {
        this.socket = socket;
    }

    static void writeFrame(Channel socket, List<Envelope> envelopes) {
        if (socket.bytesBeforeWritable() < MAX_QUEUED_BYTES) {
            var _ = socket.writeAndFlush(new IngestMessage.Frame(0, envelopes));
        }
    }

    @Override
    public void sendMessage(Envelope envelope) {
        if (isOpen()) {
            envelopes.add(envelope);
            dueNanos -= envelope.message() instanceof StreamMessage.Status ? 0 : STATUS_INTERVAL_NANOS;
        }
    }

    @Override
    public long flushMessages() {
        if (!envelopes.isEmpty()) {
            long nowNanos = System.nanoTime();
            if (dueNanos - nowNanos > 0) {
                return dueNanos - nowNanos;
            }
            dueNanos = nowNanos + STATUS_INTERVAL_NANOS;
            writeFrame(socket, envelopes);
            envelopes = new ArrayList<>();
        }
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isOpen() {
        return socket.isOpen();
    }
}
