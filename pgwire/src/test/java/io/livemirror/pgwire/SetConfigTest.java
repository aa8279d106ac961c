package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that change a setting and read it. The expected rows are PostgreSQL's. */
class SetConfigTest extends ServerTestBase {
    @BeforeEach
    void setInitialValues() throws IOException {
        client.queryRows("CREATE USER ana; SET a.b = '1'");
    }

    @Test
    void readsSettingsInTheOrderOfEvaluation() throws IOException {
        // Each line has a statement, its rows, and the value of a.b after it.
        List<String> lines = """
                SELECT set_config('a.b', '2', true), current_setting('a.b') -> 2|2 -> 2
                SELECT set_config('a.new', '2', true), current_setting('A.New') -> 2|2 -> 1
                SELECT current_setting('a.b'), set_config('a.b', '2', true), current_setting('a.b'), set_config('a.b', '3', true), current_setting('a.b') -> 1|2|2|3|3 -> 3
                SELECT set_config('a.b', '2', true) || current_setting('a.b') -> 22 -> 2
                SELECT set_config('a.b', '2', true), set_config('a.c', current_setting('a.b') || 'x', true) -> 2|2x -> 2
                SELECT y, x FROM (SELECT set_config('a.b', '2', true) x, current_setting('a.b') y) q -> 2|2 -> 2
                VALUES (set_config('a.b', '2', true), current_setting('a.b')) -> 2|2 -> 2
                SELECT set_config('a.b', '2', true) WHERE current_setting('a.b') = '1' -> 2 -> 2
                SELECT set_config('a.b', current_setting('a.b') || n, true) FROM generate_series(1, 3) n WHERE n = 2 -> 12 -> 12
                SELECT set_config('a.b', (SELECT current_setting('a.b') || max(n) FROM generate_series(1, 3) n), true) -> 13 -> 13
                WITH old AS (SELECT current_setting('a.b') v) SELECT set_config('a.b', v || 'x', true) FROM old -> 1x -> 1x
                SELECT v, set_config('a.b', '2', true) FROM (SELECT current_setting('a.b') v) q -> 1|2 -> 2
                SELECT set_config('a.b', '1', true), (SELECT current_setting('a.b')) -> 1|1 -> 1
                SELECT set_config('a.c', '2', true), (SELECT current_setting('a.b')) -> 2|1 -> 1
                SELECT set_config('search_path', 'public', true), set_config('role', 'ana', true), set_config('timezone', 'Asia/Tokyo', true), set_config('a.b', '2', true) -> public|ana|Asia/Tokyo|2 -> 2
                SELECT set_config(name, 'report', true) FROM pg_settings WHERE name = 'application_name' -> report -> 1
                SELECT set_config('search_path', '', true), session_user = current_user, version() LIKE 'P%' -> |t|t -> 1
                SELECT current_user = session_user, set_config('role', 'ana', true) -> t|ana -> 1
                SELECT set_config('timezone', 'Asia/Tokyo', true), '2020-01-01 00:00'::timestamptz, now() IS NULL -> Asia/Tokyo|2020-01-01 09:00:00+09|f -> 1
                SELECT count(*) FROM (SELECT set_config('a.b', '2', true)) q -> 1 -> 2
                SELECT count(*) FROM set_config('a.b', '2', true) -> 1 -> 2
                WITH c AS (SELECT set_config('a.b', '2', true)) SELECT 7 FROM c -> 7 -> 2
                SELECT n FROM (SELECT n, set_config('a.b', n::text, true) FROM generate_series(2, 3) n) q -> 2;3 -> 3
                SELECT EXISTS (SELECT set_config('a.b', '2', true)) -> t -> 1
                SELECT 7 FROM (SELECT (SELECT set_config('a.b', '2', true))) q -> 7 -> 2
                SELECT 7 FROM (SELECT (SELECT (SELECT set_config('a.b', '2', true)))) q -> 7 -> 2
                SELECT 7 FROM (SELECT ARRAY(SELECT set_config('a.b', '2', true))) q -> 7 -> 2
                SELECT 7 FROM (SELECT 'x' IN (SELECT set_config('a.b', '2', true))) q -> 7 -> 2
                SELECT n FROM (SELECT n, (SELECT set_config('a.b', n::text, true)) FROM generate_series(2, 2) n) q -> 2 -> 2
                SELECT 7 FROM (SELECT CASE WHEN false THEN (SELECT set_config('a.b', '2', true)) END) q -> 7 -> 1
                SELECT count(*) FROM (SELECT (SELECT set_config('a.b', '2', true)) FROM generate_series(1, 0)) q -> 0 -> 1
                SELECT count(x) FROM (SELECT (SELECT set_config('a.b', '2', true)) x FROM generate_series(1, 0)) q -> 0 -> 1
                SELECT set_config('a.b', '2', true), (SELECT set_config('a.b', '3', true)) -> 2|3 -> 3
                SELECT n FROM generate_series(1, 2) n WHERE (SELECT set_config('a.b', '2', true)) IS NOT NULL -> 1;2 -> 2
                SELECT CASE n WHEN 3 THEN (SELECT set_config('a.b', '2', true)) ELSE 'x' END FROM generate_series(1, 2) n -> x;x -> 1
                SELECT n FROM generate_series(1, 3) n LIMIT (SELECT set_config('a.b', '2', true))::int -> 1;2 -> 2
                SELECT n, (SELECT set_config('a.b', '2', true)), count(*) FROM generate_series(1, 1) n GROUP BY 1, 2 -> 1|2|1 -> 2
                SELECT n FROM generate_series(1, 3) n WHERE n::text IN (SELECT set_config('a.b', '2', true)) -> 2 -> 2
                SELECT '{2}' IN (SELECT ARRAY[set_config('a.b', '2', true)]) -> t -> 2
                WITH c AS (SELECT '2' v) SELECT (SELECT set_config('a.b', v, true) FROM c) -> 2 -> 2
                SELECT count(*) FROM (SELECT 'x' IN (SELECT set_config('a.b', '2', true)) FROM generate_series(1, 0)) q -> 0 -> 1
                SELECT EXISTS (SELECT (SELECT set_config('a.b', '2', true))) -> t -> 1
                SELECT set_config('a.b', n::text, true) FROM generate_series(2, 9) n LIMIT 1 -> 2 -> 2
                SELECT set_config('a.b', n::text, true) FROM generate_series(2, 9) n ORDER BY abs(n - 5) LIMIT 1 -> 5 -> 5
                SELECT set_config('a.b', n::text, true) FROM generate_series(2, 3) n ORDER BY n DESC -> 3;2 -> 2
                SELECT (SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n) FROM generate_series(2, 9) n LIMIT 1 -> 2 -> 2
                SELECT (SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n) FROM generate_series(2, 9) n ORDER BY abs(n - 5) LIMIT 1 -> 5 -> 5
                SELECT (SELECT set_config('a.b', m::text, true) FROM generate_series(2, 9) m WHERE m = n) FROM generate_series(2, 9) n ORDER BY n DESC LIMIT 3 -> 9;8;7 -> 7
                SELECT '5' IN (SELECT set_config('a.b', m::text, true) FROM generate_series(2, 9) m WHERE m = n), count(*) OVER () FROM generate_series(2, 9) n ORDER BY abs(n - 5) LIMIT 1 -> t|8 -> 5
                SELECT CASE WHEN n > 3 THEN ARRAY(SELECT set_config('a.b', m::text, true) FROM generate_series(2, 9) m WHERE m = n) END FROM generate_series(2, 9) n ORDER BY n LIMIT 3 -> null;null;{4} -> 4
                SELECT n FROM (SELECT n, (SELECT set_config('a.b', n::text, true)) FROM generate_series(2, 9) n) q ORDER BY abs(n - 5) LIMIT 1 -> 5 -> 9
                SELECT (SELECT set_config('a.b', n::text, true)) FROM generate_series(2, 9) n ORDER BY 1 LIMIT 1 -> 2 -> 9
                SELECT coalesce(n > 0, n > ALL (SELECT set_config('a.b', '2', true)::int WHERE n = 2)) FROM generate_series(1, 2) n -> t;t -> 1
                SELECT CASE n WHEN 1 THEN (SELECT set_config('a.b', '2', true) WHERE n = 2) END IS NULL FROM generate_series(1, 2) n -> t;t -> 1
                SELECT CASE n WHEN 2 THEN (SELECT set_config('a.b', '2', true) WHERE n = 2) END IS NULL FROM generate_series(1, 2) n -> t;f -> 2
                SELECT n = 1 AND '2' IN (SELECT set_config('a.b', '2', true) WHERE n = 2) FROM generate_series(1, 2) n -> f;f -> 1
                SELECT n > 0 OR EXISTS (SELECT WHERE n = 2 AND set_config('a.b', '2', true) = '2') FROM generate_series(1, 2) n -> t;t -> 1
                SELECT DISTINCT ON (n / 2) set_config('a.b', n::text, true) FROM generate_series(2, 9) n ORDER BY n / 2, n LIMIT 2 -> 2;4 -> 4
                SELECT DISTINCT ON (n / 2) (SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n) FROM generate_series(2, 9) n ORDER BY n / 2, n LIMIT 2 -> 2;4 -> 4
                SELECT unnest(ARRAY[set_config('a.b', n::text, true)]) FROM generate_series(2, 9) n LIMIT 2 -> 2;3 -> 3
                SELECT unnest(ARRAY[set_config('a.b', n::text, true), 'x']) FROM generate_series(2, 9) n ORDER BY n DESC LIMIT 3 -> 9;x;8 -> 8
                SELECT n FROM generate_series(2, 9) n WHERE set_config('a.b', n::text, true) > '3' LIMIT 1 -> 4 -> 4
                SELECT CASE WHEN n > 1 THEN (SELECT pg_cancel_backend(pg_backend_pid())) END FROM generate_series(1, 1) n -> null -> 1
                SELECT DISTINCT ON (n / 2) n, generate_series(1, 2) FROM generate_series(2, 5) n ORDER BY n / 2, n -> 2|1;2|2;4|1;4|2 -> 1
                SELECT DISTINCT ON (n / 2) n, generate_series(1, 2) g FROM generate_series(2, 5) n ORDER BY n / 2, n, g DESC -> 2|2;4|2 -> 1
                SELECT unnest(ARRAY[(SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n)]) FROM generate_series(2, 9) n LIMIT 2 -> 2;3 -> 3
                SELECT n FROM generate_series(2, 9) n WHERE (SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n) > '3' LIMIT 2 -> 4;5 -> 5
                SELECT unnest(ARRAY[set_config('a.b', n::text, true)]), generate_series(1, 2) FROM generate_series(2, 9) n ORDER BY n DESC LIMIT 3 -> 9|1;null|2;8|1 -> 8
                SELECT count(DISTINCT r) FROM (SELECT unnest(ARRAY[gen_random_uuid()]) r, generate_series(1, 2) FROM generate_series(1, 5)) q -> 5 -> 1
                SELECT count(*) FROM generate_series(2, 9) n WHERE n > 9 AND (n, n::text) IN (SELECT 2, set_config('a.b', '2', true)) -> 0 -> 1
                SELECT n FROM generate_series(2, 9) n WHERE (n, n::text) IN (SELECT m, set_config('a.b', m::text, true) FROM generate_series(9, 10) m) -> 9 -> 10
                WITH c AS (SELECT set_config('a.b', '2', true)) SELECT CASE WHEN n > 1 THEN (TABLE c) END FROM generate_series(1, 1) n -> null -> 1
                WITH c AS (SELECT set_config('a.b', n::text, true) v FROM generate_series(2, 9) n) SELECT v FROM c WHERE v > '3' LIMIT 2 -> 4;5 -> 5
                WITH c AS (SELECT set_config('a.b', '2', true) v) SELECT count(*) FROM c WHERE v IN (SELECT n::text FROM generate_series(1, 0) n) -> 0 -> 2
                WITH c AS (SELECT set_config('a.b', '2', true) v), d AS (SELECT set_config('a.b', '3', true) w) SELECT v, w FROM c, d -> 2|3 -> 3
                SELECT unnest(ARRAY[(SELECT max(set_config('a.b', m::text, true)) FROM generate_series(2, 9) m WHERE m = n)]) FROM generate_series(2, 9) n ORDER BY n DESC LIMIT 2 -> 9;8 -> 8
                SELECT (SELECT set_config('a.b', m::text, true) FROM generate_series(2, 9) m WHERE m >= n ORDER BY m LIMIT 1) FROM generate_series(2, 3) n -> 2;3 -> 3
                WITH c AS (SELECT set_config('a.b', '7', true) v) SELECT count((SELECT v FROM c WHERE v = n::text)) FROM generate_series(2, 9) n WHERE n > 9 -> 0 -> 1
                WITH c AS (SELECT set_config('a.b', '7', true)) SELECT n FROM generate_series(2, 9) n, c LIMIT 1 -> 2 -> 7
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 + (random() * 0)::int / (9 - n) FROM r) SELECT n FROM r WHERE n > 2 LIMIT 2 -> 3;4 -> 1
                """.lines().toList();
        SoftAssertions assertions = new SoftAssertions();
        for (String line : lines) {
            String[] parts = line.split(" -> ", -1);
            List<String> results = client.runQuery("BEGIN; " + parts[0] + "; SHOW a.b").stream()
                    .filter(reply -> reply.startsWith("D") || reply.startsWith("E"))
                    .map(reply -> reply.substring(2))
                    .toList();
            assertions.assertThat(String.join(";", results)).as(parts[0]).isEqualTo(parts[1] + ";" + parts[2]);
            client.queryRows("ROLLBACK");
        }
        assertions.assertAll();
    }

