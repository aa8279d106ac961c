package io.livemirror.system;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import io.livemirror.system.StatusMessage.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Selects the statistics of a node's report. Its size must not follow the product of sources, tables and columns. */
final class TableReports {
    /** Once a report has the ranges of this many columns, its further sources have only counts. */
    static final int MAX_RANGE_COLUMN_COUNT = 40_000;

    private TableReports() {}

    static Map<Integer, List<TableStatistics>> listTables(
            Map<Integer, SourceStore> storesBySourceId, Set<Integer> catalogTableIds, Request request) {
        Set<Integer> tableIds = request.tableIds() == null
                        && !request.omitsReadyTables()
                        && catalogTableIds.size() <= ClusterStatistics.MAX_ALWAYS_COLLECTED_TABLE_COUNT
                ? catalogTableIds
                : request.tableIds();
        Map<Integer, List<TableStatistics>> tablesBySourceId = new HashMap<>();
        long rangeCount = 0;
        for (var entry : storesBySourceId.entrySet()) {
            SourceStore store = entry.getValue();
            List<TableStatistics> tables = tableIds == null
                    ? store.getTableStatistics()
                    : store.getTableStatistics(
                            tableIds, rangeCount + countColumns(store, tableIds) <= MAX_RANGE_COLUMN_COUNT);
            rangeCount += tables.stream()
                    .mapToInt(table -> table.columnRanges().size())
                    .sum();
            tablesBySourceId.put(
                    entry.getKey(),
                    tables.stream()
                            .filter(table -> !request.omitsReadyTables() || table.state() != TableState.READY)
                            .toList());
        }
        return tablesBySourceId;
    }

    private static long countColumns(SourceStore store, Set<Integer> tableIds) {
        long columnCount = 0;
        for (int tableId : tableIds) {
            TableSchema schema = store.findSchema(tableId);
            columnCount += schema == null ? 0 : schema.columns().size();
        }
        return columnCount;
    }
}
