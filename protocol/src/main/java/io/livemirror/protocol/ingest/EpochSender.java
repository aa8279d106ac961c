package io.livemirror.protocol.ingest;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.ingest.StreamMessage.Item;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of a source's log, as a deterministic state machine that the Java client and the simulator drive. It
 * keeps each batch until it is saved, and asks for a new epoch whenever its current one ends. Not thread-safe.
 */
public final class EpochSender {
    /** The driver calls {@link #advanceSending} at least this often, and after each input. */
    public static final long TIMER_INTERVAL_MICROS = 20_000;

    private static final long POLL_INTERVAL_MICROS = 100_000;

    /** After this many polls without an answer, or with a refusal that the other members do not overrule, an epoch is left. */
    private static final int MAX_POLL_COUNT = 10;

    private final int sourceId;
    private final long senderId;
    private final SenderKind senderKind;
    private final SenderNetwork network;
    private final Listener listener;
    private final int rank;
    private final ResendBuffer buffer = new ResendBuffer();
    private final Set<Integer> candidateIds = new LinkedHashSet<>();
    private final Set<Integer> unaskedIds = new LinkedHashSet<>();
    private final Set<Integer> endedIds = new HashSet<>();
    private final Set<Integer> refusingIds = new HashSet<>();
    private @Nullable EpochDelivery epoch;
    private StreamMessage.@Nullable Refused refusal;
    private long refusedBatchCount;
    private int refusalPollCount;
    private boolean isRefusedByMajority;
    private int unansweredPollCount;
    private long generation;
    private long attemptNumber = 1;
    private long streamId;
    private long controlCount;

    private int nodeIndex;
    private long nextPollMicros;
    private long outageStartMicros;
    private boolean hasOpened;
    private boolean isEnded;

    public interface Listener {
        void onOpened(StreamMessage.Opened opened);

        /** Reports values that survive any crash. */
        void onSaved(long sequence, long watermarkMicros);

        /** Reports an error that a retry cannot fix.  */
        void onFailed(LivemirrorException error);
    }

    /** {@code senderId} is random and not 0. */
    public EpochSender(int sourceId, long senderId, SenderKind senderKind, SenderNetwork network, Listener listener) {
        this.sourceId = sourceId;
        this.senderId = senderId;
        this.senderKind = senderKind;
        this.network = network;
        this.listener = listener;
        rank = network.getDeliveryController().assignRank();
        nextPollMicros = network.getMicros();
        outageStartMicros = nextPollMicros;
    }

    /** Returns a sender without batches that replaces this closed one, and is fenced whenever this one would be. */
    public EpochSender createSuccessor(Listener successorListener) {
        EpochSender successor = new EpochSender(sourceId, senderId, senderKind, network, successorListener);
        successor.generation = generation;
        successor.attemptNumber = attemptNumber + 1;
        successor.hasOpened = hasOpened;
        successor.candidateIds.addAll(candidateIds);
        return successor;
    }

    public long getSenderId() {
        return senderId;
    }

    /** Queues a batch, or a part of one. Its wait since {@code createdMicros} counts as lag, even if the source's clock is ahead by as much. */
    public void addBatch(long lastSequence, byte[] encoded, long createdMicros) {
        buffer.add(lastSequence, encoded, createdMicros);
    }

    /** Returns whether the batches take less memory than {@code byteCount}, after moving what it can to a file. */
    public boolean reduceMemoryBelow(long byteCount) {
        if (buffer.getMemoryBytes() >= byteCount) {
            buffer.spillAcknowledged();
        }
        return buffer.getMemoryBytes() < byteCount;
    }

    public boolean isFullySaved() {
        return buffer.isFullyAcknowledged();
    }

    public int getUnsavedBatchCount() {
        return buffer.getUnacknowledgedBatchCount();
    }

    /** Returns for how long the sender has had no epoch. */
    public long getOutageMicros() {
        return epoch == null ? Math.max(1, network.getMicros() - outageStartMicros) : 0;
    }

    /** Discards all batches and starts a new stream, which makes the log abandon an incomplete transaction. */
    public void restartStream() {
        leaveEpoch();
        buffer.clear();
        streamId = 0;
        refusal = null;
    }

    public void close() {
        restartStream();
        isEnded = true;
    }

    /** Sends what is due. */
    public void advanceSending() {
        if (isEnded) {
            return;
        }
        if (epoch != null) {
            epoch.sendItems();
            numberBatches(epoch);
        }
        if (network.getMicros() >= nextPollMicros) {
            nextPollMicros = network.getMicros() + POLL_INTERVAL_MICROS;
            startPollRound();
        }
        if (epoch == null) {
            Envelope request = addressMessage(new StreamMessage.OpenRequest(
                    generation, attemptNumber, hasOpened, streamId, buffer.getAcknowledgedBatchCount(), senderKind));
            unaskedIds.removeIf(nodeId -> network.trySend(nodeId, request));
        }
    }

    public void receiveMessage(int nodeId, StreamMessage message) {
        if (isEnded) {
            return;
        }
        if (message instanceof StreamMessage.Rejected rejected) {
            reportFailure(rejected.failure());
        } else if (epoch == null) {
            receiveWhileOpening(nodeId, message);
        } else {
            receiveInEpoch(nodeId, message, epoch);
        }
    }

