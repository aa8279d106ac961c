package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects the senders of one source to this node's member of its log. For the log thread. */
public final class IngestCoordinator {
    /** A sender repeats its request every 100 ms. Every member keeps it, so that the winner of an election can open at once. */
    private static final long REQUEST_TIMEOUT_MICROS = 500_000;

    private static final long SILENCE_TIMEOUT_MICROS = 10_000_000;

    private static final int MAX_STREAM_COUNT = 8;

    private final RaftGroup group;
    private final LogTail tail;
    private final IngestEnvironment environment;
    private final BatchAppender appender;
    private final MemoryAdmission admission;
    private final Map<Long, RemoteStream> streams = new LinkedHashMap<>();
    private final ItemMemory itemMemory;
    private @Nullable EpochController controller;
    private @Nullable LocalStream local;

    /** The sender of the open epoch, while only its batches need attention. */
    private @Nullable RemoteStream steadyStream;

    private @Nullable String error;
    private long errorSequence;
    /** Whether {@code error} is the group's decision, and so outlasts this member's leadership. */
    private boolean isErrorFinal;

    public IngestCoordinator(RaftGroup group, LogTail tail, IngestEnvironment environment) {
        this.group = group;
        this.tail = tail;
        this.environment = environment;
        itemMemory = new ItemMemory(environment.itemWindow().createShare(group::markChanged), streams.values());
        admission = new MemoryAdmission(group, tail, environment);
        appender = new BatchAppender(group, tail, environment, admission);
    }

    public MemoryAdmission getAdmission() {
        return admission;
    }

    public void attachLocalStream(LocalStream stream) {
        if (local != null) {
            local.reject(IngestErrors.createSuperseded());
        }
        local = stream;
        stream.setInputListener(group::markChanged);
        group.markChanged();
    }

    public void receiveMessage(IncomingMessage incoming) {
        RemoteStream stream = steadyStream;
        if (stream != null && stream.continuesEpoch(incoming)) {
            stream.contactMicros = environment.clock().getMicros();
            group.recordWriterMessage();
            stream.receiveMessage(incoming, RemoteStream.computeWindowBytes(group));
            group.markProgressed();
        } else {
            receiveIrregularMessage(incoming);
        }
    }

    private void receiveIrregularMessage(IncomingMessage incoming) {
        steadyStream = null;
        if (streams.size() >= MAX_STREAM_COUNT && !streams.containsKey(incoming.envelope.senderId())) {
            streams.remove(
                    Collections.min(streams.values(), Comparator.comparingLong(other -> other.contactMicros)).senderId);
        }
        RemoteStream stream =
                streams.computeIfAbsent(incoming.envelope.senderId(), _ -> new RemoteStream(incoming, itemMemory));
        stream.contactMicros = environment.clock().getMicros();
        if (mayWrite(incoming.envelope)) {
            group.recordWriterMessage();
        }
        stream.receiveMessage(incoming, RemoteStream.computeWindowBytes(group));
        if (incoming.envelope.message() instanceof StreamMessage.OpenRequest && !group.isLeader()) {
            stream.sendMessage(new StreamMessage.Redirect(group.listPeerIds()));
        }
        group.markChanged();
    }

    /** Takes in what Raft has changed. Returns the writer of control entries, or null unless this member leads. */
    public @Nullable ControlWriter followLog(SourceState committedState) {
        if (controller != null && controller.control.tenure != group.getTenure()) {
            controller = null;
            tail.setControlListener(_ -> {});
        }
        tail.followLog(committedState);
        if (controller == null && group.isLeader()) {
            controller = new EpochController(group, tail, environment, streams);
            tail.setControlListener(controller.control::completeRequest);
        }
        return controller == null ? null : controller.control;
    }

    /** Logs what it can, and acknowledges the entries up to {@code savedIndex}, after which the log has {@code savedState}. */
    public void advanceStreams(long savedIndex, SourceState savedState) {
        steadyStream = null;
        expireStreams();
        itemMemory.setDeferred(group.isDeferred());
        appendItems();
        if (controller != null && group.isLeader()) {
            LivemirrorException oversized = controller.applyVerdict(local);
            recordError(oversized);
            isErrorFinal |= oversized != null;
            controller.advanceEpoch(local);
        }
        // A connector relies on its catalog changes preceding its later batches.
        boolean hasPendingDefinitions = controller != null && controller.control.hasPendingDefinitions();
        if (local != null && local.isOpened() && group.canAppend() && !hasPendingDefinitions) {
            local.appendBatches(group, tail, appender);
        }
        if (local != null) {
            recordError(local.acknowledgeThrough(savedIndex));
        }
        for (RemoteStream stream : streams.values()) {
            stream.reportState(
                    group,
                    tail.getState().epoch(),
                    savedState,
                    environment.clock().getMicros());
        }
        itemMemory.settleShare(
                RemoteStream.computeWindowBytes(group), environment.clock().getMicros());
        error = tail.getState().progress().sequence() > errorSequence ? null : error;
        steadyStream = findSteadyStream();
    }

    /** Returns whether, as of the last {@link #advanceStreams}, only the batches of one sender need attention. */
    public boolean isSteady() {
        return steadyStream != null;
    }

    /** The part of {@link #advanceStreams} that logs a steady sender's items. Returns false if one of them must wait. */
    public boolean tryAppendItems() {
        RemoteStream stream = Objects.requireNonNull(steadyStream);
        while (stream.getQueuedBytes() > 0 && group.isDelegated()) {
            RemoteStream.QueuedItem next = stream.findNextItem(tail.getState().epoch());
            if (next == null || !tryAppendItem(stream, next.item(), next.batch())) {
                return false;
            }
            stream.removeItem(next.item().number());
        }
        return itemMemory.holdsNothing();
    }

