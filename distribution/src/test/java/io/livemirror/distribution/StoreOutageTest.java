package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.CheckedSource.waitUntilCurrent;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CheckedSource;
import io.livemirror.distribution.fixture.ConfiguredCluster;
import io.livemirror.distribution.fixture.TestS3;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that start while S3 answers nothing save and serve from their own disks. */
class StoreOutageTest {
    @Test
    void nodesRestartDuringAnOutageAndRegisterAfterIt() throws Exception {
        try (TestS3 store = new TestS3();
                ConfiguredCluster cluster = new ConfiguredCluster(3, store.formatConfig())) {
            cluster.execute(CheckedSource.CREATE_TABLE);
            try (CheckedSource source = new CheckedSource(cluster, "shard")) {
                List<CheckedSource> sources = List.of(source);
                waitUntilCurrent(cluster, 1, sources);
                waitUntil(() -> assertThat(cluster.listCachedFiles(1))
                        .filteredOn(file -> file.toString().endsWith(".checkpoint"))
                        .hasSizeGreaterThan(1));

                store.setPaused(true);
                try {
                    cluster.killNodes(1, 2);
                    cluster.startNodes(1, 2);
                    for (int nodeId = 1; nodeId <= 3; nodeId++) {
                        waitUntilCurrent(cluster, nodeId, sources);
                    }
                } finally {
                    store.setPaused(false);
                }

                for (int nodeId : List.of(1, 2)) {
                    waitUntil(() ->
                            assertThat(cluster.getLogFile(nodeId)).content().contains("this node has registered"));
                }
                cluster.execute("CREATE TABLE later (id int PRIMARY KEY)");
                cluster.killNodes(1);
                waitUntilCurrent(cluster, 2, sources);
            }
        }
    }
}
