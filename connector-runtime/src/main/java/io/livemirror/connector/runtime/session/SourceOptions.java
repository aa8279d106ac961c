package io.livemirror.connector.runtime.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.Map;

/**
 * The options that all connectors share.
 *
 * @param loadRowsPerSecond 0 for no limit
 */
public record SourceOptions(int loadConnectionCount, long loadRowsPerSecond, long heartbeatIntervalMicros) {
    public static final List<String> NAMES =
            List.of("load_connections", "load_rows_per_second", "heartbeat_interval_ms");

    public static SourceOptions parse(Map<String, String> options) {
        return new SourceOptions(
                parseInteger(options, "load_connections", 2, 1, 32),
                parseInteger(options, "load_rows_per_second", 0, 0, 999_999_999),
                parseInteger(options, "heartbeat_interval_ms", 10, 1, 10_000) * 1000L);
    }

    /** Returns the shortest time in which a load may copy {@code rowCount} rows. */
    long computeLoadNanos(long rowCount) {
        return loadRowsPerSecond == 0 ? 0 : (long) (rowCount * 1e9 / loadRowsPerSecond);
    }

    private static int parseInteger(
            Map<String, String> options, String name, int defaultValue, int minimum, int maximum) {
        String text = options.getOrDefault(name, Integer.toString(defaultValue));
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < minimum || Integer.parseInt(text) > maximum) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "source option %s = %s is not an integer from %d to %d".formatted(name, text, minimum, maximum));
        }
        return Integer.parseInt(text);
    }
}
