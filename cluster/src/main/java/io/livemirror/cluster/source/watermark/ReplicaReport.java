package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.entry.SourceProgress;
import org.jspecify.annotations.Nullable;

/**
 * The state of one member of a source's group.
 *
 * @param recoveryEpoch rises with each recovery by an operator, after which the source's progress may be lower
 * @param serving whether the member answers queries; only then does {@code progress} say what it has applied
 * @param isWarming whether it serves, but not yet at full speed
 * @param catalogVersion the newest that the source's log has saved
 * @param isStarved whether the member would replay faster if other sources were delayed
 * @param trace null unless the member serves
 */
public record ReplicaReport(
        int sourceId,
        int leaderNodeId,
        int recoveryEpoch,
        boolean serving,
        boolean isWarming,
        boolean finished,
        SourceProgress progress,
        long savedSequence,
        long savedWatermarkMicros,
        long catalogVersion,
        boolean hasSender,
        boolean isStarved,
        long anomalyCount,
        @Nullable String error,
        boolean isCorruptionError,
        @Nullable LagTrace trace) {

    /**
     * Returns whether subscribers need this report at once. What a serving replica has saved can wait for the report
     * that it has been applied, or for the next poll.
     */
    boolean isUrgentAfter(ReplicaReport previous) {
        return !serving
                || !previous.equals(new ReplicaReport(
                        sourceId,
                        leaderNodeId,
                        recoveryEpoch,
                        serving,
                        isWarming,
                        finished,
                        progress,
                        previous.savedSequence,
                        previous.savedWatermarkMicros,
                        catalogVersion,
                        hasSender,
                        isStarved,
                        anomalyCount,
                        error,
                        isCorruptionError,
                        previous.trace));
    }

    public ReplicaReport withProgress(
            SourceProgress applied, SourceProgress saved, long newAnomalyCount, @Nullable LagTrace newTrace) {
        return new ReplicaReport(
                sourceId,
                leaderNodeId,
                recoveryEpoch,
                serving,
                isWarming,
                finished,
                applied,
                saved.sequence(),
                saved.watermarkMicros(),
                catalogVersion,
                hasSender,
                isStarved,
                newAnomalyCount,
                error,
                isCorruptionError,
                newTrace);
    }

    /** Returns the highest timestamp that can be pinned. */
    long getPinnableMicros() {
        return finished ? SourceWatermark.FINISHED_WATERMARK : progress.watermarkMicros();
    }
}
