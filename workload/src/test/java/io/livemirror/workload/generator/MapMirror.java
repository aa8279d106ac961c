package io.livemirror.workload.generator;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies a change log to maps by the rules of the change log format, and counts its anomalies. */
public class MapMirror implements ChangeSink {
    private final Map<Table, Map<List<Long>, long[]>> tables = new EnumMap<>(Table.class);
    private long anomalyCount;

    static List<Long> getKey(Table table, long[] row) {
        return Arrays.stream(row, 0, table.getKeyColumnCount()).boxed().toList();
    }

    public Map<List<Long>, long[]> getRows(Table table) {
        return tables.computeIfAbsent(table, _ -> new HashMap<>());
    }

    public long countRows(Table table, Column column, long value) {
        return getRows(table).values().stream()
                .filter(row -> row[column.index()] == value)
                .count();
    }

    public long getAnomalyCount() {
        return anomalyCount;
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {}

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        long[] oldRow = type == ChangeType.DELETE
                ? getRows(table).remove(getKey(table, row))
                : getRows(table)
                        .put(
                                getKey(table, row),
                                Arrays.copyOf(row, table.getColumns().size()));
        if (type == ChangeType.UPDATE && oldRow != null) {
            Arrays.setAll(
                    getRows(table).get(getKey(table, row)),
                    index -> row[index] == Column.OMITTED ? oldRow[index] : row[index]);
        }
        anomalyCount += (oldRow == null) == (type == ChangeType.INSERT) ? 0 : 1;
    }

    @Override
    public void commitTransaction() {}

    @Override
    public void sendHeartbeat(long timestampMicros) {}
}
