package io.livemirror.cluster.source;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.sources}.
 *
 * @param leaderNodeId is 0 while no leader is known
 * @param watermarkMicros the applied watermark; {@link SourceWatermark#NO_WATERMARK} before the first one, and then
 *     both lags are 0
 * @param savedLagMicros the part of {@code lagMicros} that remains once everything that is saved has been replayed
 * @param changeCount the number of changes that have been replayed since the source was created
 * @param hasSender whether a stream is open on the leader
 * @param error the latest rejection, replay failure or obstacle to saving that has not been resolved
 * @param lagMicrosByStage the parts of {@code lagMicros}, or none if they are unknown
 */
public record SourceStatus(
        int sourceId,
        int leaderNodeId,
        long savedSequence,
        long watermarkMicros,
        long lagMicros,
        long savedLagMicros,
        long changeCount,
        long anomalyCount,
        boolean hasSender,
        boolean finished,
        @Nullable String error,
        Map<LagStage, Long> lagMicrosByStage) {
    /** The {@code error} of a source whose members have elected no leader for several seconds. */
    public static final String NO_LEADER_ERROR =
            "cannot save: the source has no leader, because too few of its nodes are up and reach each other";
}
