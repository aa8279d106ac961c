package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares groupings, windows and joins with PostgreSQL, on enough rows for sampling, partitioning and spilling. */
class LargeAggregationTest {
    private static final List<String> SOURCE_NAMES = List.of("s0", "s1", "s2");
    private static final String DEFINITION = """
            CREATE TABLE visit (id bigint PRIMARY KEY, order_id bigint, customer_id integer, page text, session_id uuid, kind text,
              amount numeric(24,3), score float8, visited_at timestamptz)""";

    /** Some orders are in two sources. A few unique customers have the highest amounts, which a sample can miss. */
    private static final String INSERTION = """
            SELECT setseed(0.5);
            INSERT INTO visit
            SELECT id, nullif(id / 3, 77), CASE WHEN id % 40009 = 1 THEN -id ELSE nullif(floor(power(1e6, random())), 2) END,
              nullif('/page/' || floor(power(1e7, random())), '/page/3'), md5((id % 70001)::text)::uuid, nullif('k' || id % 7, 'k0'),
              CASE WHEN id % 40009 = 1 THEN 1e19 + id WHEN id = 6 THEN -1e20 ELSE round((random() * 100 - 10)::numeric, (id % 4)::integer) END,
              CASE WHEN id = 9 THEN 'NaN' WHEN id % 11 > 0 THEN random() - 0.5 END, to_timestamp(1.7e9 + id * 7.3)
            FROM generate_series(1, 180000) id""";

    private static final String TOP_PAGES =
            "SELECT page, count(*), max(amount) FROM visit GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 8";
    /** A bucket's total ignores the FILTER, so any sample leaves buckets for a second scan. */
    private static final String FILTERED_TOP_PAGES =
            "SELECT page, count(*) FILTER (WHERE id % 5000 = 0) FROM visit GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 8";

    /** The rows of each are compared by their number and a checksum. */
    private static final String QUERIES = """
            SELECT customer_id, kind, count(score) FROM visit GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30
            SELECT page, sum(order_id) FROM visit GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
            SELECT page, sum(-order_id) FROM visit GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10
            SELECT customer_id, sum(amount) FROM visit WHERE id > 2 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9 OFFSET 1
            SELECT page, count(*) FROM visit GROUP BY 1 HAVING count(*) < 100 ORDER BY 2 DESC, 1 LIMIT 5
            SELECT session_id, sum(customer_id), avg(amount) FROM visit GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
            SELECT session_id, kind, count(*), min(page), max(score) FROM visit GROUP BY 1, 2
            SELECT order_id, sum(amount), min(visited_at), count(score) FROM visit GROUP BY 1
            SELECT amount, count(*) FROM visit GROUP BY 1
            SELECT id * 7919 % 12007, sum(order_id), sum(id * 6e12::bigint), avg(nullif(id % 3, 0)) FROM visit GROUP BY 1
            SELECT extract(doy FROM visited_at::date + customer_id), floor(amount / 0.7), ceil(amount / 3), trunc(amount / 8) FROM visit WHERE id % 4 = 0
            SELECT id, row_number() OVER (PARTITION BY session_id, kind ORDER BY id) FROM visit
            SELECT kind, count(DISTINCT session_id) FROM visit GROUP BY 1
            SELECT id FROM visit JOIN (SELECT kind, avg(customer_id) AS average FROM visit GROUP BY 1) k USING (kind) WHERE customer_id > 2 * average
            SELECT id FROM visit a WHERE NOT EXISTS (SELECT FROM visit b WHERE b.customer_id = a.id)
            SELECT left(split_part(b.page, '/', 3), 2), count(*), sum(a.id * 2 - b.id * length(a.kind)) FROM visit a JOIN visit b ON a.id % 5000 = b.order_id WHERE b.id < 20000 GROUP BY 1
            SELECT extract(epoch FROM date_trunc('minute', visited_at)), count(*) FROM visit GROUP BY 1
            SELECT kind, count(DISTINCT customer_id), count(DISTINCT order_id) FROM visit GROUP BY 1
            SELECT count(DISTINCT customer_id), percentile_disc(0) WITHIN GROUP (ORDER BY amount) FROM visit
            SELECT kind, percentile_disc(1) WITHIN GROUP (ORDER BY amount), percentile_disc(0.3) WITHIN GROUP (ORDER BY amount) FROM visit GROUP BY 1
            SELECT customer_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY score), percentile_disc(0.9) WITHIN GROUP (ORDER BY visited_at::date) FROM visit GROUP BY 1
            SELECT page, string_agg(kind, '' ORDER BY id) FROM visit GROUP BY 1
            SELECT id, lag(kind, 1, 'none') OVER w, sum(amount + 1) OVER w FROM visit WINDOW w AS (PARTITION BY customer_id ORDER BY id)
            SELECT id, rank() OVER (ORDER BY amount DESC) FROM visit
            SELECT b.kind, count(*), max(b.page), sum(b.amount) FROM visit a JOIN visit b ON a.customer_id = b.id GROUP BY 1
            SELECT id FROM visit WHERE score > 0.2 AND customer_id IN (SELECT id FROM visit WHERE id % 97 = 1)
            SELECT id FROM visit WHERE order_id IN (SELECT id FROM visit WHERE id % 97 = 1)
            SELECT id FROM visit WHERE session_id || page || kind ~ '[a-c]{3}[0-4]+-|[37]k[12]$'
            """;

    @Test
    void matchesPostgres() throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(3)) {
            loadRows(databases);
            Sql.execute(databases.livemirror, "SET exchange_min_rows = 0; SET aggregate_cache = off");
            compareQueries(databases);
            assertThat(databases.explainQuery(TOP_PAGES))
                    .contains("Group buckets skipped")
                    .doesNotContain("rescanned");
            assertThat(databases.explainQuery(FILTERED_TOP_PAGES)).contains("Group buckets rescanned");
            Sql.execute(databases.livemirror, "SET exchange_min_rows = 40000; SET aggregate_cache = on");
            compareQueries(databases);
            compareQueries(databases);
            databases.cluster.setScanWorkerCount(2);
            Sql.execute(databases.livemirror, "SET scan_stripe_rows = 1000; SET aggregate_cache = off");
            databases.waitForCounter("SELECT max(score) FROM visit", "Fragments on scan workers: 2");
            compareQueries(databases);
        }
    }

    private static void compareQueries(DifferentialDatabases databases) throws SQLException {
        for (String query : Stream.concat(Stream.of(TOP_PAGES, FILTERED_TOP_PAGES), QUERIES.lines())
                .toList()) {
            databases.compareChecksums(query);
        }
        databases.checkComparisons();
    }

    private static void loadRows(DifferentialDatabases databases) throws SQLException {
        databases.executeOnBoth("SET TimeZone = 'UTC'");
        Sql.execute(databases.postgres, DEFINITION + "; " + INSERTION + "; ANALYZE");
        Sql.execute(databases.livemirror, DEFINITION + " SHARD KEY (order_id)");
        for (String sourceName : SOURCE_NAMES) {
            Sql.execute(databases.livemirror, "CREATE SOURCE " + sourceName);
        }
        databases.applyChanges(
                SOURCE_NAMES,
                sources -> databases.forEachRow(
                        "visit",
                        "SELECT * FROM visit ORDER BY id",
                        (row, result) -> sources.get(
                                        (result.getInt("order_id") + result.getInt("id") % 1000 / 999) % sources.size())
                                .insert(row)));
    }
}
