package io.livemirror.server.ingest;

import io.livemirror.cluster.source.SenderLink;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/** Sends the messages of one cycle of the log thread to one sending process, as one frame. */
final class SessionLink implements SenderLink {
    /** Messages to a process that reads nothing are dropped above this queue size. It polls for what it has missed. */
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    private final Channel socket;
    private List<Envelope> envelopes = new ArrayList<>();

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
        }
    }

    @Override
    public void flushMessages() {
        if (!envelopes.isEmpty()) {
            writeFrame(socket, envelopes);
            envelopes = new ArrayList<>();
        }
    }

    @Override
    public boolean isOpen() {
        return socket.isOpen();
    }
}
