package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestTools;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code livemirror source load}, and pushed logs that continue it across schema changes. */
class FileLoadTest {
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(1, "1g");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws Exception {
        cluster.execute(
                "CREATE TABLE item (id bigint PRIMARY KEY, note text, price numeric(7,2) DEFAULT 9); CREATE SOURCE shard");
    }

    @AfterEach
    void dropTable() throws Exception {
        cluster.execute("DROP TABLE item; DROP SOURCE shard");
    }

    @Test
    void csvAsASpreadsheetSavesItReplacesTheRows() throws Exception {
        load(writeFile("old.csv", "id\n99\n")).requireSuccess();
        Path first = writeFile("first.csv", "\uFEFF\"ID\",Note\r\n1,\"a,\"\"b\"\"\nü\"\r\n\r\n2,\"\"\r\n3,");
        assertThat(load(first, writeFile("second.csv", "price,id,\n1.5,4,\n,,\n  \n"))
                        .requireSuccess())
                .isEqualTo("{\"row_count\":4,\"saved_sequence\":2}\n");
        waitForRows("TABLE item ORDER BY id", "1|a,\"b\"\nü|9.00", "2||9.00", "3|null|9.00", "4|null|1.50");
    }

    @Test
    void headerDeterminesTheSeparatorAndThePadding() throws Exception {
        load(
                        writeFile("semicolon.csv", "id;note\n1; a,b\n"),
                        writeFile("tab.csv", "id\tnote\n2.0\tc;d\n"),
                        writeFile("padded.csv", "id, note\n3, \"e, f\"\n4, g\n5, \n"))
                .requireSuccess();
        waitForRows("SELECT id, note FROM item ORDER BY id", "1| a,b", "2|c;d", "3|e, f", "4|g", "5|null");
    }

    @Test
    void invalidFileNamesItsCauseAndIsNeverShownInPart() throws Exception {
        assertThat(load(writeFile("header.csv", "id,colour\n")).requireFailure())
                .contains("header.csv", "no column \"colour\"");
        assertThat(load(writeFile("fields.csv", "id,note\n1\n")).requireFailure())
                .contains("line 2", "field count is 1");
        assertThat(load(writeFile("text.parquet", "id\n1\n")).requireFailure()).contains("not a valid Parquet file");
        assertThat(load(Files.writeString(
                                directory.resolve("latin.csv"), "id,note\n1,ü\n", StandardCharsets.ISO_8859_1))
                        .requireFailure())
                .contains("UTF-8");
        assertThat(load(writeFile("colon.csv", "id:note\n")).requireFailure()).contains("--delimiter");
        cluster.execute("ALTER TABLE item ADD due date");
        assertThat(load(writeFile("date.csv", "id,due\n1,06/01/2027\n")).requireFailure())
                .contains("line 2", "YYYY-MM-DD");
        load(writeFile("good.csv", "id\n1\n")).requireSuccess();
        String manyRows =
                IntStream.range(0, 30_000).mapToObj(id -> id + "\n").collect(Collectors.joining("", "id\n", "x\n"));
        assertThat(load(writeFile("value.csv", manyRows)).requireFailure())
                .contains("line 30002", "column \"id\"", "\"x\"");
        assertThat(load(writeFile("first.csv", "id\n5\n6\n"), writeFile("second.csv", "id\n7\n05\n"))
                        .requireFailure())
                .contains("second.csv", "line 3", "same primary key");
        assertThat(load(writeFile("null.csv", "id,note\n2,\\N\n")).requireFailure())
                .contains("line 2", "--null");
        assertThat(load(writeFile("thousands.csv", "id,price\n2,\"1,250\"\n")).requireFailure())
                .contains("decimals or thousands");
        waitForRows("SELECT id FROM item", "1");
    }

    @Test
    void compressedCsvWithASeparatorLineAndDecimalCommas() throws Exception {
        Path file = directory.resolve("items.csv.gz");
        try (GZIPOutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write("\uFEFFsep=;\r\nid;note;price\r\n1;2,5;-1,25\r\n".getBytes(StandardCharsets.UTF_8));
        }
        load(file).requireSuccess();
        waitForRows("TABLE item", "1|2,5|-1.25");
    }

