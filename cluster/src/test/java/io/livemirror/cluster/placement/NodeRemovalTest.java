package io.livemirror.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 to 3 hold the only source, if there is one, and report. Nodes 4 to 6 ran release 0.3.0 and are silent. */
class NodeRemovalTest {
    private static final LoadReport EMPTY_REPORT = new LoadReport(List.of(), List.of());

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void drainedOrGatewayOnlyHalfLeavesTheCatalogAndTheFeatureLevelRises(boolean isGatewayOnly, boolean hasSource)
            throws IOException {
        Catalog catalog = runBalancer(true, isGatewayOnly, hasSource);

        assertThat(catalog.nodes()).containsOnlyKeys(1, 2, 3);
        assertThat(catalog.features().hasLevel5()).isTrue();
    }

    @Test
    void partitionedHalfStaysInTheCatalog() throws IOException {
        Catalog catalog = runBalancer(false, false, true);

        assertThat(catalog.nodes()).hasSize(6);
        assertThat(catalog.features().hasLevel5()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void nodeThatRegistersAgainIsNotRemovedInEachRound(boolean isHeardByPeers, int expectedRemovalCount)
            throws IOException {
        CatalogService catalogs = new CatalogService(new MemoryObjectStore());
        NodeDefinition cutOff = new NodeDefinition(4, "localhost", 0, 0, 0, 0, "", true);
        catalogs.update(editor -> IntStream.rangeClosed(1, 3)
                .forEach(nodeId -> editor.putNode(new NodeDefinition(nodeId, "localhost", 0, 0, 0, 0, "", false))));
        Balancer balancer = createBalancer(catalogs);
        LoadReport report = EMPTY_REPORT.withBalancerIds(isHeardByPeers ? List.of(1, 4) : List.of(1));
        int removalCount = 0;
        for (int round = 0; round < NodeMonitor.LOST_ROUND_COUNT + 20; round++) {
            catalogs.update(editor -> editor.putNode(cutOff));
            balancer.onMessage(2, report.encode());
            balancer.onMessage(3, report.encode());
            balancer.scheduleRound();
            removalCount += catalogs.getCatalog().nodes().containsKey(4) ? 0 : 1;
        }

        assertThat(removalCount).isEqualTo(expectedRemovalCount);
    }

    private static Balancer createBalancer(CatalogService catalogs) {
        Transport silentTransport = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, method, _) -> method.getName().equals("getLocalNodeId") ? 1 : null);
        return new Balancer(catalogs, silentTransport, () -> EMPTY_REPORT, Runnable::run);
    }

    private static Catalog runBalancer(boolean isDraining, boolean isGatewayOnly, boolean hasSource)
            throws IOException {
        CatalogService catalogs = new CatalogService(new MemoryObjectStore());
        catalogs.update(editor -> {
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 0, 0, 0, 0, "", false));
            }
            if (hasSource) {
                editor.createSource("shard", false, null);
            }
            for (int nodeId = 4; nodeId <= 6; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 0, 0, 0, 0, "", isDraining, isGatewayOnly));
                editor.registerFeatures(nodeId, new FeatureRange(4, 4));
                editor.registerFeatures(nodeId - 3, FeatureRange.SUPPORTED);
            }
        });
        Balancer balancer = createBalancer(catalogs);
        for (int round = 0; round < NodeMonitor.LOST_ROUND_COUNT; round++) {
            balancer.onMessage(2, EMPTY_REPORT.encode());
            balancer.onMessage(3, EMPTY_REPORT.encode());
            balancer.scheduleRound();
        }
        return catalogs.getCatalog();
    }
}
