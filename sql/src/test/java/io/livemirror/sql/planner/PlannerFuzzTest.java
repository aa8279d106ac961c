package io.livemirror.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.explain.PlanFormatter;
import io.livemirror.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid statements at random. Each result must give a plan that can be explained, or an error for the user. The
 * system properties {@code fuzz.seed} and {@code fuzz.count} choose the statements.
 */
class PlannerFuzzTest {
    private static final List<String> SEED_STATEMENTS = """
            SELECT hub_id , count ( * ) , sum ( DISTINCT weight ) FILTER ( WHERE status LIKE 'a%' ) FROM parcel WHERE updated_at < now ( ) - interval '1' day GROUP BY ROLLUP ( 1 , status ) HAVING grouping ( status ) = 0 ORDER BY 2 DESC LIMIT $1 OFFSET 1
            SELECT DISTINCT ON ( name ) h . * , ( SELECT max ( weight ) FROM parcel p WHERE p . hub_id = h . hub_id ) FROM hub h FULL JOIN orders o ON o . _source = h . _source ORDER BY name , 1
            WITH RECURSIVE t ( n ) AS ( VALUES ( 1 ) UNION ALL SELECT n + 1 FROM t WHERE n < 5 ) SELECT n , rank ( ) OVER w , sum ( n ) OVER ( w RANGE 1 PRECEDING ) FROM t WINDOW w AS ( ORDER BY n )
            SELECT * FROM hub LEFT JOIN region USING ( region_id ) , LATERAL ( SELECT status FROM parcel WHERE parcel . hub_id = hub . hub_id ORDER BY weight FETCH FIRST 1 ROW WITH TIES ) t WHERE ( hub_id , 1 ) NOT IN ( SELECT region_id , 2 FROM region )
            SELECT CASE hub_id WHEN 1 THEN ( SELECT name FROM region ) ELSE coalesce ( name , NULL ) END , ARRAY ( SELECT 1 ) , unnest ( ARRAY [ 1 , 2 ] ) , hub_id :: numeric ( 5 , 2 ) FROM hub WHERE EXISTS ( TABLE region ) OR hub_id > ALL ( SELECT 1 )
            WITH c AS ( SELECT name , hub_id FROM hub ) SELECT name FROM c NATURAL JOIN c d EXCEPT SELECT g :: text FROM generate_series ( 1 , $1 ) WITH ORDINALITY x ( g ) ORDER BY 1
            SELECT percentile_cont ( 0.5 ) WITHIN GROUP ( ORDER BY weight ) , string_agg ( status , ',' ORDER BY hub_id ) , to_jsonb ( p ) , extract ( year FROM updated_at ) FROM parcel p WHERE weight BETWEEN 1 AND 2 AND status IS NOT NULL GROUP BY parcel_id
            CREATE TABLE t ( a int PRIMARY KEY DEFAULT 1 , b character varying ( 3 ) NOT NULL , SHARD KEY ( a ) ) ; ALTER TABLE t ADD COLUMN c text , DROP b ; GRANT SELECT ( a ) ON t TO u
            BEGIN READ ONLY ; SET a . b = E'\\x41' ; DECLARE c CURSOR FOR SELECT $$x$$ ; FETCH 2 c ; COPY ( SELECT 1 ) TO STDOUT ( FORMAT csv ) ; EXPLAIN ( ANALYZE ) /*+ max_staleness(1s) */ SELECT 1
            """.lines().toList();

    private final TestCatalog catalog = TestCatalog.createLogisticsCatalog();

