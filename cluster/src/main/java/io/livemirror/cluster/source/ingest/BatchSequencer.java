package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.Fragments;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchHeader;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of the change log to a batch: deduplication, gaps, resets, raised timestamps and heartbeats. The entries
 * are a function of the batch and the log before it, so all members compute the same ones. Only the contact, which says
 * when a member received the batch, differs between them.
 */
final class BatchSequencer {
    private BatchSequencer() {}

    /** Returns why {@code batch} cannot follow {@code tail}, or null. */
    static @Nullable LivemirrorException findError(SourceState tail, BatchHeader batch, long wallMicros) {
        int startIndex = countRedelivered(tail, batch);
        LivemirrorException error = checkContinuity(tail, batch, startIndex);
        if (error != null || tail.finished()) {
            return error;
        }
        long latestMicros = wallMicros + BatchHeader.MAX_FUTURE_MICROS;
        for (int index = startIndex; index < batch.getTransactionCount(); index++) {
            if (batch.commitTimestamps()[index] > latestMicros) {
                String subject = "commit_timestamp of sequence " + (batch.firstSequence() + index);
                return createFutureError(subject, batch.commitTimestamps()[index], wallMicros);
            }
        }
        return batch.heartbeatTimestamp() > latestMicros
                ? createFutureError("heartbeat timestamp", batch.heartbeatTimestamp(), wallMicros)
                : null;
    }

    /** Returns the entries of a batch without an error. A log that has only the first of two gets the second. */
    static List<SourceEntry.Changes> sequenceBatch(
            SourceState tail, SourceClock sourceClock, IncomingBatch incoming, ValidBatch valid) {
        if (tail.finished()) {
            return List.of();
        }
        BatchHeader batch = valid.header();
        SourceProgress progress = tail.progress();
        Fragments fragments = tail.epoch().fragments();
        long[] timestamps = batch.commitTimestamps();
        int startIndex = countRedelivered(tail, batch);
        boolean hasFragment = batch.endsInsideTransaction() && startIndex < timestamps.length;
        int completeEndIndex = hasFragment ? timestamps.length - 1 : timestamps.length;

        List<SourceEntry.Changes> entries = new ArrayList<>(2);
        long floor = progress.computeTimestampFloor();
        long sequence = progress.sequence() + completeEndIndex - startIndex;
        long commitMicros = progress.commitMicros();
        long watermarkMicros = progress.watermarkMicros();
        long changeCount = 0;
        for (int index = startIndex; index < completeEndIndex; index++) {
            changeCount += valid.changeCounts()[index] + fragments.changeCount();
            commitMicros = Math.max(Math.max(floor, commitMicros), timestamps[index]);
            // The next transaction may have the same timestamp.
            watermarkMicros = commitMicros - 1;
            fragments = Fragments.NONE;
        }
        boolean isCurrentHeartbeat = false;
        if (batch.hasHeartbeat() && fragments.count() == 0) {
            isCurrentHeartbeat = batch.getLastSequence() == sequence;
            watermarkMicros = Math.max(watermarkMicros, batch.heartbeatTimestamp());
            watermarkMicros = isCurrentHeartbeat ? Math.max(watermarkMicros, commitMicros) : watermarkMicros;
        }
        // A heartbeat that advances nothing is still logged, because it proves that the source is in contact.
        if (startIndex < completeEndIndex || isCurrentHeartbeat || watermarkMicros > progress.watermarkMicros()) {
            long receivedMicros =
                    Math.max(startIndex < completeEndIndex ? commitMicros : Long.MIN_VALUE, batch.heartbeatTimestamp());
            progress = new SourceProgress(
                    sequence,
                    commitMicros,
                    watermarkMicros,
                    progress.changeCount() + changeCount,
                    sourceClock.recordContact(receivedMicros, watermarkMicros, incoming.receiptMicros),
                    incoming.position);
            entries.add(new SourceEntry.Changes(
                    startIndex, completeEndIndex, Fragments.NONE, !hasFragment, floor, progress));
        }
        // A fragment gets its own entry, so that replay and checkpoints can stop before it.
        if (hasFragment) {
            fragments = new Fragments(
                    fragments.count() + 1,
                    timestamps[completeEndIndex],
                    fragments.changeCount() + valid.changeCounts()[completeEndIndex]);
            entries.add(new SourceEntry.Changes(
                    completeEndIndex, timestamps.length, fragments, true, progress.computeTimestampFloor(), progress));
        }
        return entries;
    }

    private static int countRedelivered(SourceState tail, BatchHeader batch) {
        return Math.clamp(tail.progress().sequence() + 1 - batch.firstSequence(), 0, batch.getTransactionCount());
    }

    private static @Nullable LivemirrorException checkContinuity(SourceState tail, BatchHeader batch, int startIndex) {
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
        // A load resends its own transactions after a failover.
        LivemirrorException conflict = tail.epoch().open().isFileLoad()
                ? null
                : tail.loadedSequences().findConflict(batch.firstSequence(), batch.firstSequence() + startIndex - 1);
        if (conflict != null) {
            return conflict;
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
        Fragments fragments = tail.epoch().fragments();
        if (fragmentIndex != fragments.count()
                || (fragmentIndex > 0 && timestamps[startIndex] != fragments.commitTimestamp())) {
            return createError(
                    SqlState.PROTOCOL_VIOLATION,
                    "fragment %d of sequence %d does not continue the %d fragments that this stream has sent"
                            .formatted(fragmentIndex, progress.sequence() + 1, fragments.count()));
        }
        return null;
    }

    private static LivemirrorException createFutureError(String subject, long timestampMicros, long wallMicros) {
        return createError(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "%s is %s, more than 5 s ahead of the cluster's clock (%s)"
                        .formatted(subject, formatTimestamp(timestampMicros), formatTimestamp(wallMicros)));
    }

    private static LivemirrorException createError(SqlState state, String message) {
        return new LivemirrorException(state, message);
    }

    private static String formatTimestamp(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
