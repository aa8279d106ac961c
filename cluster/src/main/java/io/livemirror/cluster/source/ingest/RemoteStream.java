package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.SenderLink;
import io.livemirror.cluster.source.entry.Epoch;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one member holds for one sender: its request for an epoch, and its items that are not in the log yet. */
final class RemoteStream {
    /** Decoded batches are several times larger, so they are kept only while the queue is this short. */
    static final long MAX_DECODED_QUEUE_BYTES = 128 << 10;

    private static final int MAX_WINDOW_BYTES = 4 << 20;

    final long senderId;
    StreamMessage.@Nullable OpenRequest request;
    long contactMicros;

    private final int sourceId;
    private final ItemMemory memory;
    private final NavigableMap<Long, QueuedItem> items = new TreeMap<>();
    private SenderLink link;
    private StreamMessage.@Nullable Poll poll;
    private long pollArrivalMicros;
    private long epochId;
    private long queuedBytes;
    private long reportedNumber;
    private long refusedNumber;
    private long requestedNumber;
    private boolean hasReportedEnd;
    private boolean hasGap;
    private boolean isLeftOut;

    record QueuedItem(StreamMessage.Item item, @Nullable IncomingBatch batch) {}

    RemoteStream(IncomingMessage first, ItemMemory memory) {
        this.memory = memory;
        sourceId = first.envelope.sourceId();
        senderId = first.envelope.senderId();
        link = first.link;
    }

    /** Returns what a sender may have unsaved: one of the group's windows in replication, and one in replay. */
    static int computeWindowBytes(RaftGroup group) {
        return Math.min(2 * group.getWindowBytes(), MAX_WINDOW_BYTES);
    }

    boolean isConnected() {
        return link.isOpen();
    }

    /** Returns whether the item that {@link #findNextItem} has not found is on its way. */
    boolean expectsNextItem() {
        return !hasGap && !isLeftOut && isConnected();
    }

    /** Returns whether {@code incoming} is an item or a poll of this sender that leaves its epoch and its route as they are. */
    boolean continuesEpoch(IncomingMessage incoming) {
        return incoming.envelope.senderId() == senderId
                && switch (incoming.envelope.message()) {
                    case StreamMessage.Item item -> item.epochId() == epochId;
                    case StreamMessage.Poll received ->
                        received.epochId() == epochId && received.sentNumber() != StreamMessage.Poll.NOT_SENDING;
                    default -> false;
                };
    }

    boolean hasPoll() {
        return poll != null;
    }

    void sendMessage(StreamMessage message) {
        link.sendMessage(new Envelope(sourceId, senderId, message));
    }

    void reject(LivemirrorException error) {
        request = null;
        sendMessage(new StreamMessage.Rejected(Long.MAX_VALUE, IngestMessage.Failure.fromException(error)));
    }

    void receiveMessage(IncomingMessage incoming, int windowBytes) {
        link = incoming.link;
        request = null;
        switch (incoming.envelope.message()) {
            case StreamMessage.OpenRequest received -> request = received;
            case StreamMessage.Poll received -> {
                selectEpoch(received.epochId());
                poll = received;
                pollArrivalMicros = incoming.arrivalMicros;
                isLeftOut = received.sentNumber() == StreamMessage.Poll.NOT_SENDING;
            }
            case StreamMessage.Item item -> {
                selectEpoch(item.epochId());
                isLeftOut = false;
                addItem(new QueuedItem(item, incoming.batch), windowBytes);
            }
            default -> {}
        }
    }

    /** Returns the item that follows {@code epoch}, or null, and discards the earlier ones. */
    @Nullable
    QueuedItem findNextItem(Epoch epoch) {
        hasGap = true;
        if (epoch.open().epochId() != epochId) {
            return null;
        }
        while (!items.isEmpty() && items.firstKey() <= epoch.itemCount()) {
            removeItem(items.firstKey());
        }
        hasGap = !items.isEmpty() && items.firstKey() > epoch.itemCount() + 1;
        return items.get(epoch.itemCount() + 1);
    }

