package io.livemirror.query;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The messages between two nodes of a stage. Each has a sequence number, which reveals a loss, and the total number of
 * bytes that its receiver may have sent. Nothing is numbered before the peer has shown that it runs the stage.
 * Thread-safe.
 */
final class ExchangeLink {
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
    private static final int STATUS_INTERVAL_TICKS = 3;

    /** Longer than the gateway's timeout, because the gateway can tell which node has failed. */
    private static final int TIMEOUT_TICKS = 6 * QueryService.TICKS_PER_SECOND;

    private final Transport transport;
    private final long stageId;
    private final int nodeId;
    private final int windowBytes;
    private int sentMessageCount;
    private int receivedMessageCount;
    private long sentBytes;
    private long allowedBytes;
    private long acknowledgedBytes;
    private long announcedBytes;
    private int tickCount;
    private int lastMessageTick;
    private boolean hasRefusedCredit;

    ExchangeLink(Transport transport, long stageId, int nodeId, int windowBytes) {
        this.transport = transport;
        this.stageId = stageId;
        this.nodeId = nodeId;
        this.windowBytes = windowBytes;
    }

    int getNodeId() {
        return nodeId;
    }

    synchronized boolean hasCredit() {
        hasRefusedCredit |= sentBytes >= allowedBytes;
        return sentBytes < allowedBytes;
    }

    /** Returns true, once, if there is credit again after {@link #hasCredit} has returned false. */
    synchronized boolean takeCreditSignal() {
        boolean isDue = hasRefusedCredit && sentBytes < allowedBytes;
        hasRefusedCredit &= !isDue;
        return isDue;
    }

    /** A peer that has finished is silent too, so this is a failure only for a thread that waits for it. */
    synchronized boolean isSilent() {
        return tickCount - lastMessageTick > TIMEOUT_TICKS;
    }

    synchronized void sendStatus() {
        sendMessage(MessageType.EXCHANGE_STATUS, ByteBuffer.allocate(0));
    }

    synchronized void sendMessage(MessageType type, ByteBuffer content, int... fields) {
        announcedBytes = acknowledgedBytes;
        ByteBuffer header = type.createMessage(stageId, HEADER_BYTES + Integer.BYTES * fields.length)
                .putInt(type == MessageType.EXCHANGE_STATUS ? sentMessageCount : sentMessageCount++)
                .putLong(acknowledgedBytes + windowBytes);
        Arrays.stream(fields).forEach(header::putInt);
        sentBytes += content.remaining();
        transport.send(nodeId, Channel.QUERY, header.flip(), content);
    }

    synchronized void acknowledgeBytes(int byteCount) {
        acknowledgedBytes += byteCount;
        if (acknowledgedBytes - announcedBytes >= windowBytes / 4) {
            sendStatus();
        }
    }

    /** Reads the fields that every message starts with, and returns false if an earlier message was lost. */
    synchronized boolean readHeader(MessageType type, ByteBuffer message) {
        if (message.getInt() != receivedMessageCount) {
            return false;
        }
        receivedMessageCount += type == MessageType.EXCHANGE_STATUS ? 0 : 1;
        lastMessageTick = tickCount;
        if (allowedBytes == 0) {
            // The peer drops what arrives before it starts.
            sendStatus();
        }
        allowedBytes = message.getLong();
        return true;
    }

    synchronized void onTick() {
        if (++tickCount % STATUS_INTERVAL_TICKS == 0) {
            sendStatus();
        }
    }
}
