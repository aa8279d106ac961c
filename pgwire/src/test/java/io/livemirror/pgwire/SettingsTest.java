package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.RoleDefinition;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ways to set a setting, their precedence and their transactional scope. */
class SettingsTest extends ServerTestBase {
    @Test
    void valuesAreNormalized() throws IOException {
        Map<String, String> expectedValues = Map.of(
                "max_staleness = 50", "50ms",
                "max_staleness = '0.5 S'", "500ms",
                "max_staleness = '120 seconds'", "2min",
                "max_staleness = 0", "0",
                "max_staleness = off", "off",
                "min_snapshot_timestamp = 1799229600000123", "2027-01-06 10:00:00.000123+00",
                "min_snapshot_timestamp = '2027-01-06T12:00:00+02'", "2027-01-06 10:00:00+00",
                "snapshot_sources = ' a,b '", "a, b",
                "aggregate_cache = false", "off",
                "query_memory_limit = '2048kB'", "2MB");
        for (Map.Entry<String, String> entry : expectedValues.entrySet()) {
            String name = entry.getKey().substring(0, entry.getKey().indexOf(' '));
            assertThat(client.queryRows("SET " + entry.getKey() + "; SHOW " + name))
                    .containsExactly(entry.getValue());
        }
    }

    @Test
    void invalidValuesNameTheSetting() throws IOException {
        assertThat(client.queryError("SET max_staleness = '-1ms'"))
                .startsWith("22023")
                .contains("max_staleness", "-1ms");
        assertThat(client.queryError("SELECT /*+ max_staleness(fast) */ 1"))
                .startsWith("22023")
                .contains("fast");
        assertThat(client.queryError("SET timezone = 'EST5EDT,M3.2.0,M11.1.0'")).startsWith("0A000");
        assertThat(client.queryError("SET max_stale = 1")).startsWith("42704").contains("max_stale");
        assertThat(client.queryError("SET server_version = 1")).startsWith("55P02");
        assertThat(client.queryError("SET DateStyle = 'German'")).startsWith("0A000");
        assertThat(client.queryError("ALTER ROLE livemirror SET staleness_wait = 'long'"))
                .startsWith("22023");
    }

    @Test
    void settingThatOnlyPostgresHasIsUnsupported() throws IOException {
        for (String statement : List.of(
                "SET lc_monetary = 'C'",
                "RESET LC_MONETARY",
                "SHOW lc_monetary",
                "ALTER ROLE livemirror SET lc_monetary = 'C'",
                "SELECT set_config('lc_monetary', 'C', true)",
                "SELECT current_setting('lc_monetary')")) {
            assertThat(client.queryError(statement)).startsWith("0A000").containsIgnoringCase("lc_monetary");
        }
        assertThat(client.queryError("SELECT current_setting('lc_money')")).startsWith("42704");
    }

    @Test
    void connectionOptionsOverrideTheRoleAndResetReturnsToThem() throws IOException {
        client.queryRows(
                "ALTER ROLE livemirror SET max_staleness = '1s'; ALTER ROLE livemirror SET staleness_wait = '2s'");
        try (WireClient session =
                server.connect("livemirror", "options", "-c max_staleness=50ms --snapshot-sources=a,\\ b")) {
            String show = "SHOW max_staleness; SHOW staleness_wait; SHOW snapshot_sources";
            assertThat(session.queryRows(show)).containsExactly("50ms", "2s", "a, b");
            session.queryRows("SET max_staleness = off; SET staleness_wait = 0; SET snapshot_sources = ''");
            assertThat(session.queryRows("RESET ALL; " + show)).containsExactly("50ms", "2s", "a, b");
        }
    }

    @Test
    void localValuesEndWithTheTransaction() throws IOException {
        assertThat(client.queryRows("BEGIN; SET max_staleness = 1; SET LOCAL max_staleness = 2; SHOW max_staleness"))
                .containsExactly("2ms");
        assertThat(client.queryRows("COMMIT; SHOW max_staleness")).containsExactly("1ms");
        client.queryError("SET max_staleness = 3; SELECT 1 / 0");
        assertThat(client.queryRows("SELECT current_setting('max_staleness')")).containsExactly("1ms");
    }

    @Test
    void changesAndTheirRollbackAreReported() throws IOException {
        assertThat(client.runQuery("BEGIN; SET TIME ZONE 'europe/berlin'")).contains("S TimeZone=Europe/Berlin");
        assertThat(client.runQuery("ROLLBACK")).containsExactly("C ROLLBACK", "S TimeZone=UTC", "Z I");
    }

