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

    private static final long MAX_DEFAULT_LARGE_ROW_COUNT = 150_000_000;
    private static final long MAX_DEFAULT_LARGE_RATE = 73_000;

    private final long defaultRate;
    private final long defaultRowCount;

    @Option(names = "--workload", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    WorkloadKind kind = WorkloadKind.DEFAULT;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description =
                    "Changes per second, in all sources. In bench, 1.8 million by default, or 73,000 with --workload large.")
    private @Nullable Long rate;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description =
                    "The number of preloaded rows, in all sources. In bench, 200 million by default, 50 million with --workload diverse, or 150 million with large.")
    @Nullable
    Long rowCount;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds all generated values.")
    long seed = 1;

    @Option(
            names = "--sources",
            paramLabel = "N",
            description = "The number of sources. The default is 48, or 1 with --workload large.")
    @Nullable
    Integer sourceCount;

    @Option(
            names = "--payload-length",
            paramLabel = "N",
            description = "The characters of random text in each row of --workload large. Fewer save disk space.")
    int payloadLength = Workload.DEFAULT_PAYLOAD_LENGTH;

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
        this.defaultRate = defaultRate;
        this.defaultRowCount = defaultRowCount;
    }

    long getRate() {
        return Objects.requireNonNullElse(
                rate, kind == WorkloadKind.LARGE ? Math.min(defaultRate, MAX_DEFAULT_LARGE_RATE) : defaultRate);
    }

    private int getSourceCount() {
        return Objects.requireNonNullElse(sourceCount, kind == WorkloadKind.LARGE ? 1 : 48);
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
                switch (kind) {
                    case DEFAULT -> defaultRowCount;
                    case DIVERSE -> Math.min(defaultRowCount, MAX_DEFAULT_DIVERSE_ROW_COUNT);
                    case LARGE -> Math.min(defaultRowCount, MAX_DEFAULT_LARGE_ROW_COUNT);
                });
        checkOption(
                kind == WorkloadKind.LARGE || payloadLength == Workload.DEFAULT_PAYLOAD_LENGTH,
                "--payload-length needs --workload large");
        return new Workload(
                seed,
                getSourceCount(),
                preloadedRowCount,
                getRate(),
                mix,
                epochMicros,
                extraParcelCount,
                kind,
                payloadLength);
    }

    List<Integer> listSourceIndexes() {
        Matcher matcher = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})").matcher(partition);
        checkOption(matcher.matches(), "--partition is '" + partition + "', expected a value such as 2/4");
        int number = Integer.parseInt(matcher.group(1));
        int count = Integer.parseInt(matcher.group(2));
        checkOption(
                number <= count && count <= getSourceCount(),
                "--partition is " + partition + ", expected I <= N <= --sources");
        checkOption(count == 1 || startTime != null, "--partition needs --start-time");
        return IntStream.range(0, getSourceCount())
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