    @Test
    void refusesAReadThatWouldMissTheChange() throws IOException {
        client.queryRows(
                "CREATE VIEW chosen AS SELECT n FROM generate_series(1, 2) n WHERE n = current_setting('a.b')::int");
        List<String> statements = """
                WITH c AS (SELECT set_config('a.b', '2', false)) SELECT (SELECT max(n) FROM chosen) FROM c
                WITH c AS (SELECT set_config('a.b', '2', false)) SELECT current_setting('a.b') FROM c
                SELECT n FROM set_config('a.b', '2', false), chosen
                SELECT n FROM chosen, (SELECT set_config('a.b', '2', false)) c
                SELECT n FROM chosen WHERE (SELECT set_config('a.b', '2', false)) IS NOT NULL
                SELECT current_setting('a.b') WHERE set_config('a.b', '2', false) IS NOT NULL
                SELECT set_config('A.B', '2', false), (TABLE chosen)
                SELECT set_config('a.b', '2', false), (SELECT current_setting('a.b') || n) FROM generate_series(1, 1) n
                SELECT set_config('a.b', '2', false), v FROM (SELECT current_setting('a.b') v) q
                SELECT set_config('a.b', '2', false), (SELECT current_setting('a' || '.b'))
                SELECT set_config('a.b', current_setting('a.b') || n, false) FROM generate_series(1, 3) n
                SELECT current_setting('a.b'), CASE n WHEN 1 THEN set_config('a.b', '2', false) END FROM generate_series(1, 2) n
                SELECT set_config('a.b', '2', false) UNION ALL SELECT current_setting('a.b')
                SELECT set_config('role', 'ana', false), current_user
                SELECT set_config('timezone', 'Asia/Tokyo', false), now()::text
                SELECT set_config('timezone', 'Asia/Tokyo', false), localtimestamp
                SELECT set_config('search_path', 'pg_catalog', false), current_schema()
                SELECT set_config('application_name', 'report', false), (SELECT setting FROM pg_settings WHERE name = 'application_name')
                """.lines().toList();
        SoftAssertions assertions = new SoftAssertions();
        for (String statement : statements) {
            assertions
                    .assertThat(client.runQuery(statement))
                    .as(statement)
                    .anyMatch(reply -> reply.contains("0A000") && reply.contains("set_config of"));
        }
        assertions.assertAll();
        assertThat(client.queryRows("SELECT current_setting('a.b'), current_user"))
                .containsExactly("1|livemirror");
    }

    @Test
    void refusesEffectsThatWouldPrecedeTheirSortOrLimit() throws IOException {
        String rows = "(SELECT m, set_config('a.b', m::text, false) FROM generate_series(2, 9) m)";
        for (String statement : List.of(
                "WITH c AS %s SELECT n FROM generate_series(2, 9) n JOIN c ON m = n LIMIT 2".formatted(rows),
                "WITH c AS %s TABLE c UNION ALL TABLE c LIMIT 2".formatted(rows),
                "SELECT n FROM generate_series(2, 9) n JOIN %s c ON m = n LIMIT 2".formatted(rows),
                "WITH c AS %s SELECT (SELECT m FROM c LIMIT 1)".formatted(rows),
                "WITH RECURSIVE r (n, v) AS (VALUES (1, ''), (2, '') UNION ALL SELECT n + 2, set_config('a.b', n::text, false) FROM r) TABLE r LIMIT 3",
                "SELECT unnest(ARRAY[(SELECT set_config('a.b', n::text, false)), (SELECT n::text)]) FROM generate_series(2, 9) n ORDER BY n DESC")) {
            assertThat(client.queryError(statement))
                    .as(statement)
                    .startsWith("0A000")
                    .contains("side effect");
        }
    }
}