    @Test
    void preparedStatementKeepsTheTimeZoneOfItsConstants() throws IOException {
        String query =
                "SELECT timestamptz '2027-01-06 00:00', timestamp '2027-01-06 00:00'::timestamptz, 'today'::timestamptz = current_date";
        client.queryRows("PREPARE constants AS " + query + "; SET TimeZone = 'Asia/Tokyo'");
        assertThat(client.queryRows("EXECUTE constants"))
                .containsExactly("2027-01-06 09:00:00+09|2027-01-06 00:00:00+09|t");
        assertThat(client.queryRows(query)).containsExactly("2027-01-06 00:00:00+09|2027-01-06 00:00:00+09|t");
    }

    @Test
    void preparedInsertKeepsTheTimeZoneOfItsConstants() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows("CREATE TEMP TABLE event (created_at timestamptz)");
        client.sendMessage('P', "add_event", "INSERT INTO event VALUES ('2027-01-06 00:00')", (short) 0);
        client.queryRows("SET TimeZone = 'Asia/Tokyo'");
        client.sendMessage('B', "", "add_event", (short) 0, (short) 0, (short) 0);
        client.sendMessage('E', "", 0);
        assertThat(client.queryRows("TABLE event")).containsExactly("2027-01-06 09:00:00+09");
    }

    @Test
    void firstStatementHasTheTimestampOfItsTransaction() throws IOException {
        String query = "SELECT now() = statement_timestamp() FROM pg_sleep(0.001)";
        assertThat(client.queryRows(query)).containsExactly("t");
        client.queryRows("BEGIN; " + query);
        assertThat(client.queryRows(query)).containsExactly("f");
    }

    @Test
    void readOnlyTransactionBecomesWritableOnlyBeforeAQueryOrASavepoint() throws IOException {
        for (String statement : List.of("SAVEPOINT first", "SELECT 1")) {
            client.queryRows("BEGIN READ ONLY; " + statement + "; SET TRANSACTION READ ONLY");
            assertThat(client.queryError("SET TRANSACTION READ WRITE")).startsWith("25001");
            client.queryRows("ROLLBACK");
        }
        client.queryRows("BEGIN READ ONLY; SET TRANSACTION READ WRITE; SAVEPOINT first; SET TRANSACTION READ WRITE");
        client.queryRows("SELECT 1; SET TRANSACTION READ ONLY; ROLLBACK TO first");
        assertThat(client.queryRows("SHOW transaction_read_only")).containsExactly("off");
    }

    @Test
    void prefixedSettingIsRefused() throws IOException {
        for (String statement : List.of(
                "SET livemirror.max_staleness = '1ms'",
                "SET LOCAL LiveMirror.excluded_sources = east",
                "SET livemirror.max_stalenes = '1ms'",
                "SELECT set_config('livemirror.max_staleness', '1ms', false)",
                "ALTER ROLE livemirror SET livemirror.max_staleness = '1ms'")) {
            assertThat(client.queryError(statement)).startsWith("42704").contains("reserved");
        }
        assertThat(client.queryRows("SET app.max_staleness = 'x'; SHOW app.max_staleness"))
                .containsExactly("x");
    }

    @Test
    void prefixedLimitThatARoleHasStoredApplies() throws IOException {
        client.queryRows("CREATE USER ana");
        server.catalogService.update(editor -> {
            RoleDefinition role = editor.getCatalog().findRole("ana");
            editor.putRole(new RoleDefinition(
                    role.id(),
                    role.name(),
                    false,
                    true,
                    null,
                    Map.of("livemirror.max_staleness", "50ms", "livemirror.other", "1"),
                    role.grants()));
        });
        try (WireClient ana = server.connect("ana")) {
            assertThat(ana.queryRows("SHOW max_staleness")).containsExactly("50ms");
        }
        client.queryRows("ALTER ROLE ana RESET max_staleness");
        try (WireClient ana = server.connect("ana")) {
            assertThat(ana.queryRows("SHOW max_staleness")).containsExactly("off");
        }
    }

    @Test
    void misspelledHintIsRefused() throws IOException {
        for (String hint : List.of(
                "/*+ max_stalenes(50ms) */",
                "/*+ max-staleness(50ms) */",
                "/*+ max_staleness=50ms */",
                "/*+ SeqScan(t) staleness(50ms) */",
                "/*+ Set(max_staleness 50ms) */",
                "/*+ excluded_sources(east) */",
                "/* + max_staleness(50ms) */",
                "/* max_staleness(50ms) */",
                "--+ max_staleness(50ms)\n")) {
            assertThat(client.queryError("SELECT " + hint + " 1"))
                    .as(hint)
                    .startsWith("42601")
                    .contains("max_staleness(50ms)");
        }
        for (String comment : List.of(
                "/*+ SeqScan(t) Leading((a b) c), max_staleness(1s) */",
                "/*++++++*/",
                "/* no max_staleness(50ms) here */",
                "-- /*+ max_staleness(50ms) */\n")) {
            assertThat(client.queryRows("SELECT " + comment + " 1")).containsExactly("1");
        }
    }
}