    @Test
    void damagedHeaderOfALaterGzipMemberIsAnError() throws Exception {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        int lastOffset = 0;
        for (String text : List.of("id\n1\n", "2\n")) {
            lastOffset = members.size();
            try (GZIPOutputStream output = new GZIPOutputStream(members)) {
                output.write(text.getBytes(StandardCharsets.UTF_8));
            }
        }
        byte[] content = members.toByteArray();
        load(Files.write(directory.resolve("whole.csv.gz"), content)).requireSuccess();
        content[lastOffset] ^= 1;

        assertThat(load(Files.write(directory.resolve("damaged.csv.gz"), content))
                        .requireFailure())
                .contains("damaged.csv.gz");
        waitForRows("SELECT id FROM item ORDER BY 1", "1", "2");
    }

    @Test
    void dateWithCommasIsAmbiguous() throws Exception {
        cluster.execute("ALTER TABLE item ADD day date");

        assertThat(load(writeFile("commas.csv", "id,day\n1,\"06,01,2027\"\n")).requireFailure())
                .contains("is ambiguous");
    }

    @Test
    void nullOptionNamesTheTextOfNull() throws Exception {
        load(List.of("--null", "\\N"), writeFile("null.csv", "id,note\n1,\\N\n2,\"\\N\"\n3,\n"))
                .requireSuccess();
        waitForRows("SELECT id, note FROM item ORDER BY id", "1|null", "2|\\N", "3|");
    }

    @Test
    void blankRowIsLoadedOnlyIfItIsMarkedAsData() throws Exception {
        cluster.execute("DROP TABLE item; CREATE TABLE item (code text PRIMARY KEY, note text)");
        cluster.execute("ALTER TABLE item SET SOURCE shard MIGRATED AT SEQUENCE 1");
        List<String> options = List.of("--null", "NULL");
        for (String suffix : List.of("", "\r\n", "\r\nb,c\r\n")) {
            assertThat(load(options, writeFile("single.csv", "code,note\r\na,\"x\ny\"\r\n\r\n," + suffix))
                            .requireFailure())
                    .contains("single.csv", "line 5", "blank row");
        }
        assertThat(load(writeFile("spaces.csv", "code,note\n , \n")).requireFailure())
                .contains("line 2", "blank row");
        load(options, writeFile("quoted.csv", "code,note\n,\na,NULL\n,\n,,\n\"\","))
                .requireSuccess();
        waitForRows("TABLE item ORDER BY code", "|", "a|null");
        load(options, writeFile("null.csv", "code,note\n,NULL\n")).requireSuccess();
        waitForRows("TABLE item", "|null");
    }

    @Test
    void emptyLineOfASingleColumnCanBeAnEmptyString() throws Exception {
        cluster.execute("DROP TABLE item; CREATE TABLE item (code text PRIMARY KEY)");
        cluster.execute("ALTER TABLE item SET SOURCE shard MIGRATED AT SEQUENCE 1");
        Path file = writeFile("column.csv", "\ncode\na\n\nb\n");
        assertThat(load(List.of("--null", "NULL"), file).requireFailure()).contains("line 4", "blank row");
        load(file).requireSuccess();
        waitForRows("TABLE item ORDER BY code", "a", "b");
    }

