package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions that a node of an earlier release could not use. */
class RequiredFeaturesTest extends ServerTestBase {
    @Test
    void viewOfALevel4ColumnIsRefusedAtLevel3() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, new FeatureRange(1, 3)));

        assertThat(client.queryError("CREATE VIEW report AS SELECT * FROM system.nodes"))
                .contains("feature level 4");
    }

    @Test
    void commaInARolesSchemaNameIsRefusedAtLevel3() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, new FeatureRange(1, 3)));
        client.queryRows("ALTER ROLE livemirror SET search_path = \"Sales\", public");
        assertThat(client.queryError("ALTER ROLE livemirror SET search_path = \"sales,2027\""))
                .contains("feature level 4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE analyst SET scan_stripe_rows = 1000",
                "ALTER ROLE analyst SET snapshot_name = closing",
                "CREATE VIEW report AS SELECT id FROM parcel TABLESAMPLE BERNOULLI (10)",
                "CREATE VIEW report AS SELECT count(*) FROM system.query_history",
                "CREATE VIEW report AS SELECT * FROM system.sources"
            })
    void definitionIsRefusedUntilEveryNodeIsUpgraded(String statement) throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, new FeatureRange(1, 2)));
        client.queryRows("""
            CREATE TABLE parcel (id integer PRIMARY KEY); CREATE USER analyst; ALTER ROLE analyst SET exchange_min_rows = 1;
            CREATE VIEW source_states AS SELECT name, state FROM system.sources""");

        assertThat(client.queryError(statement)).contains("55000", "feature level 3");

        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows(statement);
    }
}