    /** The part of {@link #advanceStreams} that answers a steady sender. */
    public void acknowledgeItems(SourceState savedState, long nowMicros) {
        Objects.requireNonNull(steadyStream).reportState(group, tail.getState().epoch(), savedState, nowMicros);
    }

    private @Nullable RemoteStream findSteadyStream() {
        RemoteStream stream = streams.size() == 1 && local == null && error == null ? findCurrentStream() : null;
        return stream != null
                        && stream.request == null
                        && stream.getQueuedBytes() == 0
                        && stream.expectsNextItem()
                        && itemMemory.holdsNothing()
                        && admission.hasAmpleMemory()
                        && (controller == null || controller.isIdle())
                ? stream
                : null;
    }

    /** Returns the latest refusal, unless a transaction has been accepted since. */
    public @Nullable String getError() {
        return controller != null || isErrorFinal ? error : null;
    }

    /** Returns whether a quarter of a sender's window waits here, for the log or with {@code replayBacklogBytes} for replay. */
    public boolean hasBacklog(long replayBacklogBytes) {
        RemoteStream stream = findCurrentStream();
        long queuedBytes = stream != null ? stream.getQueuedBytes() : local != null ? local.getQueuedBytes() : 0;
        long unsavedBytes =
                group.getLog().countBytes(group.getCommitIndex(), group.getLog().getLastIndex());
        return queuedBytes + unsavedBytes + replayBacklogBytes >= RemoteStream.computeWindowBytes(group) / 4;
    }

    public boolean hasSender() {
        RemoteStream stream = findCurrentStream();
        return group.isLeader() && (stream != null ? stream.isConnected() : local != null && local.isOpened());
    }

    /** Ends all senders with an error. */
    public void rejectStreams(LivemirrorException cause) {
        steadyStream = null;
        appender.cancelValidation();
        itemMemory.releaseShare();
        streams.values().forEach(stream -> stream.reject(cause));
        if (local != null) {
            local.reject(cause);
        }
    }

    /** Returns whether the message is of the latest sender, or of one that may supersede it. */
    private boolean mayWrite(Envelope envelope) {
        SourceEntry.Open current = tail.getState().epoch().open();
        return envelope.senderId() == current.senderId()
                || (envelope.message() instanceof StreamMessage.OpenRequest request
                        && (!request.hasOpened() || request.generation() > current.generation()));
    }

    private @Nullable RemoteStream findCurrentStream() {
        long senderId = tail.getState().epoch().open().senderId();
        if (!group.isDelegated()) {
            return null;
        }
        return steadyStream != null && steadyStream.senderId == senderId ? steadyStream : streams.get(senderId);
    }

    private void expireStreams() {
        long nowMicros = environment.clock().getMicros();
        for (Iterator<RemoteStream> iterator = streams.values().iterator(); iterator.hasNext(); ) {
            RemoteStream stream = iterator.next();
            if (nowMicros - stream.contactMicros > SILENCE_TIMEOUT_MICROS) {
                iterator.remove();
            } else if (nowMicros - stream.contactMicros > REQUEST_TIMEOUT_MICROS) {
                stream.request = null;
            }
        }
        if (local != null) {
            local.redirectIfObsolete(group);
            local = local.isEnded() ? null : local;
        }
    }

    private void appendItems() {
        for (RemoteStream stream = findCurrentStream(); stream != null; stream = findCurrentStream()) {
            RemoteStream.QueuedItem next = stream.findNextItem(tail.getState().epoch());
            if (next == null) {
                if (!stream.expectsNextItem()) {
                    group.requestRelays();
                    stream.requestAwaitedItem(group, tail.getState().epoch());
                }
                break;
            }
            if (!tryAppendItem(stream, next.item(), next.batch())) {
                return;
            }
        }
        if (local == null || !local.isOpened()) {
            appender.cancelValidation();
        }
    }

    private boolean tryAppendItem(RemoteStream stream, StreamMessage.Item item, @Nullable IncomingBatch batch) {
        if (batch != null) {
            boolean isAppended = appender.tryAppend(batch);
            if (isAppended || appender.isValidating()) {
                itemMemory.recordProgress(environment.clock().getMicros());
            }
            if (!isAppended && appender.hasRefused(batch)) {
                stream.refuseItem(item, Objects.requireNonNull(batch.error), batch.isErrorTemporary);
                group.requestRelays();
                recordError(batch.isErrorTemporary ? null : batch.error);
            }
            return isAppended;
        }
        ControlToken token = item.kind() == StreamMessage.Item.CLOSE
                ? new ControlToken(new SourceEntry.Close(), LogEntry.NO_BYTES)
                : ControlToken.decode(item.bytes(), tail.getState().epoch());
        if (token == null) {
            stream.refuseItem(
                    item,
                    new LivemirrorException(
                            SqlState.PROTOCOL_VIOLATION,
                            "item %d is not the leader's next control entry".formatted(item.number())),
                    false);
            return false;
        }
        tail.appendEntry(token.entry(), token.body());
        return true;
    }

    private void recordError(@Nullable LivemirrorException refusal) {
        if (refusal != null) {
            error = refusal.getMessage();
            isErrorFinal = false;
            errorSequence = tail.getState().progress().sequence();
        }
    }
}