    /** Asks the sender for the item that follows {@code epoch}, if no peer relays it until this member has reserved its memory. */
    void requestAwaitedItem(RaftGroup group, Epoch epoch) {
        boolean isAwaited = isLeftOut
                && epoch.open().epochId() == epochId
                && group.getMemoryVotes().isOwnReservationAwaited();
        long number = isAwaited ? epoch.itemCount() + 1 : 0;
        if (isAwaited && number != requestedNumber) {
            sendMessage(new StreamMessage.Missing(epochId, number, StreamMessage.Missing.SINGLE_ITEM));
        }
        requestedNumber = number;
    }

    void refuseItem(StreamMessage.Item item, LivemirrorException error, boolean isTemporary) {
        if (refusedNumber != item.number() || poll != null) {
            refusedNumber = item.number();
            sendMessage(new StreamMessage.Refused(
                    epochId, item.number(), isTemporary, IngestMessage.Failure.fromException(error)));
        }
    }

    /** Returns whether this member has refused the item that follows {@code epoch}. */
    boolean isRefusedAfter(Epoch epoch) {
        return epoch.open().epochId() == epochId && refusedNumber == epoch.itemCount() + 1;
    }

    /** Reports the progress up to {@code saved}, and answers a poll from the {@code epoch} at the end of the log. */
    void reportState(RaftGroup group, Epoch epoch, SourceState saved, long nowMicros) {
        boolean isKnown = epoch.open().epochId() == epochId;
        boolean isOpen = isKnown && group.isDelegated();
        long savedNumber =
                saved.epoch().open().epochId() == epochId ? saved.epoch().itemCount() : 0;
        if (savedNumber > reportedNumber || (poll != null && isOpen && group.getLeaderId() != 0)) {
            reportedNumber = savedNumber;
            SourceProgress progress = saved.progress();
            sendMessage(new StreamMessage.Status(
                    epochId,
                    savedNumber,
                    progress.sequence(),
                    progress.watermarkMicros(),
                    computeWindowBytes(group),
                    poll == null ? 0 : poll.sentMicros() + nowMicros - pollArrivalMicros));
        }
        if (isOpen && poll != null) {
            long missingNumber = epoch.itemCount() + 1;
            while (items.containsKey(missingNumber)) {
                missingNumber++;
            }
            if (missingNumber > poll.sentNumber()) {
                memory.cancelRequest();
            } else if (!memory.isWaiting()) {
                sendMessage(new StreamMessage.Missing(epochId, missingNumber, poll.rewindCount()));
            }
        } else if (!isOpen && epochId != 0 && (isKnown || group.isLeader()) && (poll != null || !hasReportedEnd)) {
            hasReportedEnd = true;
            sendMessage(new StreamMessage.Ended(epochId, group.getTerm(), group.isLeader()));
        }
        poll = null;
    }

    void selectEpoch(long newEpochId) {
        if (newEpochId != epochId) {
            epochId = newEpochId;
            memory.cancelRequest();
            discardItems();
            reportedNumber = 0;
            refusedNumber = 0;
            requestedNumber = 0;
            hasReportedEnd = false;
        }
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** The sender repeats the items that are not saved. */
    void discardItems() {
        items.clear();
        queuedBytes = 0;
    }

    /** A full queue drops the newest item, which the sender repeats, or after a gap the oldest, which the other members have. */
    private void addItem(QueuedItem queued, int windowBytes) {
        if (items.containsKey(queued.item().number()) || (queuedBytes > windowBytes && !hasGap)) {
            return;
        }
        hasGap &= items.isEmpty() || queued.item().number() > items.firstKey();
        while (queuedBytes > windowBytes) {
            removeItem(hasGap ? items.firstKey() : items.lastKey());
        }
        if (queued.batch() != null && !memory.tryAdmit(queued.item().computeSize(), windowBytes, contactMicros)) {
            return;
        }
        if (queued.batch() != null && queuedBytes > MAX_DECODED_QUEUE_BYTES) {
            queued.batch().discardDecoded();
        }
        items.put(queued.item().number(), queued);
        queuedBytes += queued.item().computeSize();
    }

    void removeItem(long number) {
        queuedBytes -= Objects.requireNonNull(items.remove(number)).item().computeSize();
    }
}
