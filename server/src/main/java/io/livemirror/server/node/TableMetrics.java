package io.livemirror.server.node;

import io.livemirror.storage.TableStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Formats the metrics of tables for Prometheus. Registered meters would keep kilobytes of heap for each table. */
final class TableMetrics {
    private static final List<Metric> METRICS = List.of(
            new Metric("live_rows", "Live rows in this node's replicas", TableStatistics::liveRowCount),
            new Metric("dead_rows", "Deleted rows that are still stored", TableStatistics::deadRowCount),
            new Metric("file_bytes", "Size of the data files", TableStatistics::fileBytes),
            new Metric(
                    "rewrite_backlog_rows",
                    "Dead rows that rewrites have yet to drop",
                    TableStatistics::rewriteBacklogRowCount),
            new Metric("rewrites_total", "Installed rewrites", TableStatistics::rewriteCount),
            new Metric("flushed_bytes_total", "Data files written from write buffers", TableStatistics::flushedBytes),
            new Metric(
                    "rewritten_bytes_total", "Data files written from other files", TableStatistics::rewrittenBytes));

    private record Metric(String suffix, String description, ToLongFunction<TableStatistics> valueReader) {}

    private TableMetrics() {}

    /** Returns the sums over {@code replicas} of the tables in {@code namesByTableId}, in the text format. */
    static String formatMetrics(Map<Integer, String> namesByTableId, Stream<TableStatistics> replicas) {
        Map<Integer, long[]> sumsByTableId = new HashMap<>();
        replicas.forEach(table -> {
            long[] sums = sumsByTableId.computeIfAbsent(table.tableId(), _ -> new long[METRICS.size()]);
            for (int index = 0; index < sums.length; index++) {
                sums[index] += METRICS.get(index).valueReader.applyAsLong(table);
            }
        });
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < METRICS.size(); index++) {
            String name = "livemirror_table_" + METRICS.get(index).suffix;
            text.append("# HELP %s %s\n".formatted(name, METRICS.get(index).description));
            text.append("# TYPE %s %s\n".formatted(name, name.endsWith("_total") ? "counter" : "gauge"));
            for (var table : namesByTableId.entrySet()) {
                long[] sums = sumsByTableId.get(table.getKey());
                text.append(name)
                        .append("{table=\"")
                        .append(escapeLabel(table.getValue()))
                        .append("\"} ");
                text.append(sums == null ? 0.0 : (double) sums[index]).append('\n');
            }
        }
        return text.toString();
    }

    private static String escapeLabel(String value) {
        return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    }
}
