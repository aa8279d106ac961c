package io.livemirror.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

/** Starts of this release in a cluster of two nodes at feature level 3. */
class OfflineUpgradeTest {
    private static final NodeDefinition FIRST_NODE = createNode(1, 0);

    private final MemoryObjectStore store = new MemoryObjectStore();

    @Test
    void firstStartRaisesTheLevelOfAStoppedCluster() throws IOException {
        CatalogService catalogs = createCluster(0);
        OfflineUpgrade upgrade = createUpgrade(store, FIRST_NODE);

        upgrade.requireStoppedCluster();
        upgrade.raiseFeatureLevel(catalogs);

        assertThat(catalogs.refresh().features().clusterLevel()).isEqualTo(4);
    }

    @Test
    void nodeThatAnswersAProbeRefusesTheStart() throws IOException {
        CatalogService catalogs = createCluster(0);
        long version = catalogs.getCatalog().version();
        ObjectStore answeringStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("put")) {
                        new StoreProbe(store).writeResponse(2, version, true);
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });

        assertThatThrownBy(createUpgrade(answeringStore, FIRST_NODE)::requireStoppedCluster)
                .hasMessageContainingAll("feature level 3", "Stop all nodes");
        assertThat(catalogs.refresh().version()).isEqualTo(version);
    }

    @Test
    void listeningNodeRefusesTheStartUnlessTheStoreIsACopyOrTheLevelHasRisen() throws IOException {
        try (ServerSocket peerSocket = new ServerSocket(0, 10, InetAddress.getByName(FIRST_NODE.host()))) {
            CatalogService catalogs = createCluster(peerSocket.getLocalPort());
            OfflineUpgrade upgrade = createUpgrade(store, FIRST_NODE);

            assertThatThrownBy(upgrade::requireStoppedCluster).hasMessageContaining("Stop all nodes");
            createUpgrade(store, createNode(1, 1)).requireStoppedCluster();
            createUpgrade(store, catalogs.getCatalog().nodes().get(2)).raiseFeatureLevel(catalogs);
            upgrade.requireStoppedCluster();
        }
    }

    private CatalogService createCluster(int secondPeerPort) throws IOException {
        CatalogService catalogs = new CatalogService(store);
        catalogs.update(editor -> {
            editor.putNode(FIRST_NODE);
            editor.putNode(createNode(2, secondPeerPort));
            editor.registerFeatures(1, new FeatureRange(3, 3));
        });
        return catalogs;
    }

    private static OfflineUpgrade createUpgrade(ObjectStore objectStore, NodeDefinition node) {
        return new OfflineUpgrade(objectStore, node, StoreProbe.POLL_INTERVAL);
    }

    private static NodeDefinition createNode(int nodeId, int peerPort) {
        return new NodeDefinition(nodeId, "127.0.0.1", 0, 0, 0, peerPort, "a", false);
    }
}
