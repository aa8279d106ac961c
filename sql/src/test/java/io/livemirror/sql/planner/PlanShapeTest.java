package io.livemirror.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks where operators run and in which order, on plans that are written as nested operator names. */
class PlanShapeTest {
    private final TestCatalog catalog = TestCatalog.createLogisticsCatalog();

    @Test
    void splitsAggregateAroundExchange() {
        assertThat(catalog.explainQuery("SELECT hub_id, count(*) FROM parcel WHERE status = 'stuck' GROUP BY hub_id"))
                .isEqualTo("""
                Gather
                  ->  Final Aggregate
                        Group Key: hub_id
                        Calls: count(*)
                        ->  Exchange
                              Key: hub_id
                              ->  Partial Aggregate
                                    Group Key: hub_id
                                    Calls: count(*)
                                    ->  Table Scan on parcel
                                          Columns: hub_id
                                          Filter: (status = 'stuck')""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT _source, sum(weight) FROM parcel GROUP BY 1 | Gather(SINGLE(parcel))
            SELECT order_id, sum(weight) FROM parcel GROUP BY 1 | Gather(FINAL(Exchange(PARTIAL(parcel))))
            SELECT order_id FROM orders EXCEPT ALL SELECT order_id FROM parcel | Gather(SetOperation(Exchange(orders), Exchange(parcel)))
            SELECT order_id FROM orders EXCEPT SELECT order_id FROM parcel | Gather(Filter(FINAL(Exchange(PARTIAL(UnionAll(orders, parcel))))))
            SELECT name, count(*) FROM hub GROUP BY 1 | FINAL(Gather(PARTIAL(hub)))
            SELECT sum(weight) OVER (PARTITION BY hub_id) FROM parcel | Gather(Window(Exchange(parcel)))
            SELECT order_id, array_agg(channel) FROM parcel JOIN orders USING (order_id) GROUP BY 1 | Gather(SINGLE(INNER(Exchange(parcel), Exchange(orders))))
            SELECT count(DISTINCT hub_id), count(*) FROM parcel | FINAL(Gather(PARTIAL(FINAL(Exchange(PARTIAL(parcel))))))
            SELECT * FROM parcel ORDER BY weight LIMIT 5 | Limit(TopN(Gather(TopN(parcel))))
            SELECT 1 FROM orders JOIN parcel USING (order_id) WHERE orders._source = parcel._source | Gather(colocated INNER(parcel, orders))
            SELECT 1 FROM parcel p, hub h WHERE p._source = h._source AND p.hub_id = h.hub_id | Gather(colocated INNER(parcel, hub))
            SELECT 1 FROM hub JOIN parcel USING (hub_id) | Gather(INNER(parcel, Broadcast(Gather(hub))))
            SELECT name, count(*), avg(weight) FILTER (WHERE status = 'a') FROM hub LEFT JOIN parcel USING (hub_id) GROUP BY 1 | SINGLE(RIGHT(FINAL(Gather(PARTIAL(parcel))), Gather(hub)))
            SELECT 1 FROM hub WHERE hub_id NOT IN (SELECT hub_id FROM parcel) | Gather(NULL_AWARE_ANTI(hub, Broadcast(FINAL(Gather(PARTIAL(parcel))))))
            SELECT 1 FROM parcel JOIN orders ON parcel_id = customer_id | Gather(INNER(Exchange(parcel), Exchange(orders)))
            SELECT 1 FROM parcel LEFT JOIN hub USING (hub_id) WHERE name = 'a' | Gather(INNER(parcel, Broadcast(Gather(hub))))
            SELECT 1 FROM parcel p WHERE NOT EXISTS (SELECT FROM orders o WHERE o.order_id = p.order_id AND o._source = p._source) | Gather(colocated ANTI(parcel, orders))
            SELECT 1 FROM orders WHERE (order_id, _source) IN (SELECT order_id, _source FROM parcel) | Gather(colocated RIGHT_SEMI(parcel, orders))
            SELECT 1 FROM parcel WHERE hub_id NOT IN (SELECT hub_id FROM hub) | Gather(NULL_AWARE_ANTI(parcel, Broadcast(Gather(hub))))
            SELECT 1 FROM parcel WHERE weight > (SELECT avg(weight) FROM parcel) | BindReferences(FINAL(Gather(PARTIAL(parcel))), Gather(parcel))
            SELECT (SELECT count(*) FROM hub h WHERE h.region_id < r.region_id) FROM region r | Filter(Window(Gather(UnionAll(region, hub))))
            WITH unused AS (SELECT * FROM orders), p AS (SELECT * FROM parcel) SELECT 1 FROM p WHERE status = 'a' | Gather(parcel)
            """)
    void choosesPlan(String sql, String expectedShape) {
        assertThat(formatShape(sql)).isEqualTo(expectedShape);
    }

    @Test
    void runsEveryJoinBesideTheOnlySource() {
        catalog.sourceCount = 1;
        assertThat(formatShape("SELECT count(*) FROM parcel JOIN orders ON parcel_id = customer_id"))
                .isEqualTo("FINAL(Gather(PARTIAL(INNER(parcel, orders))))");
    }

    @Test
    void joinsSelectiveDimensionsFirst() {
        catalog.sourceCount = 1;
        assertThat(
                        formatShape(
                                "SELECT 1 FROM region r, parcel p, hub h WHERE p.hub_id = h.hub_id AND h.region_id = r.region_id AND r.name = 'a'"))
                .isEqualTo("Gather(INNER(parcel, INNER(hub, region)))");
    }

    @Test
    void decorrelatesAggregatesAndLimits() {
        assertThat(formatShape("SELECT (SELECT count(*) FROM parcel p WHERE p.hub_id = h.hub_id) FROM hub h"))
                .doesNotContain("Apply");
        assertThat(
                        formatShape(
                                "SELECT * FROM hub h, LATERAL (SELECT weight FROM parcel p WHERE p.hub_id = h.hub_id ORDER BY weight LIMIT 3) t"))
                .contains("Window")
                .doesNotContain("Apply");
    }

    @Test
    void guardedRowInComparesNoPairsWithoutAKey() {
        catalog.sourceCount = 1;
        String query =
                "SELECT hub_id < 2 AND (order_id, 6 / hub_id) IN (SELECT order_id, 6 / customer_id FROM orders) FROM parcel";

        assertThat(formatShape(query)).contains("Limit(");
        assertThat(catalog.explainQuery(query)).containsIgnoringCase("THEN true");
    }

    @Test
    void subqueryWithAComputedKeyGetsNoJoinWithoutAKey() {
        catalog.sourceCount = 1;
        String query = """
                SELECT count(*) FROM parcel p WHERE EXISTS (SELECT FROM orders o
                    WHERE o.order_id + 1 = p.order_id AND (o.customer_id = p.parcel_id OR o.order_id = p.hub_id))""";

        PlanNodes.visitNodes(catalog.planQuery(query).plan(), node -> {
            if (node instanceof PlanNode.Join join && !formatShape(join).contains("Limit(")) {
                assertThat(join.keys()).isNotEmpty();
            }
        });
    }

    @Test
    void pushesLikeIntoAViewOfAJoin() {
        String pairs = "SELECT status FROM parcel JOIN orders USING (order_id)";
        catalog.addView("pairs", pairs, "status");

        assertThat(formatShape("SELECT 1 FROM pairs WHERE status LIKE 'a%'"))
                .isEqualTo(formatShape("SELECT 1 FROM (" + pairs + ") p WHERE status LIKE 'a%'"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            parcel WHERE status > 'a' | v.order_id < o.order_id + 100 | true
            parcel WHERE status > 'a' | v.order_id < (SELECT max(order_id) FROM orders) | true
            parcel LEFT JOIN orders USING (order_id) | v.order_id < o.order_id + 100 | true
            orders LEFT JOIN parcel USING (order_id) | coalesce(v.order_id, 0) < o.order_id + 100 | false
            parcel WHERE status > 'a' | v.order_id - 100 < o.order_id | false
            parcel WHERE status > 'a' | v.order_id < o.order_id + random() | false
            """)
    void prefiltersTheScanOfAViewByValuesThatAreConstantDuringIt(String from, String condition, boolean isExpected) {
        catalog.addView("v", "SELECT parcel.order_id, status FROM " + from, "order_id", "status");
        String plan = catalog.explainQuery("SELECT (SELECT status FROM v WHERE " + condition
                + " ORDER BY status || o.channel LIMIT 1) FROM orders o");

        assertThat(plan.contains("prefilter(")).as(plan).isEqualTo(isExpected);
    }

    @Test
    void pushesImpliedPredicatesToBothScans() {
        assertThat(catalog.explainQuery("SELECT 1 FROM parcel JOIN orders USING (order_id) WHERE orders.order_id = 7")
                        .lines())
                .filteredOn(line -> line.contains("Filter: (order_id = 7)"))
                .hasSize(2);
        assertThat(catalog.explainQuery("""
                SELECT 1 FROM parcel p, orders o
                WHERE (p.order_id = o.order_id AND status = 'a' AND channel = 'b') OR (p.order_id = o.order_id AND status = 'c' AND channel = 'd')"""))
                .contains(
                        "Keys: order_id = order_id",
                        "Filter: (status IN ('a', 'c'))",
                        "Filter: (channel IN ('b', 'd'))");
    }

    @Test
    void groupsOnlyByKeysThatNoUniqueKeyDetermines() {
        String query =
                "SELECT h.name, r.name, count(*) FROM hub h JOIN region r USING (region_id) GROUP BY hub_id, 1, 2";
        assertThat(catalog.explainQuery(query)).doesNotContain("any_value");
        catalog.sourceCount = 1;
        assertThat(catalog.explainQuery(query)).contains("Group Key: hub_id\n");
    }

    @Test
    void readsOnlyNamedSources() {
        assertThat(catalog.explainQuery("SELECT count(*) FROM parcel WHERE _source IN ('b', 'a')"))
                .contains("Sources: a, b");
        assertThat(catalog.explainQuery("SELECT count(*) FROM parcel WHERE _source <> 'a'"))
                .doesNotContain("Sources");
    }

    private String formatShape(String sql) {
        return formatShape(catalog.planQuery(sql).plan());
    }

    private static String formatShape(PlanNode node) {
        String inputs = PlanNodes.getInputs(node).stream()
                .map(PlanShapeTest::formatShape)
                .collect(Collectors.joining(", "));
        return switch (node) {
            case PlanNode.TableScan scan -> scan.table().name();
            case PlanNode.Project _ -> inputs;
            case PlanNode.Aggregate aggregate -> aggregate.step() + "(" + inputs + ")";
            case PlanNode.Join join -> (join.isColocated() ? "colocated " : "") + join.type() + "(" + inputs + ")";
            default -> node.getClass().getSimpleName() + "(" + inputs + ")";
        };
    }
}
