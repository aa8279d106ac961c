package io.livemirror.cluster.source;

import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.sources}.
 *
 * @param leaderNodeId is 0 while no leader is known
 * @param watermarkMicros is {@link SourceWatermark#NO_WATERMARK} before the first one, and then {@code lagMicros} is 0
 * @param error the latest rejection or replay failure that has not been resolved
 */
public record SourceStatus(
        int sourceId,
        int leaderNodeId,
        long savedSequence,
        long watermarkMicros,
        long lagMicros,
        long anomalyCount,
        boolean finished,
        @Nullable String error) {}
