package io.livemirror.cluster.source.host;

import io.livemirror.log.raft.LogOptions;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of a {@link SourceHost}.
 *
 * @param logDirectory holds the write-ahead log
 * @param checkpointInterval how often a source with changes writes a checkpoint, which bounds the replay after a restart
 * @param horizonGrace how long after the cluster watermark has passed a timestamp it can still be pinned
 */
public record SourceHostOptions(
        Path logDirectory, LogOptions log, int replayThreadCount, Duration checkpointInterval, Duration horizonGrace) {
    public static final int DEFAULT_CHECKPOINT_INTERVAL_SECONDS = 10;

    public static SourceHostOptions createDefault(Path logDirectory, long logBudgetBytes) {
        return new SourceHostOptions(
                logDirectory,
                LogOptions.createDefault().withBudgetBytes(logBudgetBytes),
                Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 2, 16),
                Duration.ofSeconds(DEFAULT_CHECKPOINT_INTERVAL_SECONDS),
                Duration.ofMillis(500));
    }

    public SourceHostOptions withDiskNeverRollsBack(boolean neverRollsBack) {
        return new SourceHostOptions(
                logDirectory,
                log.withDiskNeverRollsBack(neverRollsBack),
                replayThreadCount,
                checkpointInterval,
                horizonGrace);
    }

    public SourceHostOptions withCheckpointInterval(Duration interval) {
        return new SourceHostOptions(logDirectory, log, replayThreadCount, interval, horizonGrace);
    }
}
