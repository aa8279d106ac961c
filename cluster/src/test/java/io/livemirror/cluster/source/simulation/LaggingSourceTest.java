package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.SnapshotPin;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source whose watermark is below the cluster's horizon, as in a backfill. */
class LaggingSourceTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothReplicasCanPinASnapshotThatAGatewayHasJustChosen(boolean isStaged) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.holdsRandomPins = false;
            cluster.addSender();
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            SimulatedSender sender = new SimulatedSender(cluster, cluster.createSource(isStaged));
            sender.wallOffsetMicros = -60_000_000;
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source saves", () -> cluster.isSettled() && sender.savedSequence > 50);

            for (int count = 0; count < 10; count++) {
                long snapshotMicros = cluster.getNode(3)
                        .process
                        .sourceNode
                        .getWatermarks()
                        .getCurrentView()
                        .findSource(sender.sourceId)
                        .watermarkMicros();
                cluster.scheduler.runFor(200 * Scheduler.MILLISECOND);
                for (SimulatedNode node : cluster.nodes.subList(0, 2)) {
                    var store = node.process.sourceNode.findStore(sender.sourceId);
                    try (SnapshotPin pin = store.pinSnapshot(snapshotMicros)) {
                        assertThat(pin).isNotNull();
                    }
                    assertThat(store.getHorizon()).isGreaterThan(snapshotMicros - 2_000_000);
                }
            }
        }
    }
}
