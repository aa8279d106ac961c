package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.SourceOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs {@link TextFileConnector} on a node whose class path has no other connector. */
class SourceConnectorTest extends ServerTestBase {
    @Test
    void followerResumesAtItsSavedPosition() throws Exception {
        Path file = Files.writeString(directory.resolve("primary"), "one\n");
        client.queryRows(formatCreateSource() + " PREFIX '>'");
        waitForLines(">one");
        Files.writeString(file, "two\n", StandardOpenOption.APPEND);
        waitForLines(">one", ">two");

        // A follower that read the overwritten bytes again would add rows.
        stopServer();
        Files.writeString(file, "xxx\nyyy\nthree\n");
        startServer();
        waitForLines(">one", ">two", ">three");
        Files.writeString(directory.resolve("standby"), "xxx\nyyy\nzzzzz\nfour\n");
        client.queryRows("ALTER SOURCE shard CONNECTION " + formatUrl("standby"));
        waitForLines(">one", ">two", ">three", ">four");
        assertThat(client.queryRows("SELECT kind, anomaly_count FROM system.sources"))
                .containsExactly("text_file|0");
    }

    @Test
    void finishWaitsForAReconnection() throws Exception {
        Files.writeString(directory.resolve("primary"), "one\n");
        client.queryRows(formatCreateSource());
        waitForLines("one");
        Path markerFile = Files.createFile(directory.resolve("reconnect"));
        client.queryRows("ALTER SOURCE shard FINISH");
        assertThat(markerFile).doesNotExist();
        waitForRows("SELECT state FROM system.sources", "finished");
        assertThat(client.queryRows("TABLE files.line")).containsExactly("one");
    }

    @Test
    void missingConnectorIsNamedAndItsSourceCanBeDropped() throws Exception {
        assertThat(client.queryError("CREATE SOURCE shard FROM POSTGRES 'url' PUBLICATION 'mirror'"))
                .startsWith("0A000")
                .contains("\"postgres\" is not installed", "[memory, text_file]");
        SourceOrigin origin = new SourceOrigin("postgres", "url", Map.of(), Map.of(), null, 0);
        server.getCatalogService().update(editor -> editor.createSource("shard", false, origin));
        waitForRows("SELECT error LIKE '%is not installed%' FROM system.sources", "t");
        client.queryRows("DROP SOURCE shard");
        waitForRows("SELECT name FROM system.sources");
    }

    @Test
    void refusesTheOptionOfAnotherConnector() throws IOException {
        assertThat(client.queryError(formatCreateSource() + " PUBLICATION 'mirror'"))
                .startsWith("22023")
                .contains("\"publication\"", "[staged, excluded_tables, prefix]");
    }

    @Test
    void createsThePublishedTables() throws IOException {
        client.queryRows(formatCreateSource());
        assertThat(client.queryRows("SELECT indexdef FROM pg_indexes"))
                .containsExactly("CREATE UNIQUE INDEX line_pkey ON files.line USING btree (content)");
    }

    @Test
    void refusesAnExistingTableWithAnotherKey() throws IOException {
        client.queryRows("CREATE SCHEMA files; CREATE TABLE files.line (content text, code text PRIMARY KEY)");
        assertThat(client.queryError(formatCreateSource())).startsWith("42P16").contains("[code]", "[content]");
    }

    @Test
    void actsOnTheSourceOnlyAfterCommit() throws IOException {
        client.queryRows(formatCreateSource());
        client.queryRows("BEGIN; ALTER SOURCE shard RELOAD TABLE files.line; DROP SOURCE shard; ROLLBACK");
        assertThat(server.getConnectorCalls()).containsExactly("check shard");
        client.queryRows("ALTER SOURCE shard RELOAD TABLE files.line");
        assertThat(server.getCatalogService()
                        .getCatalog()
                        .findSource("shard")
                        .origin()
                        .reloadCounts()
                        .values())
                .containsExactly(1);
        client.queryRows("ALTER SOURCE shard CONNECTION " + formatUrl("standby"));
        assertThat(directory.resolve("objects/secrets").toFile().list()).hasSize(1);
        client.queryRows("DROP SOURCE shard");
        assertThat(directory.resolve("objects/secrets").toFile().list()).isNullOrEmpty();
        assertThat(server.getConnectorCalls()).containsExactly("check shard", "change to standby", "release standby");
    }

    @Test
    void hidesThePasswordAndTheConnectorsErrors() throws Exception {
        client.queryRows("CREATE USER analyst; " + formatCreateSource());
        try (WireClient administrator = server.connect();
                WireClient analyst = server.connect("analyst")) {
            assertThat(administrator.queryRows("SELECT * FROM pg_stat_activity"))
                    .anyMatch(row -> row.contains("|CREATE SOURCE shard|"))
                    .noneMatch(row -> row.contains("secret"));
            waitForRows("SELECT error LIKE '%NoSuchFile%' FROM system.sources", "t");
            assertThat(administrator.queryRows("SELECT * FROM system.sources"))
                    .noneMatch(row -> row.contains("secret"));
            assertThat(analyst.queryRows("SELECT state, error, retained_wal_bytes FROM system.sources"))
                    .containsExactly("error|<insufficient privilege>|1024");
        }
    }

    private String formatCreateSource() {
        return "CREATE SOURCE shard FROM text_file " + formatUrl("primary");
    }

    private String formatUrl(String fileName) {
        return "'file://user:secret@localhost" + directory.resolve(fileName) + "'";
    }

    private void waitForLines(String... expectedLines) throws Exception {
        waitForRows("SELECT state, saved_sequence FROM system.sources", "active|" + expectedLines.length);
        client.queryRows("SET max_staleness = off");
        waitForRows("SELECT count(*) FROM files.line", Integer.toString(expectedLines.length));
        assertThat(client.queryRows("TABLE files.line")).containsExactlyInAnyOrder(expectedLines);
    }
}
