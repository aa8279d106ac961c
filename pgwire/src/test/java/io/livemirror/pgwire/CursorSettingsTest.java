package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open result keeps the role and the settings of its DECLARE. */
class CursorSettingsTest extends ServerTestBase {
    @BeforeEach
    void raiseFeatureLevel() {
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
    }

    @Test
    void laterOperatorReadsTheFirstSettings() throws IOException {
        client.queryRows("""
                BEGIN; SET LOCAL app.hub_id = 'first';
                DECLARE result CURSOR WITH HOLD FOR SELECT repeat('x', 1000) || n FROM generate_series(1, 100000) n
                UNION ALL SELECT max(current_setting('app.hub_id', true) || n) FROM generate_series(1, 2) n;
                COMMIT""");
        client.queryRows("SET app.hub_id = 'second'; MOVE 100000 result");

        assertThat(client.queryRows("FETCH 1 result")).containsExactly("first2");
    }

    @Test
    void subscriptionRunsUnderItsFirstRoleAndSettings() throws IOException {
        client.queryRows("CREATE USER analyst");
        client.queryRows("""
                BEGIN; SET LOCAL ROLE analyst; SET LOCAL app.hub_id = 'first';
                DECLARE states CURSOR WITH HOLD FOR SUBSCRIBE (SELECT current_user, current_setting('app.hub_id')) WITH (interval = '10ms');
                COMMIT""");
        client.queryRows("SET app.hub_id = 'second'");

        assertThat(client.queryRows("FETCH ALL states").getFirst()).endsWith("|1|analyst|first");
        // An unchanged state has only its progress row.
        assertThat(client.queryRows("FETCH ALL states")).hasSize(1);
        assertThat(client.queryRows("SELECT current_user, current_setting('app.hub_id')"))
                .containsExactly("livemirror|second");
    }

    @Test
    void moveAllSkipsOneStateOfASubscription() throws IOException {
        client.queryRows("DECLARE states CURSOR WITH HOLD FOR SUBSCRIBE (VALUES (1), (2)) WITH (interval = '10ms')");
        client.queryRows("SET statement_timeout = '30s'");
        // The state has two rows and a progress row.
        assertThat(client.runQuery("MOVE ALL states")).contains("C MOVE 3");
        assertThat(client.queryRows("FETCH ALL states")).hasSize(1);
    }
}
