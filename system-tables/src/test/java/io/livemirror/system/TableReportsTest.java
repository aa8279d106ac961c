package io.livemirror.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import io.livemirror.system.StatusMessage.Request;
import io.livemirror.system.StatusMessage.Topic;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A report does not grow with the product of sources, tables and columns. */
class TableReportsTest {
    private static final int SOURCE_COUNT = 32;
    private static final int LOADING_TABLE_ID = 7;
    private static final Set<Integer> TABLE_IDS = createIds(200);
    private static final List<ColumnSchema> COLUMNS = createIds(100).stream()
            .map(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, false, null))
            .toList();
    private static final Map<Integer, ColumnStatistics> RANGES =
            COLUMNS.stream().collect(Collectors.toMap(ColumnSchema::id, _ -> new ColumnStatistics(0, 1, false)));

    @Test
    void manyTablesHaveAllCountsAndBoundedRanges() {
        for (Request request : List.of(
                new Request(Topic.STORES, null, null, false), new Request(Topic.STORES, null, TABLE_IDS, false))) {
            List<TableStatistics> tables = listTables(TABLE_IDS, request);

            assertThat(tables).hasSize(SOURCE_COUNT * TABLE_IDS.size());
            assertThat(tables.stream()
                            .mapToInt(table -> table.columnRanges().size())
                            .sum())
                    .isLessThanOrEqualTo(TableReports.MAX_RANGE_COLUMN_COUNT);
        }
    }

    @Test
    void fewTablesHaveAllRanges() {
        assertThat(listTables(createIds(10), new Request(Topic.STORES, null, null, false)))
                .hasSize(SOURCE_COUNT * 10)
                .allMatch(table -> table.columnRanges().equals(RANGES));
    }

    @Test
    void sourceReportHasOnlyTablesThatAreNotReady() {
        assertThat(listTables(TABLE_IDS, new Request(Topic.STORES, null, null, true)))
                .extracting(TableStatistics::tableId)
                .hasSize(SOURCE_COUNT)
                .containsOnly(LOADING_TABLE_ID);
    }

    private static List<TableStatistics> listTables(Set<Integer> tableIds, Request request) {
        SourceStore store = (SourceStore) Proxy.newProxyInstance(
                SourceStore.class.getClassLoader(),
                new Class<?>[] {SourceStore.class},
                (_, method, arguments) -> method.getName().equals("findSchema")
                        ? new TableSchema((int) arguments[0], 1, "public", "wide", COLUMNS, List.of(1))
                        : tableIds.stream()
                                .map(id -> createStatistics(id, arguments != null && (boolean) arguments[1]))
                                .toList());
        Map<Integer, SourceStore> stores =
                createIds(SOURCE_COUNT).stream().collect(Collectors.toMap(id -> id, _ -> store));
        return TableReports.listTables(stores, tableIds, request).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private static TableStatistics createStatistics(int tableId, boolean withColumnRanges) {
        TableState state = tableId == LOADING_TABLE_ID ? TableState.LOADING : TableState.READY;
        return new TableStatistics(tableId, state, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0, withColumnRanges ? RANGES : Map.of());
    }

    private static Set<Integer> createIds(int count) {
        return IntStream.rangeClosed(1, count).boxed().collect(Collectors.toSet());
    }
}
