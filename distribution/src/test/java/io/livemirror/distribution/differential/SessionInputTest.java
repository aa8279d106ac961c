package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the values that a session gives to parameters and to time zone abbreviations with PostgreSQL's. */
class SessionInputTest {
    @AutoClose
    private static TestPostgres server;

    @AutoClose
    private static TestCluster cluster;

    private static String barrier;

    @BeforeAll
    static void mirrorTables() throws Exception {
        server = new TestPostgres();
        cluster = new TestCluster(1, "1g");
        try (Connection postgres = server.connect();
                Connection livemirror = cluster.connect(1)) {
            barrier = SampleTables.createTables(server, postgres, livemirror);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Asia/Kolkata, IST",
        "Europe/Dublin, ist",
        "Asia/Shanghai, CST",
        "Asia/Manila, PST",
        "America/Sao_Paulo, -03",
        "Europe/Berlin, +01",
        "Europe/Simferopol, MSK",
        "Europe/Minsk, MSK",
        "Asia/Seoul, KST",
        "Asia/Seoul, ART",
        "Asia/Seoul, SGT",
        "Europe/London, BST",
        "+3, +03",
        "-5.5, -05:30"
    })
    void abbreviationHasTheMeaningOfTheSessionZone(String zone, String abbreviation) throws Exception {
        String sql = """
                SELECT t AT TIME ZONE '%1$s', t::timestamptz AT TIME ZONE '%1$s', (t || ' %1$s')::timestamptz,
                       date_trunc('day', t::timestamptz, '%1$s'), date_add(t::timestamptz, '6 months', '%1$s'),
                       timestamptz '2026-07-01 12:00 %1$s', '{"2012-07-01 12:00 %1$s"}'::timestamptz[],
                       timestamp '2026-01-01' AT TIME ZONE '%1$s', make_timestamptz(2012, 1, 1, 0, 0, 0, '%1$s'),
                       (SELECT max(s) FROM generate_series(t::timestamptz, t + interval '1 year', '5 months', '%1$s') s)
                FROM unnest('{1958-01-01, 2008-01-15, 2012-07-01, 2026-01-01}'::timestamp[]) t""".formatted(abbreviation);
        // The second session shares the first one's plan.
        for (String sessionZone : List.of(zone, "UTC")) {
            assertSameRows("SELECT", sql, sessionZone);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (numeric(10,2), numeric(3,1)[]) | $1, $2 | 1.004, '{1.26}'
            (timestamp(0), char, varchar(1)) | $1, $2, $3 | '2027-01-06 10:00:00.7', 'DE', 'DE'
            (status) | $1, c_status = $1 | 'new'::status
            "" | c_citext LIKE $1, c_citext = $1 | 'A@b.c'
            "" | strpos(c_citext, $1), c_text = $1 | 'b'
            "" | replace(c_citext, $1, $2), pg_typeof($2) | 'b', 'x'
            "" | split_part(c_citext, $1, $2), c_text = $1 | 'b', '1'
            "" | regexp_match(c_citext, $1), translate(c_citext, $2, $3) | 'b', 'b', 'x'
            "" | $1 BETWEEN c_date AND $2 | '2027-01-07', '2027-01-08'
            "" | $1 BETWEEN SYMMETRIC c_int4 AND $2 | '9', '10'
            "" | c_numeric BETWEEN $1 AND 9, id / $1 | '4'
            "" | (c_numeric, id) > ($1, 0), id / $1 | '4'
            "" | CASE c_numeric WHEN $1 THEN 1 END, id / $1 | '4'
            "" | $1 IN (SELECT 1.5), id / $1 | '4'
            "" | lag(1.5, 1, $1) OVER (ORDER BY id), id / $1 | '4'
            "" | (SELECT sum(n) FROM (SELECT $1 UNION ALL SELECT 1.5) t (n)), id / $1 | '4'
            "" | (SELECT sum(n) FROM (VALUES ($1), (1.5)) t (n)), id / $1 | '4'
            "" | (SELECT count(*) FROM generate_series($1, 4.5)), id / $1 | '4'
            "" | sum(id / $1) FILTER (WHERE 9.5 > $1) OVER () | '4'
            "" | count(*) OVER (PARTITION BY c_numeric > $1), id / $1 | '4'
            "" | (SELECT count(*) OVER (PARTITION BY 1.5 > $1)), id / $1 | '4'
            "" | (SELECT sum(n) FROM (SELECT $1 HAVING count(*) > 0 UNION ALL SELECT 1.5) t (n)) | '4'
            "" | $1 IN (c_numeric, 2.5), nullif(id, $2), coalesce($3, c_date), ARRAY[id, $4], pg_typeof($1), pg_typeof($2), pg_typeof($3), pg_typeof($4) | '4', '4', '2027-01-06', '4'
            "" | c_ints[$1], c_jsonb[$2], id = ANY ($3), extract(year FROM c_date + $4::int), pg_typeof($1), pg_typeof($2), pg_typeof($3) | '1', 'a', '{4}', '0'
            "" | (SELECT count(*) OVER (ORDER BY id::int8 RANGE $1 PRECEDING)), pg_typeof($1) | '4'
            "" | ntile($1) OVER (ORDER BY id) | '4'
            "" | c_numeric BETWEEN $1 AND $1 + 1, pg_typeof($1) | '4'
            "" | c_citext = $1 COLLATE "C", $2 COLLATE "C", $3 = ANY (ARRAY['a'::char(3)]) | 'ABC', 'a', 'a '
            "" | date($1), cidr($2), oid($3), pg_typeof($3), regclass($4), pg_typeof($4) | '2027-01-06 23:30-05', '10.1.2.3/8', '1', 'edge'
            "" | 'ABC' LIKE ANY (ARRAY[c_citext]), $1 ~ ANY (ARRAY['b'::citext]), c_citext LIKE ANY ($2), pg_typeof($2) | 'ABC', '{abc}'
            "" | (SELECT string_agg(n, $1 COLLATE "de-x-icu") < 'Z' FROM unnest('{a}'::text[]) n) | ','
            "" | c_citext = $1 COLLATE "POSIX" COLLATE "C", 'a'::char(3) = $2 COLLATE "C" COLLATE "C", $3 COLLATE "C" COLLATE "de-x-icu" < 'Z' | 'ABC', 'a ', 'a'
            "" | strpos(c_citext, $1 COLLATE "C"), 'abc'::citext = $1 | 'ABC'
            "" | $1 COLLATE "C" BETWEEN 'A'::citext AND 'C' | 'b'
            """)
    void parameterHasPostgresType(String types, String outputs, String arguments) throws Exception {
        assertSameRows(
                "PREPARE query %s AS SELECT id, %s FROM %s".formatted(types, outputs, SampleTables.EDGE_TABLE),
                "EXECUTE query (" + arguments + ")",
                "UTC");
    }

    private static void assertSameRows(String preparation, String sql, String zone) throws Exception {
        try (Connection postgres = server.connect();
                Connection livemirror = cluster.connect(1)) {
            Sql.execute(livemirror, barrier);
            Sql.execute(postgres, preparation);
            Sql.execute(livemirror, preparation);
            QueryComparer.Comparison comparison = new QueryComparer(postgres, livemirror)
                    .compareAnswers(new GeneratedQuery(sql, zone, false, true, true));
            assertThat(comparison.verdict()).as("%s", comparison.report()).isEqualTo(Verdict.SAME_ROWS);
        }
    }
}