    @Test
    void plansOrRefusesMutatedStatements() {
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        List<String> vocabulary = SEED_STATEMENTS.stream()
                .flatMap(sql -> Arrays.stream(sql.split(" ", -1)))
                .toList();
        int statementCount = Integer.getInteger("fuzz.count", 20_000);
        int plannedCount = 0;
        for (int index = 0; index < statementCount; index++) {
            List<String> tokens = new ArrayList<>(
                    List.of(SEED_STATEMENTS.get(index % SEED_STATEMENTS.size()).split(" ", -1)));
            for (int mutationCount = 1 + random.nextInt(2); mutationCount > 0 && !tokens.isEmpty(); mutationCount--) {
                int start = random.nextInt(tokens.size());
                int sourceStart = random.nextInt(vocabulary.size());
                tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(1 << random.nextInt(4))))
                        .clear();
                tokens.addAll(
                        start,
                        random.nextInt(20) == 0
                                ? List.of(Character.toString(random.nextInt(256)))
                                : vocabulary.subList(
                                        sourceStart,
                                        Math.min(
                                                vocabulary.size(),
                                                sourceStart + random.nextInt(1 << random.nextInt(4)))));
            }
            catalog.sourceCount = 1 + index % 2;
            plannedCount += planScript(String.join(" ", tokens));
        }
        assertThat(plannedCount).isGreaterThan(statementCount / 50);
    }

    @Test
    void plansLargeStatements() {
        int depth = SqlParser.MAX_NESTING_DEPTH / 3 - 2;
        List<String> statements = List.of(
                "SELECT " + "hub_id + ".repeat(SqlParser.MAX_NESTING_DEPTH - 10) + "1 FROM hub",
                "SELECT " + "(SELECT ".repeat(depth) + "hub_id" + ")".repeat(depth) + " FROM hub",
                "SELECT hub_id + hub_id AS hub_id FROM (".repeat(depth) + "TABLE hub" + ") t".repeat(depth)
                        + " WHERE hub_id = 1",
                "SELECT 1 UNION ALL ".repeat(5000) + "SELECT 2",
                "SELECT 1 FROM hub WHERE hub_id IN (" + "1, ".repeat(50_000) + "2) OR " + "name = 'a' OR ".repeat(5000)
                        + "false",
                "SELECT 1 FROM hub h0"
                        + IntStream.range(1, 100)
                                .mapToObj(index -> " JOIN hub h%d ON h%d.region_id = h%d.hub_id"
                                        .formatted(index, index - 1, index))
                                .collect(Collectors.joining()));
        statements.forEach(sql -> assertThat(catalog.planQuery(sql).columns()).hasSize(1));
    }

    @Test
    void refusesExpressionsThatExpandExponentially() {
        for (String template :
                List.of("(%s BETWEEN false AND true)", "CASE %s WHEN true THEN true WHEN false THEN false END")) {
            assertThatThrownBy(() -> catalog.planQuery(nestTemplate(template)))
                    .hasMessageContaining("limit of 200000 nodes");
        }
        // NULLIF evaluates its operand once, so nesting it stays linear.
        assertThat(catalog.planQuery(nestTemplate("nullif(%s, false)"))).isNotNull();
    }

    private static String nestTemplate(String template) {
        String expression = "(hub_id = 1)";
        for (int level = 0; level < 60; level++) {
            expression = template.formatted(expression);
        }
        return "SELECT " + expression + " FROM hub";
    }

    /** Returns the number of queries that were planned. */
    private int planScript(String sql) {
        try {
            List<ParsedStatement> queries = SqlParser.parseScript(sql).stream()
                    .filter(parsed -> parsed.statement() instanceof Statement.Select)
                    .toList();
            for (ParsedStatement query : queries) {
                PlannedQuery planned = catalog.planQuery(query.text());
                assertThat(PlanNodes.getOutputTypes(planned.plan()))
                        .as(sql)
                        .extracting(DataType::kind)
                        .isEqualTo(planned.columns().stream()
                                .map(column -> column.type().kind())
                                .toList());
                assertThat(PlanFormatter.formatPlan(planned.plan(), null)).isNotEmpty();
            }
            return queries.size();
        } catch (LivemirrorException exception) {
            assertThat(exception.getSqlState()).as(sql).isNotEqualTo(SqlState.INTERNAL_ERROR);
            return 0;
        } catch (RuntimeException exception) {
            throw new AssertionError(sql, exception);
        }
    }
}
