package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions that a node of release 0.6.0 could not use. */
class RequiredFeaturesTest extends ServerTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE analyst SET max_late_sources = 1",
                "ALTER TABLE parcel SET SHARDED",
                "CREATE VIEW report AS SELECT late_sources()",
                "CREATE VIEW report WITH (allow_partial_sources = true) AS TABLE parcel",
                "CREATE VIEW report AS SELECT count(*) FROM system.query_tasks",
                "CREATE VIEW report AS SELECT * FROM system.sources",
                "CREATE VIEW report AS SELECT node_id FROM system.nodes WHERE disk_free_bytes > 0"
            })
    void definitionIsRefusedUntilEveryNodeIsUpgraded(String statement) throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, new FeatureRange(4, 4)));
        client.queryRows("""
            CREATE TABLE parcel (id integer PRIMARY KEY, name text COLLATE "de-x-icu"); CREATE USER analyst;
            ALTER ROLE analyst SET exchange_min_rows = 1; CREATE VIEW source_states AS SELECT name, state FROM system.sources""");

        assertThat(client.queryError(statement)).contains("55000", "feature level 5");

        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows(statement);
    }
}
