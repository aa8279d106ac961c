package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.client.ClientOptions;
import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.objectstore.DirectoryObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The ingest port of a node that reaches no other node. */
class IsolatedIngestTest {
    /** If an older copy of the object store were put back, the other node would give the table's id to another table. */
    @Test
    void tableIsDescribedOnlyOnceAMajorityHasIt() throws Exception {
        try (TestCluster cluster = new TestCluster(2, "1g")) {
            cluster.execute("CREATE TABLE parcel (id int PRIMARY KEY)");
            try (IngestClient client = cluster.createIngestClient()) {
                assertThat(client.listTables()).hasSize(1);
                cluster.getProcesses().stopNode(2);
                cluster.execute("CREATE ROLE reader");
                assertThat(client.listTables()).hasSize(1);
            }
            cluster.execute("CREATE TABLE note (id int PRIMARY KEY); CREATE SOURCE late");
            ClientOptions options = ClientOptions.forServers(cluster.getIngestAddresses());
            try (IngestClient client = new IngestClient(options.withOutageTimeout(Duration.ofSeconds(1)))) {
                assertThatThrownBy(client::listTables).hasMessageContaining("needs a majority");
                assertThatThrownBy(() -> client.openSource("late")).hasMessageContaining("needs a majority");
            }
            try (IngestClient client = new IngestClient(options)) {
                cluster.startStoppedNodes();
                assertThat(client.listTables()).hasSize(2);
            }
        }
    }

    /** The node alone holds a source and loses the object store, through which the other node could revoke a right. */
    @Test
    void nodeServesNoRoleUntilItCanConfirmItsRights() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            cluster.execute("CREATE SOURCE shard; CREATE USER agent; GRANT INGEST ON SOURCE shard TO agent");
            Path store = cluster.getDirectory().resolve("objects");
            new CatalogService(new DirectoryObjectStore(store))
                    .update(editor -> editor.putNode(new NodeDefinition(2, "127.0.0.1", 0, 0, 0, 0, "", false)));
            cluster.execute("CREATE TABLE parcel (id int PRIMARY KEY)");
            ClientOptions options =
                    ClientOptions.forServers(cluster.getIngestAddresses()).withCredentials("agent", null);
            try (IngestClient client = new IngestClient(options);
                    SourceWriter writer = client.openSource("shard")) {
                Path unmountedStore = Files.move(store, store.resolveSibling("unmounted"));

                waitUntil(() -> {
                    try (IngestClient newClient = new IngestClient(options)) {
                        assertThatThrownBy(newClient::listTables).hasMessageContaining("cannot reach any node");
                    }
                });
                waitUntil(() -> {
                    writer.heartbeat(Math.max(0, writer.getWatermark()) + 1);
                    assertThat(writer.awaitSaved(Duration.ofSeconds(2))).isFalse();
                });

                Files.move(unmountedStore, store);
                assertThat(writer.awaitSaved(Duration.ofSeconds(60))).isTrue();
                assertThat(client.listTables()).hasSize(1);
            }
        }
    }
}
