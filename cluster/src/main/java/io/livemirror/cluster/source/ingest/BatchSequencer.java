package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchHeader;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of the change log to the batches of one stream: deduplication, gaps, resets, future timestamps,
 * raised timestamps and heartbeats. It works against the tail of the leader's log, not the saved position, because
 * the entries in between will be saved unless this leader is replaced, which ends the stream.
 */
final class BatchSequencer {
    private static final long MAX_FUTURE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private final SteadyClock clock;
    private int loggedFragmentCount;
    private long fragmentTimestamp;
    private long fragmentChangeCount;

    /** The entries to log for one batch, and the error that ends the stream after them. */
    record Result(
            List<SourceEntry.Changes> entries, @Nullable LivemirrorException error) {}

    BatchSequencer(SteadyClock clock) {
        this.clock = clock;
    }

    /** Returns whether this stream has logged a part of a transaction and not its commit. */
    boolean isInsideTransaction() {
        return loggedFragmentCount > 0;
    }

    Result sequenceBatch(SourceState tail, SourceClock sourceClock, IncomingBatch incoming, ValidBatch valid) {
        BatchHeader batch = valid.header();
        SourceProgress progress = tail.progress();
        long[] timestamps = batch.commitTimestamps();
        int startIndex = Math.clamp(progress.sequence() + 1 - batch.firstSequence(), 0, timestamps.length);
        LivemirrorException error = checkContinuity(tail, batch, startIndex);
        if (error != null || tail.finished()) {
            return new Result(List.of(), error);
        }
        long latestMicros = clock.getWallMicros() + MAX_FUTURE_MICROS;
        int endIndex = startIndex;
        while (endIndex < timestamps.length && timestamps[endIndex] <= latestMicros) {
            endIndex++;
        }
        if (endIndex < timestamps.length) {
            String subject = "commit_timestamp of sequence " + (batch.firstSequence() + endIndex);
            error = createFutureError(subject, timestamps[endIndex]);
        } else if (batch.heartbeatTimestamp() > latestMicros) {
            error = createFutureError("heartbeat timestamp", batch.heartbeatTimestamp());
        }
        if (error != null && !incoming.position.equals(SenderPosition.NONE)) {
            // The position follows the whole batch, so it would be wrong for a part.
            return new Result(List.of(), error);
        }
        boolean hasFragment = error == null && batch.endsInsideTransaction() && startIndex < endIndex;
        int completeEndIndex = hasFragment ? endIndex - 1 : endIndex;
        List<SourceEntry.Changes> entries = new ArrayList<>(2);

        long floor = progress.computeTimestampFloor();
        long sequence = progress.sequence() + completeEndIndex - startIndex;
        long commitMicros = progress.commitMicros();
        long watermarkMicros = progress.watermarkMicros();
        long changeCount = 0;
        for (int index = startIndex; index < completeEndIndex; index++) {
            changeCount += valid.changeCounts()[index] + (isInsideTransaction() ? fragmentChangeCount : 0);
            commitMicros = Math.max(Math.max(floor, commitMicros), timestamps[index]);
            // The next transaction may have the same timestamp.
            watermarkMicros = commitMicros - 1;
            loggedFragmentCount = 0;
        }
        boolean isCurrentHeartbeat = false;
        if (batch.hasHeartbeat() && error == null && !isInsideTransaction()) {
            isCurrentHeartbeat = batch.getLastSequence() == sequence;
            watermarkMicros = Math.max(watermarkMicros, batch.heartbeatTimestamp());
            watermarkMicros = isCurrentHeartbeat ? Math.max(watermarkMicros, commitMicros) : watermarkMicros;
        }
        // A heartbeat that advances nothing is still logged, because it proves that the source is in contact.
        if (startIndex < completeEndIndex || isCurrentHeartbeat || watermarkMicros > progress.watermarkMicros()) {
            long receivedMicros = Math.max(
                    startIndex < completeEndIndex ? commitMicros : Long.MIN_VALUE,
                    error == null ? batch.heartbeatTimestamp() : Long.MIN_VALUE);
            progress = new SourceProgress(
                    sequence,
                    commitMicros,
                    watermarkMicros,
                    progress.changeCount() + changeCount,
                    sourceClock.recordContact(receivedMicros, incoming.receiptMicros),
                    incoming.position);
            entries.add(new SourceEntry.Changes(startIndex, completeEndIndex, false, floor, progress));
        }
        // A fragment gets its own entry, so that replay and checkpoints can stop before it.
        if (hasFragment) {
            fragmentChangeCount =
                    valid.changeCounts()[completeEndIndex] + (isInsideTransaction() ? fragmentChangeCount : 0);
            loggedFragmentCount++;
            fragmentTimestamp = timestamps[completeEndIndex];
            entries.add(new SourceEntry.Changes(
                    completeEndIndex, endIndex, true, progress.computeTimestampFloor(), progress));
        }
        return new Result(entries, error);
    }

    private @Nullable LivemirrorException checkContinuity(SourceState tail, BatchHeader batch, int startIndex) {
        SourceProgress progress = tail.progress();
        long[] timestamps = batch.commitTimestamps();
        if (batch.firstSequence() > progress.sequence() + 1) {
            String subject = timestamps.length == 0
                    ? "a heartbeat that follows sequence " + batch.getLastSequence()
                    : "sequence " + batch.firstSequence();
            return createError(
                    SqlState.DATA_EXCEPTION,
                    "sequence gap: received %s, expected sequence %d".formatted(subject, progress.sequence() + 1));
        }
        long latestMicros = Math.max(progress.commitMicros(), progress.watermarkMicros());
        for (int index = 0; index < startIndex; index++) {
            if (timestamps[index] > latestMicros) {
                return createError(
                        SqlState.DATA_EXCEPTION,
                        ("the source was reset: sequence %d is already saved, but its commit_timestamp %s is later than"
                                        + " any received (%s)")
                                .formatted(
                                        batch.firstSequence() + index,
                                        formatTimestamp(timestamps[index]),
                                        formatTimestamp(latestMicros)));
            }
        }
        if (startIndex == timestamps.length) {
            return null;
        }
        if (tail.finished()) {
            return createError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the source is finished and does not accept sequence " + (progress.sequence() + 1));
        }
        int fragmentIndex = startIndex == 0 ? batch.fragmentIndex() : 0;
        if (fragmentIndex != loggedFragmentCount
                || (isInsideTransaction() && timestamps[startIndex] != fragmentTimestamp)) {
            return createError(
                    SqlState.PROTOCOL_VIOLATION,
                    "fragment %d of sequence %d does not continue the %d fragments that this connection has sent"
                            .formatted(fragmentIndex, progress.sequence() + 1, loggedFragmentCount));
        }
        return null;
    }

    private LivemirrorException createFutureError(String subject, long timestampMicros) {
        return createError(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "%s is %s, more than 5 s ahead of the cluster's clock (%s)"
                        .formatted(subject, formatTimestamp(timestampMicros), formatTimestamp(clock.getWallMicros())));
    }

    private static LivemirrorException createError(SqlState state, String message) {
        return new LivemirrorException(state, message);
    }

    private static String formatTimestamp(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
