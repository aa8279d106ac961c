package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.CheckedSource.waitUntilCurrent;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CheckedSource;
import io.livemirror.distribution.fixture.ConfiguredCluster;
import io.livemirror.distribution.fixture.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A source resumes with all its transactions, and without an operator, while two of its members are unavailable. */
class SecondOutageTest {
    private static final String OBJECT_STORE = "object_store = \"objects\"";

    private ConfiguredCluster cluster;
    private List<CheckedSource> sources = List.of();

    @AfterEach
    void stopCluster() throws IOException {
        try (ConfiguredCluster _ = cluster) {
            sources.forEach(CheckedSource::close);
        }
    }

    @Test
    void nodeRestartsWhileAnotherIsDead() throws Exception {
        cluster = new ConfiguredCluster(4, OBJECT_STORE);
        startSource();
        cluster.killNodes(2);
        waitUntil(() -> assertThat(cluster.getLogFile(1)).content().contains("has voterIds=[1, 3, 4]"));

        cluster.killNodes(1);
        cluster.startNodes(1);
        waitUntilCurrent(cluster, 3, sources);
    }

    @Test
    void twoOfThreeNodesResumeAfterAPowerLossIfDisksNeverRollBack() throws Exception {
        cluster = new ConfiguredCluster(3, "disk_never_rolls_back = true\n" + OBJECT_STORE);
        startSource();
        cluster.killNodes(1, 2, 3);
        cluster.startNodes(2, 3);
        waitUntilCurrent(cluster, 3, sources);
    }

    @Test
    void fiveMembersSurviveTheLossOfBothServingReplicas() throws Exception {
        cluster = new ConfiguredCluster(5, OBJECT_STORE);
        startSource();
        assertThat(cluster.runAdmin("log-replicas", "4").toString()).contains("count=4 is neither 3 nor 5");
        cluster.runAdmin("log-replicas", "5").requireSuccess();
        waitUntil(() -> assertThat(cluster.getLogFile(1)).content().contains("has voterIds=[1, 2, 3, 4, 5]"));
        try (Connection connection = cluster.connect(1)) {
            waitUntil(() -> assertThat(Sql.queryRows(
                            connection, "SELECT node_id FROM system.nodes WHERE serving_source_count > 0"))
                    .containsExactlyInAnyOrder("1", "2"));
        }

        cluster.killNodes(1, 2);
        waitUntilCurrent(cluster, 5, sources);
    }

    private void startSource() throws Exception {
        cluster.execute(CheckedSource.CREATE_TABLE);
        sources = List.of(new CheckedSource(cluster, "shard"));
        waitUntilCurrent(cluster, 1, sources);
    }
}
