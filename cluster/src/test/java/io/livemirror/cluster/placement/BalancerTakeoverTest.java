package io.livemirror.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 run balancers. Node 4 is drained and silent, so one of them must remove it from the catalog. */
class BalancerTakeoverTest {
    private final ObjectStore store = new MemoryObjectStore();
    private final Set<Integer> failingNodeIds = new HashSet<>();
    private final Map<Integer, Balancer> balancers = new TreeMap<>();
    private Set<Integer> cutLink = Set.of();
    private int failedWriteCount;
    private CatalogService catalogs;

    @BeforeEach
    void startBalancers() throws IOException {
        catalogs = new CatalogService(store);
        catalogs.update(editor -> {
            for (int nodeId = 1; nodeId <= 4; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 0, 0, 0, 0, "", nodeId == 4));
            }
            for (int nodeId = 1; nodeId <= 4; nodeId++) {
                editor.registerFeatures(nodeId, FeatureRange.SUPPORTED);
            }
            editor.createSource("shard", false, null);
        });
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            balancers.put(
                    nodeId,
                    new Balancer(
                            new CatalogService(createStore(nodeId)),
                            createTransport(nodeId),
                            () -> new LoadReport(List.of(), List.of()),
                            Runnable::run));
        }
    }

    @Test
    void nodeThatCanWriteTheCatalogTakesOver() {
        failingNodeIds.addAll(List.of(1, 2));

        runRounds();

        assertThat(catalogs.refresh().nodes()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void balancingResumesAfterAllNodesHaveFailed() {
        failingNodeIds.addAll(List.of(1, 2, 3));
        runRounds();
        assertThat(catalogs.refresh().nodes()).containsKey(4);

        failingNodeIds.remove(1);
        runRounds();

        assertThat(catalogs.refresh().nodes()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void nodeThatIsCutFromTheBalancerPlansNothing() {
        cutLink = Set.of(1, 3);
        failingNodeIds.add(3);
        // Node 3 starts first, so it would be the first to count node 4 as lost.
        for (int round = 0; round < NodeMonitor.LOST_ROUND_COUNT / 2; round++) {
            balancers.get(3).scheduleRound();
        }

        runRounds();

        assertThat(catalogs.refresh().nodes()).containsOnlyKeys(1, 2, 3);
        assertThat(failedWriteCount).isZero();
    }

    private void runRounds() {
        for (int round = 0; round < 4 * NodeMonitor.LOST_ROUND_COUNT; round++) {
            balancers.values().forEach(Balancer::scheduleRound);
        }
    }

    private ObjectStore createStore(int nodeId) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().startsWith("put") && failingNodeIds.contains(nodeId)) {
                        failedWriteCount++;
                        throw new IOException("status=503");
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private Transport createTransport(int nodeId) {
        return (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    if (method.getName().equals("send")
                            && balancers.containsKey((Integer) arguments[0])
                            && !cutLink.equals(Set.of(nodeId, (Integer) arguments[0]))) {
                        ByteBuffer[] parts = (ByteBuffer[]) arguments[2];
                        balancers
                                .get((Integer) arguments[0])
                                .onMessage(nodeId, parts.length == 0 ? ByteBuffer.allocate(0) : parts[0]);
                    }
                    return method.getName().equals("getLocalNodeId") ? nodeId : null;
                });
    }
}
