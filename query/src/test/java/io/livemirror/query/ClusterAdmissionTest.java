package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.core.thread.ResourceShare;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A class of six queries, over three gateways on a simulated network. */
class ClusterAdmissionTest {
    private final CatalogEditor editor = new CatalogEditor(Catalog.createInitial("test"));
    private final Queue<Runnable> deliveries = new ArrayDeque<>();
    private final Set<Integer> stoppedNodeIds = new HashSet<>();
    private final List<TestNode> nodes =
            IntStream.range(0, 3).mapToObj(TestNode::new).toList();

    private final class TestNode implements Transport {
        final int id;
        final ClusterAdmission admission;
        final AdmissionCoordinator coordinator = new AdmissionCoordinator(this, new AdmissionQueue(128, 4, 1000));

        TestNode(int id) {
            this.id = id;
            admission = new ClusterAdmission(this, editor::getCatalog);
            editor.putNode(new NodeDefinition(id, "127.0.0.1", 1, 2, 3, 4, "", false));
        }

        @Override
        public int getLocalNodeId() {
            return id;
        }

        @Override
        public void send(int nodeId, Channel channel, ByteBuffer... parts) {
            if (!stoppedNodeIds.contains(nodeId)) {
                boolean isRequest = MessageType.readFrom(parts[0]) == MessageType.COST_PERMITS;
                long sequence = parts[0].getLong();
                TestNode receiver = nodes.get(nodeId);
                deliveries.add(
                        isRequest
                                ? () -> receiver.coordinator.onPermits(id, sequence, parts[0])
                                : () -> receiver.admission.onGrants(id, sequence, parts[0]));
            }
        }

        @Override
        public void register(Channel channel, MessageReceiver receiver) {}
    }

    private List<CostPermit> requestPermits(int nodeId, int count) {
        List<CostPermit> permits = IntStream.range(0, count)
                .mapToObj(index -> new CostPermit(
                        CostPermit.Lane.DEFAULT,
                        new ResourceShare(1, 0, 100, 100 * nodeId + index),
                        0,
                        TimeUnit.MILLISECONDS.toNanos(500),
                        1))
                .toList();
        permits.forEach(nodes.get(nodeId).admission::addPermit);
        deliverMessages();
        return permits;
    }

    private void deliverMessages() {
        while (!deliveries.isEmpty()) {
            deliveries.remove().run();
        }
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            for (TestNode node : nodes) {
                if (!stoppedNodeIds.contains(node.id)) {
                    node.admission.onTick();
                    node.coordinator.onTick();
                    deliverMessages();
                }
            }
        }
    }

    @Test
    void limitsAllGatewaysTogetherAndGrantsWithoutATick() {
        List<CostPermit> running = requestPermits(1, 6);
        List<CostPermit> waiting = requestPermits(2, 2);
        nodes.get(2).admission.grantIfUnanswered(waiting.getFirst());
        assertThat(running).allMatch(CostPermit::isGranted);
        assertThat(waiting).noneMatch(CostPermit::isGranted);
        nodes.get(1).admission.removePermit(running.getFirst());
        deliverMessages();
        assertThat(waiting).map(CostPermit::isGranted).containsExactly(true, false);
    }

    @Test
    void gatewayStartsAFewQueriesWithoutTheCoordinatorAndTheNextOneCountsThem() {
        stoppedNodeIds.add(0);
        CostPermit first = requestPermits(1, 1).getFirst();
        nodes.get(1).admission.grantIfUnanswered(first);
        assertThat(first.isGranted()).isTrue();
        List<CostPermit> others = requestPermits(2, 10);
        others.forEach(nodes.get(2).admission::grantIfUnanswered);
        assertThat(others).noneMatch(CostPermit::isGranted);
        runTicks(15);
        assertThat(others).filteredOn(CostPermit::isGranted).hasSize(5);
    }

    @Test
    void freesThePermitsOfAStoppedGateway() {
        requestPermits(2, 10);
        List<CostPermit> waiting = requestPermits(1, 6);
        stoppedNodeIds.add(2);
        runTicks(15);
        assertThat(waiting).allMatch(CostPermit::isGranted);
    }
}
