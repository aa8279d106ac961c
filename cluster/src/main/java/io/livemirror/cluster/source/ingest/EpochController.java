package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.Epoch;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.raft.OpenTransaction;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.TransactionVerdict;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.ingest.LoadedSequences;
import io.livemirror.protocol.ingest.SenderKind;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, closes and seals the epochs of one source while this member leads it. For the log thread. */
final class EpochController {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochController.class);

    /** While the leader waits for an item, it seals the epoch after this long without any message of the sender. */
    private static final long SILENCE_TIMEOUT_MICROS = 750_000;

    /** It also does after this long without an appended item, as when the log is full. */
    private static final long STALL_TIMEOUT_MICROS = 2_000_000;
    /** It waits only this long for a checkpoint at a full log, because the batches before that item wait for the checkpoint. */
    private static final long FULL_LOG_TIMEOUT_MICROS = 50_000;

    private static final long MAX_WAIT_MICROS = 10_000_000;

    /** How long a sender without a connection or an epoch can return to its incomplete transaction. */
    private static final long RESUME_TIMEOUT_MICROS = 1_000_000;

    final ControlWriter control;

    private final RaftGroup group;
    private final LogTail tail;
    private final IngestEnvironment environment;
    private final Map<Long, RemoteStream> streams;
    private StreamMessage.@Nullable Opened opened;
    private long openIndex;
    private long lastOpenMicros;
    private long waitStartMicros;
    private long progressMicros;
    private long progressItemCount;
    private boolean hasRequestedClose;
    private boolean hasSentOpened;
    /** The incomplete transaction that must be abandoned, or 0. */
    private long abandonedSequence;
    /** The last Abandon entry that this leader has appended. */
    private long abandonIndex;

    private long lastBatchCount = Long.MIN_VALUE;
    private long lastBatchMicros;

    EpochController(RaftGroup group, LogTail tail, IngestEnvironment environment, Map<Long, RemoteStream> streams) {
        this.group = group;
        this.tail = tail;
        this.environment = environment;
        this.streams = streams;
        control = new ControlWriter(group, tail);
        lastOpenMicros = environment.clock().getMicros();
    }

    /** Returns whether the leader waits for nothing from the sender of the open epoch. */
    boolean isIdle() {
        return hasSentOpened
                && waitStartMicros == 0
                && !control.hasRequests()
                && !control.hasPendingDefinitions()
                && !control.isFinishPending();
    }

    /** Does what is due. {@code local} is the sender inside this process, if there is one. */
    void advanceEpoch(@Nullable LocalStream local) {
        control.submitDefinitions(environment.catalogs().getCatalog());
        group.drainBarrierRequests(
                listener -> control.submitEntry(new SourceEntry.Barrier(), LogEntry.NO_BYTES, listener));
        RemoteStream candidate = answerRequests();
        if (group.isDelegated()) {
            superviseSender(candidate, local != null);
        } else if (group.canAppend()) {
            if (local != null && local.isOpened() && candidate != null) {
                local.reject(IngestErrors.createSuperseded());
            }
            boolean hasLocalSender = local != null && !local.isEnded();
            if (local == null || !hasLocalSender || !local.isOpened()) {
                closeEpoch();
            }
            control.trySubmitFinish();
            control.appendEntries();
            if (control.hasPendingDefinitions() || control.blocksTransactions()) {
                return;
            }
            if (local != null && hasLocalSender && !local.isOpened()) {
                appendOpen(0, new StreamMessage.OpenRequest(getEpoch().open().generation() + 1, 0, false, 0, 0));
                local.open(group, tail);
            } else if (candidate != null && group.canDelegate()) {
                openEpoch(candidate);
            }
        }
    }

    /**
     * Marks the incomplete transaction for abandonment if the members ask for that, or it delays the checkpoint that a full log needs. A remote sender then sends it again by itself,
     * and a local one in its next stream. Returns the error if the transaction is refused instead, or else null.
     */
    @Nullable
    LivemirrorException applyVerdict(@Nullable LocalStream local) {
        SourceState state = tail.getState();
        long sequence = state.progress().sequence() + 1;
        OpenTransaction transaction = group.findOpenTransaction();
        long nowMicros = environment.clock().getMicros();
        if (getEpoch().batchCount() != lastBatchCount) {
            lastBatchCount = getEpoch().batchCount();
            lastBatchMicros = nowMicros;
        }
        if (!state.insideTransaction() || abandonedSequence != sequence) {
            abandonedSequence = 0;
        }
        // The verdict is about the committed entries, which an uncommitted one may have abandoned already.
        if (mustAbandon()
                || !state.insideTransaction()
                || transaction == null
                || transaction.getId() != sequence
                || group.getCommitIndex() < abandonIndex) {
            return null;
        }
        TransactionVerdict verdict = group.findVerdict();
        if (verdict == TransactionVerdict.CONTINUE
                && nowMicros - lastBatchMicros > STALL_TIMEOUT_MICROS
                && transaction.pinsMostlyEarlierEntries()
                && group.isLogFull()) {
            verdict = TransactionVerdict.RETRY;
        }
        if (verdict == TransactionVerdict.CONTINUE) {
            return null;
        }
        LOGGER.warn(
                "Abandoning sequence={} of sourceId={} after byteCount={}, because it blocks a full log: verdict={}",
                sequence,
                group.getGroupId(),
                transaction.countBytes(),
                verdict);
        abandonedSequence = sequence;
        LivemirrorException error =
                verdict == TransactionVerdict.RETRY ? null : IngestErrors.createOversized(verdict, transaction);
        RemoteStream sender = streams.get(getEpoch().open().senderId());
        if (local != null && local.isOpened()) {
            if (error == null) {
                local.redirect(group.getLeaderId());
            } else {
                local.reject(error);
            }
        } else if (sender != null && error != null) {
            sender.reject(error);
        }
        return error;
    }

    private boolean mustAbandon() {
        return abandonedSequence != 0;
    }

    /** Answers the requests that need no new epoch, and returns the sender that should get the next one, or null. */
    private @Nullable RemoteStream answerRequests() {
        SourceEntry.Open current = getEpoch().open();
        RemoteStream candidate = null;
        long candidateGeneration = 0;
        for (RemoteStream stream : streams.values()) {
            StreamMessage.OpenRequest request = stream.request;
            if (request == null) {
                continue;
            }
            boolean isCurrentSender = stream.senderId == current.senderId();
            if (!isCurrentSender && request.generation() <= current.generation()) {
                stream.request = null;
                if (request.hasOpened()) {
                    stream.reject(IngestErrors.createSuperseded());
                } else {
                    stream.sendMessage(new StreamMessage.Offer(current.generation() + 1));
                }
            } else if (isCurrentSender
                    && (request.attemptNumber() < current.attemptNumber()
                            || request.generation() < current.generation())) {
                stream.request = null;
            } else if (isCurrentSender && request.attemptNumber() == current.attemptNumber() && group.isDelegated()) {
                if (opened != null && group.getCommitIndex() >= openIndex) {
                    stream.request = null;
                    stream.selectEpoch(opened.epochId());
                    stream.sendMessage(opened);
                    hasSentOpened = true;
                }
            } else if (request.generation() > candidateGeneration) {
                candidate = stream;
                candidateGeneration = request.generation();
            }
        }
        return candidate;
    }

    /** Asks the sender for what the leader needs in the log, and seals the epoch if that does not arrive. */
    private void superviseSender(@Nullable RemoteStream candidate, boolean hasLocalCandidate) {
        long nowMicros = environment.clock().getMicros();
        lastOpenMicros = nowMicros;
        Epoch epoch = getEpoch();
        RemoteStream sender = streams.get(epoch.open().senderId());
        boolean needsClose = candidate != null
                || hasLocalCandidate
                || control.blocksTransactions()
                || group.hasPendingMembershipChange()
                || !tail.hasDigest();
        if (needsClose && !hasSentOpened) {
            // Nobody knows the epoch's id, so no member can have an item of it.
            tail.appendEntry(new SourceEntry.Close(), LogEntry.NO_BYTES);
            return;
        }
        if (sender == null
                || mustAbandon()
                || (!sender.isConnected() && (needsClose || nowMicros - sender.contactMicros > RESUME_TIMEOUT_MICROS))
                || (needsClose && sender.isRefusedAfter(epoch))) {
            group.sealTerm();
            return;
        }
        control.sendEntries(sender, sender.hasPoll());
        if (needsClose && (!hasRequestedClose || sender.hasPoll())) {
            sender.sendMessage(new StreamMessage.Ended(epoch.open().epochId(), group.getTerm(), true));
        }
        hasRequestedClose = needsClose;
        if (!needsClose && !control.hasRequests()) {
            waitStartMicros = 0;
        } else if (waitStartMicros == 0) {
            waitStartMicros = nowMicros;
            progressMicros = nowMicros;
        } else if (epoch.itemCount() != progressItemCount && nowMicros - waitStartMicros < MAX_WAIT_MICROS) {
            progressMicros = nowMicros;
        } else if (nowMicros - progressMicros > STALL_TIMEOUT_MICROS
                || (nowMicros - progressMicros > FULL_LOG_TIMEOUT_MICROS
                        && control.hasCheckpointRequest()
                        && group.isLogFull())
                || nowMicros - Math.max(progressMicros, sender.contactMicros) > SILENCE_TIMEOUT_MICROS) {
            LOGGER.info(
                    "Sealing the epoch of sourceId={}: no item was appended for {} ms",
                    group.getGroupId(),
                    (nowMicros - progressMicros) / 1_000);
            group.sealTerm();
        }
        progressItemCount = epoch.itemCount();
    }

    private void closeEpoch() {
        if (!getEpoch().closed()) {
            tail.appendEntry(new SourceEntry.Close(), LogEntry.NO_BYTES);
        }
        if (mustAbandon()
                || getEpoch().open().senderId() == 0
                || environment.clock().getMicros() - lastOpenMicros > RESUME_TIMEOUT_MICROS) {
            abandonTransaction();
        }
    }

    private void abandonTransaction() {
        if (tail.getState().insideTransaction()) {
            abandonIndex = tail.appendEntry(new SourceEntry.Abandon(), LogEntry.NO_BYTES);
            abandonedSequence = 0;
        }
    }

    private void openEpoch(RemoteStream stream) {
        StreamMessage.OpenRequest request = Objects.requireNonNull(stream.request);
        SourceEntry.Open open = appendOpen(stream.senderId, request);
        openIndex = group.getLog().getLastIndex();
        waitStartMicros = 0;
        hasRequestedClose = false;
        hasSentOpened = false;
        SourceProgress progress = tail.getState().progress();
        List<Integer> memberIds = group.getLog().getVoterIds().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId != group.getLeaderId()))
                .toList();
        opened = new StreamMessage.Opened(
                open.attemptNumber(),
                open.epochId(),
                open.term(),
                open.streamId(),
                getEpoch().batchCount(),
                progress.sequence(),
                progress.watermarkMicros(),
                environment.clock().getClusterWallMicros(),
                RemoteStream.computeWindowBytes(group),
                memberIds,
                request.senderKind() == SenderKind.CHANGE_LOG
                        ? tail.getState().loadedSequences()
                        : LoadedSequences.NONE);
    }

    private SourceEntry.Open appendOpen(long senderId, StreamMessage.OpenRequest request) {
        boolean resumes = request.streamId() != 0
                && request.streamId() == getEpoch().open().streamId()
                && request.savedBatchCount() <= getEpoch().batchCount();
        if (!resumes) {
            abandonTransaction();
        }
        long epochId = environment.random().nextLong() | 1;
        SourceEntry.Open open = new SourceEntry.Open(
                epochId,
                group.getTerm(),
                senderId,
                request.generation(),
                request.attemptNumber(),
                resumes ? request.streamId() : epochId,
                environment.random().nextLong(),
                request.senderKind() == SenderKind.FILE_LOAD);
        tail.appendOpen(open, senderId != 0);
        return open;
    }

    private Epoch getEpoch() {
        return tail.getState().epoch();
    }
}
