package io.livemirror.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.type.DataType;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CachingQueryPlannerTest {
    private static final String QUERY = "SELECT name FROM hub";

    private final TestCatalog catalog = TestCatalog.createLogisticsCatalog();
    private final QueryPlanner planner = new CachingQueryPlanner();

    @Test
    void reusesPlanUntilItsInputsChange() {
        PlannedQuery first = planQuery();
        catalog.setRowCount("hub", 600);
        assertThat(planQuery()).isSameAs(first);
        catalog.setRowCount("hub", 5000);
        PlannedQuery afterGrowth = planQuery();
        assertThat(afterGrowth).isNotSameAs(first);
        catalog.sourceCount = 1;
        assertThat(planQuery().plan()).isNotEqualTo(afterGrowth.plan());
        catalog.addTable(5000, "CREATE TABLE hub (hub_id integer PRIMARY KEY, name integer)");
        assertThat(planQuery().columns().getFirst().type()).isEqualTo(DataType.INTEGER);
    }

    @Test
    void countsTheDefinitionsThatPlansOfWideTablesKeep() {
        // A column's definition takes over 100 bytes, and the cache has room for more entries than this.
        int queryCount = 900;
        long columnCount = HeapShare.PLAN_CACHE.getBytes() / queryCount / 100 + 1;
        catalog.addTable(
                1,
                LongStream.range(0, columnCount)
                        .mapToObj(index -> ", column_" + index + " text")
                        .collect(Collectors.joining("", "CREATE TABLE wide (id integer PRIMARY KEY", ")")));
        PlannedQuery first = planQuery();

        for (int index = 0; index < queryCount; index++) {
            String sql = "SELECT id + %d FROM wide".formatted(index);
            planner.planQuery(sql, SqlParser.parseSelect(sql), List.of(), catalog);
        }

        assertThat(planQuery()).isNotSameAs(first);
    }

    @Test
    void infersParameterTypes() {
        assertThat(catalog.planQuery(
                                "SELECT $1, $5 FROM parcel WHERE hub_id = $2 AND updated_at > $3 AND weight = ANY($6) LIMIT $4",
                                DataType.UNKNOWN,
                                DataType.BIGINT)
                        .parameterTypes())
                .containsExactly(
                        DataType.TEXT,
                        DataType.BIGINT,
                        DataType.TIMESTAMPTZ,
                        DataType.BIGINT,
                        DataType.TEXT,
                        DataType.ofArray(DataType.NUMERIC));
        assertThatThrownBy(() -> catalog.planQuery("SELECT $2"))
                .hasMessage("could not determine data type of parameter $1");
    }

    @Test
    void reportsColumnsReadDirectlyAndThroughViews() {
        catalog.addView("heavy", "SELECT parcel_id, status FROM parcel WHERE weight > 10", "parcel_id", "status");
        List<RelationRead> reads = catalog.planQuery(
                        "SELECT h.x, (SELECT 1 FROM orders ORDER BY channel) FROM heavy h (x), (SELECT * FROM region) r")
                .reads();
        assertThat(reads)
                .extracting(read -> new TreeSet<>(read.columnNames()) + " " + read.isThroughView())
                .containsExactly(
                        "[parcel_id] false",
                        "[parcel_id, status, weight] true",
                        "[name, region_id] false",
                        "[channel] false");
    }

    @Test
    void omitsColumnsAddedAfterTheView() {
        catalog.addView("regions", "SELECT * FROM region", "id");
        assertThat(catalog.planQuery("TABLE regions").columns())
                .containsExactly(new Relation.Column("id", DataType.INTEGER));
    }

    @Test
    void refusesViewsThatNestWithoutBound() {
        catalog.addView("cyclic", "SELECT * FROM cyclic");
        assertThatThrownBy(() -> catalog.planQuery("TABLE cyclic")).hasMessageContaining("infinite recursion");
        catalog.addView("v0", "SELECT name FROM hub", "name");
        for (int level = 1; level <= 40; level++) {
            catalog.addView("v" + level, "TABLE v%1$d UNION ALL TABLE v%1$d".formatted(level - 1), "name");
        }
        assertThatThrownBy(() -> catalog.planQuery("TABLE v40")).hasMessageContaining("limit of 100000 columns");
    }

    private PlannedQuery planQuery() {
        return planner.planQuery(QUERY, SqlParser.parseSelect(QUERY), List.of(), catalog);
    }
}
