package io.livemirror.query;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.TableScan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scans that meet rows which are stored under a later definition than their own. */
class NewerDefinitionTest extends QueryTestBase {
    private static final TableSchema TABLE = TestQueryCluster.TABLE;

    @Test
    void scanFailsOnlyIfALaterDefinitionHasLostItsValues() {
        cluster.insertRows(1_000_000, 10, 1);

        assertIdRange(scanEarlierColumn(new ColumnSchema(0, "id", DataType.INTEGER, false, null)), 30);
        assertFails(
                scanEarlierColumn(new ColumnSchema(2, "dropped", DataType.BIGINT, true, null)),
                SqlState.SERIALIZATION_FAILURE,
                "dropped");
        assertFails(
                scanEarlierColumn(new ColumnSchema(0, "retyped", DataType.ofNumeric(9, 2), false, null)),
                SqlState.SERIALIZATION_FAILURE,
                "retyped");
    }

    private QueryResult scanEarlierColumn(ColumnSchema column) {
        TableSchema earlier =
                new TableSchema(TABLE.id(), TABLE.version() - 1, "public", "item", List.of(column), List.of());
        return startQuery(new Gather(new TableScan(earlier, List.of(column.id()), 1, null), null, false));
    }
}
