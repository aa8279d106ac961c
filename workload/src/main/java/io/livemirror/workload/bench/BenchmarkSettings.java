package io.livemirror.workload.bench;

import io.livemirror.workload.driver.QueryMix;
import io.livemirror.workload.generator.InjectedDefect;
import io.livemirror.workload.model.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one benchmark run does.
 *
 * @param duration the measured time, which follows {@code warmUp}
 * @param memoryLimitBytes the most memory that a node may use
 * @param sourceIndexes the sources that this process generates; {@code livemirror generate} must send the others
 * @param startMicros the start time that all generators were given, or 0 to start after the preload
 * @param historyFile where to write the history, or null
 */
public record BenchmarkSettings(
        Scenario scenario,
        int scenarioClientCount,
        Workload workload,
        QueryMix queryMix,
        Duration warmUp,
        Duration duration,
        Duration tick,
        long memoryLimitBytes,
        @Nullable InjectedDefect defect,
        List<Integer> sourceIndexes,
        long startMicros,
        @Nullable Path historyFile,
        boolean createsIndexes,
        boolean evictsPageCache) {}
