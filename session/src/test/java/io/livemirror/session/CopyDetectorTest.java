package io.livemirror.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.relation.StoredRows;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.KeyLookups;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyDetectorTest {
    @ParameterizedTest
    @CsvSource({"1, 384, 1", "2, 32, 1", "2, 48, 48", "3, 16, 16"})
    void sampledKeysAreLookedUpInThePrimaryIndex(int columnCount, int keyCount, int expectedScanCount) {
        List<Integer> columnIds = IntStream.rangeClosed(1, columnCount).boxed().toList();
        List<ColumnSchema> columns = columnIds.stream()
                .map(id -> new ColumnSchema(id, "key" + id, DataType.BIGINT, false, null))
                .toList();
        TableSchema table = new TableSchema(100, 1, "public", "event", columns, columnIds);
        Catalog catalog = Catalog.createInitial("test");
        List<List<String>> keys = IntStream.range(0, keyCount)
                .mapToObj(index -> columnIds.stream()
                        .map(id -> Integer.toString(index * id))
                        .toList())
                .toList();

        List<PlanNode.TableScan> scans = new ArrayList<>();
        for (String condition :
                new CopyDetector(catalog, table, SnapshotOptions.DEFAULT, null, null).formatKeyConditions(keys)) {
            String sql = "SELECT * FROM public.event WHERE " + condition;
            PlanNodes.visitNodes(
                    StoredRows.createRequest(catalog, table, sql, SnapshotOptions.DEFAULT, null)
                            .plan(),
                    node -> {
                        if (node instanceof PlanNode.TableScan scan) {
                            scans.add(scan);
                        }
                    });
        }
        assertThat(scans).hasSize(expectedScanCount).allMatch(scan -> KeyLookups.isLookup(scan, List.of()));
    }
}
