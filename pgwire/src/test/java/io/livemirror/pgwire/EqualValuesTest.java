package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Equal values with different forms, such as 1.0 and 1.00. A materialized WITH query, which no filter enters, is the oracle. */
class EqualValuesTest extends ServerTestBase {
    private static final List<String> SUBQUERIES = List.of(
            "SELECT id, v, row_number() OVER (PARTITION BY v ORDER BY id) AS n FROM t",
            "SELECT DISTINCT ON (v) id, v, 1 AS n FROM t ORDER BY v, id",
            "SELECT min(id) AS id, v, count(*) AS n FROM t GROUP BY v",
            "SELECT min(id) AS id, v, count(*) AS n FROM t GROUP BY ROLLUP (v)",
            "SELECT DISTINCT 1 AS id, v, 1 AS n FROM t",
            "SELECT 1 AS id, v, 1 AS n FROM t WHERE id = 1 UNION SELECT 1, v, 1 FROM t",
            "SELECT 1 AS id, v, 1 AS n FROM t INTERSECT SELECT 1, v, 1 FROM t WHERE id = 2",
            "SELECT a.id, a.v, b.id AS n FROM t a JOIN t b ON a.v = b.v",
            "SELECT id, v, (SELECT count(*) FROM t b WHERE b.v = a.v) AS n FROM t a");

    @BeforeEach
    void enableFeatures() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            citext; Ann; ann
            numeric; 1.0; 1.00
            float8; 0; -0
            real; -0; 0
            interval; 1 day; 24:00:00
            jsonb; [1.0]; [1.00]
            numeric[]; {1.0}; {1.00}
            citext[]; {Ann}; {ann}
            bpchar; 'a'; 'a '
            """)
    void filterOnTheFormAppliesAfterGrouping(String type, String firstText, String secondText) throws IOException {
        client.queryRows("CREATE TEMP TABLE t (id int, v %s); INSERT INTO t VALUES (1, '%s'), (2, '%s')"
                .formatted(type, firstText, secondText));
        for (String subquery : SUBQUERIES) {
            for (String template : List.of(
                    "SELECT id, n FROM %s WHERE concat(v) = '%s' ORDER BY 1, 2",
                    "SELECT id, n FROM %s WHERE v IS NULL OR concat(v) <> '%s' ORDER BY 1, 2",
                    // A division restricts the subquery's rows to those that an outer row selects.
                    "SELECT (SELECT sum(10 / n) FROM %s WHERE concat(v) = o.x) FROM (VALUES ('%s'), ('')) o (x) ORDER BY 1")) {
                for (String text : List.of(firstText, secondText)) {
                    String fallibleSubquery = subquery.replace("count(*) AS n", "sum(id / id) AS n");
                    String query = template.formatted("(" + fallibleSubquery + ") q", text);
                    assertThat(client.queryRows(query))
                            .as(query)
                            .isEqualTo(client.queryRows("WITH q AS MATERIALIZED (" + fallibleSubquery + ") "
                                    + template.formatted("q", text)));
                }
            }
        }
    }

    @Test
    void comparisonStillMovesBelowGrouping() throws IOException {
        client.queryRows("CREATE TEMP TABLE t (v numeric, w real, e citext)");
        for (String condition : List.of("v > 1", "v IN (1, 2)", "v = ANY ('{1,2}')", "w < 1.5", "e = 'ann'")) {
            String plan = String.join(
                    "\n", client.queryRows("EXPLAIN SELECT count(*) FROM t GROUP BY v, w, e HAVING " + condition));
            assertThat(plan.indexOf("Filter")).as(plan).isGreaterThan(plan.lastIndexOf("Group Key"));
        }
    }

    @Test
    void rangeIsNotInferredForAnotherCollation() throws IOException {
        client.queryRows("""
                CREATE TEMP TABLE a (v text COLLATE "en-x-icu"); CREATE TEMP TABLE b (v text);
                INSERT INTO a VALUES ('acme'), ('Zenith'); INSERT INTO b VALUES ('acme'), ('Zenith')""");
        assertThat(client.queryRows("SELECT a.v FROM a JOIN b ON a.v = b.v WHERE a.v < 'M'"))
                .containsExactly("acme");
        assertThat(client.queryRows("SELECT a.v FROM a JOIN b ON a.v = b.v WHERE b.v > 'a'"))
                .containsExactly("acme");
    }
}
