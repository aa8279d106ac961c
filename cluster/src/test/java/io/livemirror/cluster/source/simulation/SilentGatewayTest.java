package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.SnapshotLease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leases of a gateway that sends nothing for minutes. */
class SilentGatewayTest {
    @Test
    void gatewayKeepsItsLeaseUntilItIsDrained() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 4)) {
            int sourceId = cluster.createSource();
            cluster.moveSource(sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            new ScriptedStream(cluster, sourceId, 0).addHeartbeat(100).send();
            List<SourceDefinition> sources =
                    List.copyOf(cluster.getCatalog().sources().values());
            cluster.getNode(4).process.sourceNode.getPins().addLease(SnapshotLease.create(7, 100, sources, true, 0));
            cluster.scheduler.runFor(Scheduler.SECOND);
            cluster.getNode(4).process.pause();
            cluster.scheduler.repeat(
                    Scheduler.SECOND,
                    () -> cluster.nodes.subList(0, 3).forEach(node -> node.process.balancer.scheduleRound()));
            cluster.scheduler.runFor(150 * Scheduler.SECOND);

            ClusterPins pins = cluster.getNode(1).process.sourceNode.getPins();
            assertThat(pins.isLeased(7)).isTrue();

            cluster.updateCatalog(
                    editor -> editor.putNode(editor.getCatalog().nodes().get(4).withDraining(true)));
            cluster.waitUntil("the lease ends", () -> !pins.isLeased(7));
        }
    }
}