    private void receiveWhileOpening(int nodeId, StreamMessage message) {
        switch (message) {
            case StreamMessage.Offer offer
            when !hasOpened && offer.generation() > generation -> {
                generation = offer.generation();
                candidateIds.add(nodeId);
                unaskedIds.addAll(candidateIds);
            }
            case StreamMessage.Redirect redirect ->
                redirect.nodeIds().stream().filter(candidateIds::add).forEach(unaskedIds::add);
            case StreamMessage.Opened opened when opened.attemptNumber() == attemptNumber -> enterEpoch(opened);
            default -> {}
        }
    }

    private void receiveInEpoch(int nodeId, StreamMessage message, EpochDelivery current) {
        long epochId = current.opened.epochId();
        switch (message) {
            case StreamMessage.Status status when status.epochId() == epochId -> recordStatus(nodeId, status, current);
            case StreamMessage.Missing missing
            when missing.epochId() == epochId -> current.rewindMember(nodeId, missing);
            case StreamMessage.Control control
            when control.epochId() == epochId && control.controlNumber() == controlCount + 1 -> {
                controlCount++;
                current.addItem(Item.CONTROL, control.token(), network.getMicros());
            }
            case StreamMessage.Refused refused
            when refused.epochId() == epochId && refused.number() > current.getSavedNumber() ->
                recordRefusal(nodeId, refused, current);
            case StreamMessage.Ended ended
            when ended.epochId() == epochId && ended.term() >= current.opened.term() -> {
                endedIds.add(nodeId);
                if (ended.isFromLeader() || current.blocksMajority(endedIds)) {
                    leaveEpoch();
                }
            }
            default -> {}
        }
    }

    private void enterEpoch(StreamMessage.Opened opened) {
        epoch = new EpochDelivery(opened, rank, network, this::addressMessage);
        hasOpened = true;
        controlCount = 0;
        endedIds.clear();
        unansweredPollCount = 0;

        nextPollMicros = network.getMicros();
        candidateIds.clear();
        candidateIds.addAll(opened.memberIds());
        StreamMessage.Refused lastRefusal = refusal;
        refusal = null;
        if (opened.streamId() == opened.epochId()) {
            streamId = opened.streamId();
            lastRefusal = null;
            buffer.rewindAll();
        } else if (opened.streamId() != streamId) {
            leaveEpoch();
            return;
        }
        buffer.acknowledge(opened.batchCount(), opened.sequence());
        buffer.rewindInFlight();
        listener.onOpened(opened);
        listener.onSaved(opened.sequence(), opened.watermarkMicros());
        // Only now is a refusal final: the closed epoch could have kept the batch from a member that accepted it.
        if (lastRefusal != null
                && isRefusedByMajority
                && !lastRefusal.isTemporary()
                && refusedBatchCount == opened.batchCount() + 1) {
            reportFailure(lastRefusal.failure());
        }
    }

    private void leaveEpoch() {
        if (epoch != null) {
            epoch.addItem(Item.CLOSE, new byte[0], network.getMicros());
            epoch.sendItems();
            epoch = null;
            outageStartMicros = network.getMicros();
        }
        attemptNumber++;
        unaskedIds.clear();
        nextPollMicros = network.getMicros() + (refusal != null && refusal.isTemporary() ? TIMER_INTERVAL_MICROS : 0);
    }

    private void recordStatus(int nodeId, StreamMessage.Status status, EpochDelivery current) {
        unansweredPollCount = 0;
        current.recordStatus(nodeId, status);
        if (status.savedNumber() > current.getSavedNumber()) {
            current.discardThrough(status.savedNumber());
            buffer.acknowledge(current.countBatches(status.savedNumber()), status.sequence());
            refusal = refusal != null && refusal.number() > status.savedNumber() ? refusal : null;
            listener.onSaved(status.sequence(), status.watermarkMicros());
        }
    }

    private void recordRefusal(int nodeId, StreamMessage.Refused refused, EpochDelivery current) {
        if (refusal == null || refused.number() > refusal.number()) {
            refusal = refused;
            refusedBatchCount = current.countBatches(refused.number());
            refusalPollCount = 0;
            refusingIds.clear();
            isRefusedByMajority = false;
        }
        if (refused.number() == refusal.number() && refusingIds.add(nodeId)) {
            refusal = refusal.isTemporary() ? refused : refusal;
            isRefusedByMajority = current.blocksMajority(refusingIds);
        }
        if (isRefusedByMajority) {
            leaveEpoch();
        }
    }

    private void numberBatches(EpochDelivery current) {
        while (current.canSendItem()) {
            ResendBuffer.Batch batch = buffer.pollUnsent();
            if (batch == null) {
                return;
            }
            current.addItem(Item.BATCH, batch.bytes(), batch.createdMicros());
            current.sendItems();
        }
    }

    private void startPollRound() {
        if (epoch == null) {
            // The source may have moved away from all the nodes that the sender knows.
            List<Integer> nodeIds = network.getNodeIds();
            unaskedIds.clear();
            unaskedIds.addAll(candidateIds);
            unaskedIds.add(nodeIds.get(nodeIndex++ % nodeIds.size()));
        } else if (++unansweredPollCount > MAX_POLL_COUNT || (refusal != null && ++refusalPollCount > MAX_POLL_COUNT)) {
            leaveEpoch();
        } else {
            epoch.sendPolls();
        }
    }

    private void reportFailure(IngestMessage.Failure failure) {
        close();
        listener.onFailed(failure.toException());
    }

    private Envelope addressMessage(StreamMessage message) {
        return new Envelope(sourceId, senderId, message);
    }
}
