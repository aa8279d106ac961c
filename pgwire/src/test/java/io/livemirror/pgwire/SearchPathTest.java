package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.RoleDefinition;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The syntax of {@code search_path}. The expected values are those of PostgreSQL 18, except for the stored values of earlier releases. */
class SearchPathTest extends ServerTestBase {
    private static final String READ_PATH = "SELECT schema_name, current_setting('search_path') FROM report";

    @BeforeEach
    void createSchemas() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        for (String name : List.of("public", "sales", "Sales", "sales,2027", "sales 2027")) {
            client.queryRows(
                    "CREATE SCHEMA IF NOT EXISTS \"%1$s\"; CREATE VIEW \"%1$s\".report AS SELECT text '%1$s' AS schema_name"
                            .formatted(name));
        }
        client.queryRows("CREATE USER ana SUPERUSER");
    }

    @Test
    void readsEachItemOfSetAsOneName() throws IOException {
        Map<String, String> rowsByItems = Map.of(
                "Sales, public", "sales|sales, public",
                "\"Sales\"", "Sales|\"Sales\"",
                "'Sales'", "Sales|\"Sales\"",
                "\"sales,2027\", public", "sales,2027|\"sales,2027\", public",
                "'archive, sales', public", "public|\"archive, sales\", public",
                "'', '$user', 'a\"b', public", "public|\"\", \"$user\", \"a\"\"b\", public");
        for (var entry : rowsByItems.entrySet()) {
            assertThat(client.queryRows("SET search_path = " + entry.getKey() + "; " + READ_PATH))
                    .containsExactly(entry.getValue());
            client.queryRows("ALTER ROLE ana SET search_path = " + entry.getKey());
            assertThat(readPathAfterLogin()).containsExactly(entry.getValue());
        }
    }

    @Test
    void foldsUnquotedNamesOfATextValue() throws IOException {
        Map<String, String> schemasByText =
                Map.of("SALES,public", "sales", " \"Sales\" , public", "Sales", "$user,\"sales,2027\"", "sales,2027");
        for (var entry : schemasByText.entrySet()) {
            String expected = entry.getValue() + "|" + entry.getKey();
            assertThat(readPathAfterLogin("search_path", entry.getKey())).containsExactly(expected);
            client.queryRows("SELECT set_config('search_path', '" + entry.getKey() + "', false)");
            assertThat(client.queryRows(READ_PATH)).containsExactly(expected);
        }
        for (String text : List.of("sales,", "sales,,public", "sales 2027", "\"sales", "\"sales\"x")) {
            assertThat(client.queryError("SELECT set_config('search_path', '" + text + "', false)"))
                    .contains("22023");
        }
    }

    @Test
    void keepsTheMeaningOfAnEarlierReleasesRoleSetting() throws IOException {
        Map<String, String> rowsByStoredText = Map.of(
                "Sales, public", "Sales|\"Sales\", public",
                "$user, sales 2027", "sales 2027|\"$user\", \"sales 2027\"",
                "\"$user\", a\"b, \"Sales\"", "Sales|\"$user\", \"a\"\"b\", \"Sales\"");
        for (var entry : rowsByStoredText.entrySet()) {
            server.catalogService.update(editor -> {
                int id = Objects.requireNonNull(editor.getCatalog().findRole("ana"))
                        .id();
                editor.putRole(new RoleDefinition(
                        id, "ana", true, true, null, Map.of("search_path", entry.getKey()), List.of()));
            });
            assertThat(readPathAfterLogin()).containsExactly(entry.getValue());
            assertThat(client.queryRows("SELECT rolconfig[1] FROM pg_roles WHERE rolname = 'ana'"))
                    .containsExactly(entry.getValue().replaceFirst(".*\\|", "search_path="));
        }
    }

    private List<String> readPathAfterLogin(String... parameters) throws IOException {
        try (WireClient session = server.connect("ana", parameters)) {
            return session.queryRows(READ_PATH);
        }
    }
}
