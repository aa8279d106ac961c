package io.livemirror.workload.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a benchmark runs. */
final class DurationOptions {
    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "5m",
            description = "The measured time, after the warm-up.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "30s",
            description = "The time under load before the measurement.")
    Duration warmUp = Duration.ZERO;
}
