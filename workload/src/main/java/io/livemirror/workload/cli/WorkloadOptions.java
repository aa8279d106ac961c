package io.livemirror.workload.cli;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the change logs. */
final class WorkloadOptions {
    /** The longest preload for which generators that share a start time leave room. */
    private static final long SHARED_EPOCH_LEAD_MICROS = 60 * Timestamps.MICROS_PER_MINUTE;

    private static final long MAX_DEFAULT_DIVERSE_ROW_COUNT = 50_000_000;

    private final long defaultRowCount;

    @Option(names = "--workload", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    WorkloadKind kind = WorkloadKind.DEFAULT;

    @Option(names = "--rate", paramLabel = "N", description = "Changes per second, in all sources.")
    long rate;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description =
                    "The number of preloaded rows, in all sources. In bench, 200 million by default, or 50 million with --workload diverse.")
    @Nullable
    Long rowCount;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds all generated values.")
    long seed = 1;

    @Option(names = "--sources", paramLabel = "N", description = "The number of sources.")
    int sourceCount = 48;

    @Option(
            names = "--extra-parcels",
            paramLabel = "N",
            description = "Makes N of --rows parcels; the tables share the rest as usual.")
    long extraParcelCount;

    @Option(
            names = "--tick",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "4ms",
            description = "How often each source sends its changes and a heartbeat.")
    Duration tick = Duration.ZERO;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "When the changes start, in ISO 8601. Processes that share a workload need the same value.")
    @Nullable
    Instant startTime;

    @Option(
            names = "--partition",
            paramLabel = "I/N",
            description = "Generates only the I-th of N disjoint sets of sources.")
    String partition = "1/1";

    WorkloadOptions(long defaultRate, long defaultRowCount) {
        rate = defaultRate;
        this.defaultRowCount = defaultRowCount;
    }

    /** Returns the agreed start time, or 0 if the changes start after the preload. */
    long getStartMicros() {
        return startTime == null ? 0 : Timestamps.toMicros(startTime);
    }

    Workload createWorkload(ChangeMix mix) {
        checkOption(tick.toNanos() >= 100_000, "--tick must be at least 0.1ms");
        long epochMicros =
                startTime == null ? Timestamps.getCurrentMicros() : getStartMicros() - SHARED_EPOCH_LEAD_MICROS;
        long preloadedRowCount = Objects.requireNonNullElse(
                rowCount,
                kind == WorkloadKind.DIVERSE
                        ? Math.min(defaultRowCount, MAX_DEFAULT_DIVERSE_ROW_COUNT)
                        : defaultRowCount);
        return new Workload(seed, sourceCount, preloadedRowCount, rate, mix, epochMicros, extraParcelCount, kind);
    }

    List<Integer> listSourceIndexes() {
        Matcher matcher = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})").matcher(partition);
        checkOption(matcher.matches(), "--partition is '" + partition + "', expected a value such as 2/4");
        int number = Integer.parseInt(matcher.group(1));
        int count = Integer.parseInt(matcher.group(2));
        checkOption(
                number <= count && count <= sourceCount,
                "--partition is " + partition + ", expected I <= N <= --sources");
        checkOption(count == 1 || startTime != null, "--partition needs --start-time");
        return IntStream.range(0, sourceCount)
                .filter(index -> index % count == number - 1)
                .boxed()
                .toList();
    }

    static void checkOption(boolean isValid, String message) {
        if (!isValid) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, message);
        }
    }
}
