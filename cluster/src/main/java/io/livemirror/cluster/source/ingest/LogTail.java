package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.watermark.LagTracer;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Follows the end of a member's log, which may be uncommitted, and appends to it. For the log thread. */
public final class LogTail {
    private static final int MAX_DECODED_COUNT = 8;
    private static final int MAX_DECODED_BYTES = 2 << 20;

    private final Queue<DecodedBody> decodedBodies = new ArrayDeque<>();
    private final LagTracer lagTracer = new LagTracer();
    private final RaftGroup group;
    private final GroupLog log;
    private final int nodeId;
    private final LongSupplier horizonMicros;
    private LongConsumer controlListener = _ -> {};
    private @Nullable SourceClock sourceClock;
    private SourceState state = SourceState.INITIAL;
    private long index = -1;
    private long lastIrregularIndex;
    private long entryTerm;
    private long digest;

    private record DecodedBody(long index, ChangeBatch batch, int byteCount) {}

    public LogTail(RaftGroup group, int nodeId, LongSupplier horizonMicros) {
        this.group = group;
        this.nodeId = nodeId;
        this.horizonMicros = horizonMicros;
        log = group.getLog();
    }

    /** Returns the body of the entry at {@code entryIndex} as validation decoded it, or null if that was not kept. */
    public @Nullable ChangeBatch takeDecoded(long entryIndex) {
        while (!decodedBodies.isEmpty() && decodedBodies.element().index() <= entryIndex) {
            DecodedBody next = decodedBodies.remove();
            if (next.index() == entryIndex) {
                return next.batch();
            }
        }
        return null;
    }

    public LagTracer getLagTracer() {
        return lagTracer;
    }

    public SourceState getState() {
        return state;
    }

    /** Returns an index after which the log has only batches of complete transactions, and heartbeats. */
    public long getLastIrregularIndex() {
        return lastIrregularIndex;
    }

    /** Sets the receiver of the index of each later control entry. */
    void setControlListener(LongConsumer listener) {
        controlListener = listener;
    }

    /** Reads the entries that other members have sent. */
    void followLog(SourceState committedState) {
        if (!log.contains(index, entryTerm, digest)) {
            state = committedState;
            index = group.getCommitIndex();
            lastIrregularIndex = index;
            sourceClock = null;
            decodedBodies.clear();
        }
        while (index < log.getLastIndex()) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, ++index);
            if (entry != null) {
                sourceClock = entry instanceof SourceEntry.Changes ? null : sourceClock;
                applyEntry(entry);
            } else {
                lastIrregularIndex = index;
            }
        }
        publishEnd();
    }

    /** Appends an entry as the leader, or the sender's next item as any member, and returns its index. */
    long appendEntry(SourceEntry entry, byte[] body) {
        return appendEncoded(entry, SourceEntryCodec.encode(entry), body);
    }

    /** Appends {@code open} as the leader. If it {@code startsDigests}, the members compare the entries after it. */
    void appendOpen(SourceEntry.Open open, boolean startsDigests) {
        appendEncoded(open, SourceEntryCodec.encodeOpen(open, startsDigests), LogEntry.NO_BYTES);
    }

    boolean hasDigest() {
        return digest != 0;
    }

    private long appendEncoded(SourceEntry entry, byte[] header, byte[] body) {
        index = group.append(header, body);
        applyEntry(entry);
        publishEnd();
        return index;
    }

    void keepDecoded(long entryIndex, @Nullable ChangeBatch batch, byte[] encoded) {
        if (batch == null || decodedBodies.size() == MAX_DECODED_COUNT) {
            return;
        }
        int keptBytes = 0;
        for (DecodedBody body : decodedBodies) {
            keptBytes += body.byteCount();
        }
        if (keptBytes < MAX_DECODED_BYTES) {
            decodedBodies.add(new DecodedBody(entryIndex, batch, ChangeBatchCodec.readDecodedBytes(encoded)));
        }
    }

    SourceClock getSourceClock() {
        if (sourceClock == null) {
            sourceClock = new SourceClock(nodeId, state.progress(), horizonMicros);
        }
        return sourceClock;
    }

    private void applyEntry(SourceEntry entry) {
        if (state.insideTransaction() || !(entry instanceof SourceEntry.Changes changes) || changes.incomplete()) {
            lastIrregularIndex = index;
        }
        state = state.apply(entry);
        if (entry.isControl()) {
            controlListener.accept(index);
        }
    }

    private void publishEnd() {
        entryTerm = log.getEntryTerm(index);
        digest = log.getDigest(index);
        group.setDelegated(
                state.epoch().isOpenIn(group.getTerm()) && state.epoch().open().senderId() != 0);
    }
}
