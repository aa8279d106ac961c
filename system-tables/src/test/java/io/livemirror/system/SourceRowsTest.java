package io.livemirror.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import io.livemirror.system.StatusMessage.Report;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceRowsTest {
    @ParameterizedTest
    @CsvSource({"READY, LOADING, loading", "LOADING, READY, loading", "READY, READY, active"})
    void sourceIsLoadingWhileAnyReplicaIs(TableState firstState, TableState secondState, String expectedState) {
        CatalogEditor editor = new CatalogEditor(Catalog.createInitial("cluster"));
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
        SourceDefinition source = editor.createSource("shard", false, null);
        int tableId = editor.allocateId();
        List<ColumnSchema> columns = List.of(new ColumnSchema(1, "id", DataType.INTEGER, false, null));
        editor.putTable(
                new TableDefinition(new TableSchema(tableId, 1, "public", "item", columns, List.of(1)), List.of(), 2));
        SortedMap<Integer, Report> reports = new TreeMap<>();
        for (TableState state : List.of(firstState, secondState)) {
            TableStatistics table = new TableStatistics(tableId, state, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());
            reports.put(
                    reports.size() + 1,
                    new Report(
                            null,
                            Map.of(source.id(), List.of(table)),
                            List.of(),
                            List.of(),
                            List.of(),
                            null,
                            null,
                            null,
                            null));
        }
        SourceStatus status = new SourceStatus(source.id(), 2, 1, 1, 0, 0, 0, 0, true, false, null, Map.of());
        assertThat(new SourceRows(editor.getCatalog(), reports).getState(source, status, false))
                .isEqualTo(expectedState);
    }
}
