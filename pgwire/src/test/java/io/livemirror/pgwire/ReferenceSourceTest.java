package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a table's reference source must not change what an existing view means. */
class ReferenceSourceTest extends ServerTestBase {
    private static final String DEPENDENT_VIEW = "2BP01";
    private static final String CREATE_VIEW = "CREATE OR REPLACE VIEW depot_count AS SELECT count(*) FROM depot";
    private static final String SET_EAST = "ALTER TABLE depot SET REFERENCE SOURCE east";
    private static final String SET_WEST = "ALTER TABLE depot SET REFERENCE SOURCE west";
    private static final String DROP_REFERENCE = "ALTER TABLE depot DROP REFERENCE SOURCE";

    @BeforeEach
    void createTables() throws IOException {
        client.queryRows("""
                CREATE TABLE depot (depot_id int PRIMARY KEY); CREATE TABLE parcel (id int PRIMARY KEY, depot_id int);
                CREATE SOURCE east; CREATE SOURCE west""");
    }

    @Test
    void numberOfCopiesChangesOnlyWithTheView() throws IOException {
        client.queryRows(CREATE_VIEW + "; CREATE VIEW report AS TABLE depot_count");
        assertThat(client.queryError(SET_EAST)).startsWith(DEPENDENT_VIEW).contains("depot_count");
        assertThat(client.queryError("BEGIN; " + SET_EAST + "; COMMIT")).startsWith(DEPENDENT_VIEW);
        assertThat(client.queryRows("TABLE system.reference_tables")).isEmpty();

        client.queryRows(SET_EAST + "; " + CREATE_VIEW);
        client.queryRows(SET_EAST);
        assertThat(client.queryError(DROP_REFERENCE)).startsWith(DEPENDENT_VIEW);
        client.queryRows(SET_WEST);
        assertThat(client.queryRows("TABLE system.reference_tables")).containsExactly("public|depot|west");
    }

    @Test
    void changeIsPermittedIfTheSameSourcesAreRead() throws IOException {
        client.queryRows(SET_EAST + "; CREATE SOURCE next WITH (staged = true); " + CREATE_VIEW);
        client.queryRows(DROP_REFERENCE + "; DROP SOURCE west");
        client.queryRows(SET_EAST);
        assertThat(client.queryRows("TABLE system.reference_tables")).containsExactly("public|depot|east");
        client.queryRows(DROP_REFERENCE + "; DROP SOURCE east");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT _source AS shard FROM depot",
                "SELECT depot_id FROM depot WHERE _source = 'east'",
                "SELECT id FROM parcel p JOIN depot d ON d._source = p._source",
                "SELECT id FROM parcel JOIN depot USING (depot_id, _source)",
                "SELECT id FROM parcel p WHERE EXISTS (SELECT FROM depot WHERE _source = p._source)"
            })
    void viewThatUsesTheSourceColumnKeepsItsCopy(String query) throws IOException {
        client.queryRows(SET_EAST + "; CREATE VIEW report AS " + query);
        assertThat(client.queryError(SET_WEST)).startsWith(DEPENDENT_VIEW);
        client.queryRows("DROP VIEW report; CREATE VIEW report AS SELECT p._source AS shard FROM parcel p, depot");
        client.queryRows(SET_WEST);
    }
}