    @Test
    void parquetOfAnotherWriterInEveryCompression() throws Exception {
        cluster.execute("""
                ALTER TABLE item ADD b boolean, ADD r real, ADD big numeric(30,2), ADD day date, ADD tm time, ADD ts timestamp,
                    ADD ns timestamptz, ADD u uuid, ADD bytes bytea, ADD unsigned bigint""");
        List<Path> files = new ArrayList<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            for (String codec : List.of("snappy", "zstd", "gzip", "lz4_raw", "uncompressed")) {
                files.add(directory.resolve(codec + ".parquet"));
                Sql.execute(duckDb, """
                        COPY (SELECT i + %d AS id, CASE WHEN i %% 2 = 0 THEN 'ü' END AS note, -1.25 AS price, true AS b, 0.1::real AS r,
                            '-1234567890123456789012345678.91'::decimal(30,2) AS big, DATE 'infinity' AS day, TIME '10:00:00.000001' AS tm,
                            TIMESTAMP '1969-12-31 23:59:59.5' AS ts, '2027-01-06 10:00:00.0000016'::timestamp_ns AS ns,
                            'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid AS u, unhex('00ff') AS bytes, 4294967295::uinteger AS unsigned
                        FROM range(5000) t (i)) TO '%s' (COMPRESSION %s, ROW_GROUP_SIZE 2048)""".formatted(files.size() * 5000, files.getLast(), codec));
            }
        }
        load(files.toArray(Path[]::new)).requireSuccess();
        waitForRows(
                "SELECT count(*), count(note), price, b, r, big, day, tm, ts, ns, u, bytes, unsigned FROM item GROUP BY 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13",
                "25000|12500|-1.25|t|0.1|-1234567890123456789012345678.91|infinity|10:00:00.000001|1969-12-31 23:59:59.5"
                        + "|2027-01-06 10:00:00.000002+00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|\\x00ff|4294967295");
    }

    @Test
    void csvValueIsLoadedAsMeantOrRefused() throws Exception {
        cluster.execute("""
                DROP TABLE item; CREATE TABLE item (code text, size numeric DEFAULT 0, fee money, days date[], PRIMARY KEY (code, size));
                ALTER TABLE item SET SOURCE shard MIGRATED AT SEQUENCE 1""");
        Map<String, String> causesByContent = Map.of(
                "code;fee\na;1,250\n", "decimals or thousands",
                "code;fee\na;$1,25\n", "does not separate groups",
                "code;fee\na;$,25\n", "does not separate groups",
                "code;fee\na;1.234,56\n", "does not separate groups",
                "code;size\na;1.250\nb;2,5\n", "has decimal commas",
                "code,days\na,{06/01/2027}\n", "YYYY-MM-DD",
                "code,size\na,1.0\na,1.00\n", "same primary key");
        for (Map.Entry<String, String> refusal : causesByContent.entrySet()) {
            assertThat(load(writeFile("refused.csv", refusal.getKey())).requireFailure())
                    .contains(refusal.getValue());
        }
        load(
                        writeFile("semicolon.csv", "code;fee\na;1,25\n\"\";\n;\n"),
                        writeFile("comma.csv", "code,fee\nb,\"1,250\"\n"))
                .requireSuccess();
        waitForRows("SELECT code, fee FROM item ORDER BY 1", "|null", "a|$1.25", "b|$1,250.00");
    }

    @Test
    void parquetTimestampKeepsItsLocalTime() throws Exception {
        cluster.execute("ALTER TABLE item ADD day date, ADD ts timestamp, ADD tz timestamptz");
        Path file = directory.resolve("zoned.parquet");
        Commands.run(
                        new ProcessBuilder(
                                TestTools.findProgram("adbc-client", "python").toString(), "-", file.toString()),
                        """
                        import sys, pyarrow as a, pyarrow.parquet
                        named, offset = (a.array([1799161200], a.timestamp("s", zone)) for zone in ("Asia/Tokyo", "-03:30"))
                        a.parquet.write_table(a.table({"id": [1], "day": named, "ts": offset, "tz": named,
                            "note": a.array([1799161200], a.timestamp("s"))}), sys.argv[1])
                        """)
                .requireSuccess();
        load(file).requireSuccess();
        waitForRows(
                "SELECT day, ts, tz, note FROM item",
                "2027-01-06|2027-01-05 11:30:00|2027-01-05 15:00:00+00|2027-01-05 15:00:00");
    }

    @Test
    void legacyParquetTimestampKeepsItsLocalTimeInAZoneOfAnyLetterCase() throws Exception {
        cluster.execute("ALTER TABLE item ADD day date, ADD ts timestamp");
        Path file = directory.resolve("legacy.parquet");
        Commands.run(
                        new ProcessBuilder(
                                TestTools.findProgram("adbc-client", "python").toString(), "-", file.toString()),
                        """
                        import sys, pyarrow as a, pyarrow.parquet
                        day, ts = (a.array([1799161200], a.timestamp("s", zone)) for zone in ("Asia/Tokyo", "utc"))
                        a.parquet.write_table(a.table({"id": [1], "day": day, "ts": ts}), sys.argv[1], use_deprecated_int96_timestamps=True)
                        """)
                .requireSuccess();
        load(file).requireSuccess();
        waitForRows("SELECT day, ts FROM item", "2027-01-06|2027-01-05 15:00:00");
    }

    @Test
    void parquetValuesFollowTheColumnsType() throws Exception {
        cluster.execute("ALTER TABLE item ADD span interval, ADD amount numeric, ADD ts timestamp, ADD missing text");
        Path file = directory.resolve("arrow.parquet");
        Commands.run(
                        new ProcessBuilder(
                                TestTools.findProgram("adbc-client", "python").toString(), "-", file.toString()),
                        """
                        import sys, pyarrow as a, pyarrow.parquet
                        a.parquet.write_table(a.table({"id": [1e15 + 1], "note": [b"created"], "span": a.array([-7_200_001], a.duration("ms")),
                            "amount": a.array([19.99], a.float32()), "ts": a.array([2**63 - 1], a.timestamp("ns")), "missing": [None]}), sys.argv[1])
                        """)
                .requireSuccess();
        load(file).requireSuccess();
        waitForRows(
                "SELECT id, note, span, amount, ts, missing FROM item",
                "1000000000000001|created|-02:00:00.001|19.99|2262-04-11 23:47:16.854776|null");
    }

    @Test
    void parquetFloatsAndDurationsKeepTheirValues() throws Exception {
        cluster.execute("ALTER TABLE item ADD scaled numeric(14,4), ADD amount numeric, ADD fee money, ADD at time");
        Path file = directory.resolve("exact.parquet");
        Path invalidFile = directory.resolve("negative.parquet");
        Commands.run(
                        new ProcessBuilder(
                                TestTools.findProgram("adbc-client", "python").toString(),
                                "-",
                                file.toString(),
                                invalidFile.toString()),
                        """
                        import sys, pyarrow as a, pyarrow.parquet
                        floats = a.array([1234567.25, 12345.67], a.float32())
                        for path, seconds in zip(sys.argv[1:], [86400, -1]):
                            a.parquet.write_table(a.table({"id": [1, 2], "scaled": floats, "amount": floats, "fee": floats,
                                "at": a.array([1800, seconds], a.duration("s"))}), path)
                        """)
                .requireSuccess();
        load(file).requireSuccess();
        waitForRows(
                "SELECT scaled, amount, fee::numeric, at::text FROM item ORDER BY id",
                "1234567.2500|1234567.25|1234567.25|00:30:00",
                "12345.6700|12345.67|12345.67|24:00:00");
        assertThat(load(invalidFile).toString()).contains("load it into an interval column");
    }

    @Test
    void logOfAShardThatHasNotMigratedUsesFormerColumnNames() throws Exception {
        load(writeFile("rows.csv", "id,note\n1,a\n")).requireSuccess();
        cluster.execute("ALTER TABLE item RENAME note TO remark; ALTER TABLE item DROP price");
        cluster.ingest("shard", """
                {"op":"begin","sequence":2,"commit_timestamp":1000}
                {"op":"insert","table":"item","row":{"id":2,"price":{"any":[1]},"note":"old name"}}
                {"op":"update","table":"item","row":{"id":1,"remark":"new name"}}
                {"op":"commit"}
                """).requireSuccess();
        waitForRows("TABLE item ORDER BY id", "1|new name", "2|old name");
    }

    private Path writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content);
    }

    private static CommandResult load(Path... files) throws IOException {
        return load(List.of(), files);
    }

    private static CommandResult load(List<String> options, Path... files) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "source",
                "load",
                "--servers",
                cluster.getIngestAddresses().getFirst(),
                "--source",
                "shard",
                "--table",
                "item"));
        arguments.addAll(options);
        List.of(files).forEach(file -> arguments.add(file.toString()));
        return Commands.runLivemirror(arguments.toArray(String[]::new));
    }

    private static void waitForRows(String sql, String... expectedRows) {
        waitUntil(() -> assertThat(cluster.queryRows(sql)).containsExactly(expectedRows));
    }
}
