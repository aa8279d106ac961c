package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.ResourceGroup;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A limit of two running queries, over three gateways on a simulated network. */
class GroupPermitsTest {
    private static final int GROUP_ID = 9;

    private final CatalogEditor editor = new CatalogEditor(Catalog.createInitial("test"));
    private final Queue<Runnable> deliveries = new ArrayDeque<>();
    private final Set<Integer> stoppedNodeIds = new HashSet<>();
    private final List<TestNode> nodes =
            IntStream.range(0, 3).mapToObj(TestNode::new).toList();

    private final class TestNode implements Transport {
        final int id;
        final GroupPermits permits = new GroupPermits(this, editor::getCatalog);
        final PermitCoordinator coordinator = new PermitCoordinator(this);

        TestNode(int id) {
            this.id = id;
            editor.putNode(new NodeDefinition(id, "127.0.0.1", 1, 2, 3, 4, "", false));
            setLimit(2);
        }

        @Override
        public int getLocalNodeId() {
            return id;
        }

        @Override
        public void send(int nodeId, Channel channel, ByteBuffer... parts) {
            if (!stoppedNodeIds.contains(nodeId)) {
                boolean isRequest = MessageType.readFrom(parts[0]) == MessageType.PERMITS;
                ByteBuffer body = parts[0].position(MessageType.HEADER_BYTES);
                TestNode receiver = nodes.get(nodeId);
                deliveries.add(
                        isRequest
                                ? () -> receiver.coordinator.onPermits(id, body)
                                : () -> receiver.permits.onGrants(id, body));
            }
        }

        @Override
        public void register(Channel channel, MessageReceiver receiver) {}
    }

    private void setLimit(int maxRunningQueries) {
        editor.putResourceGroup(new ResourceGroup(GROUP_ID, "adhoc", 100, 100, maxRunningQueries, 0, List.of()));
    }

    private GroupPermits.Permit requestPermit(int nodeId, int roleId) {
        return nodes.get(nodeId).permits.requestPermit(new ResourceShare(1, GROUP_ID, 100, roleId), () -> {});
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            for (TestNode node : nodes) {
                if (!stoppedNodeIds.contains(node.id)) {
                    node.permits.onTick();
                    node.coordinator.onTick();
                }
                while (!deliveries.isEmpty()) {
                    deliveries.remove().run();
                }
            }
        }
    }

    @Test
    void limitsAllGatewaysTogetherAndAlternatesRoles() {
        List<GroupPermits.Permit> permits =
                List.of(requestPermit(0, 1), requestPermit(1, 1), requestPermit(2, 1), requestPermit(2, 2));
        runTicks(100);
        assertThat(permits).map(GroupPermits.Permit::isGranted).containsExactly(true, true, false, false);
        permits.getFirst().release();
        runTicks(1);
        assertThat(permits).map(GroupPermits.Permit::isGranted).endsWith(false, true);
        setLimit(ResourceGroup.UNLIMITED);
        runTicks(1);
        assertThat(permits).allMatch(GroupPermits.Permit::isGranted);
    }

    @Test
    void keepsTheLimitWhileTheCoordinatorStopsAndReturns() {
        List<GroupPermits.Permit> permits =
                List.of(requestPermit(2, 1), requestPermit(2, 1), requestPermit(1, 1), requestPermit(1, 1));
        runTicks(1);
        stoppedNodeIds.add(0);
        runTicks(50);
        assertThat(permits).map(GroupPermits.Permit::isGranted).containsExactly(true, true, false, false);
        permits.getFirst().release();
        runTicks(1);
        stoppedNodeIds.clear();
        runTicks(50);
        assertThat(permits).map(GroupPermits.Permit::isGranted).endsWith(true, false);
    }

    @Test
    void freesThePermitsOfAStoppedGateway() {
        List<GroupPermits.Permit> permits = List.of(requestPermit(2, 1), requestPermit(2, 1), requestPermit(1, 1));
        runTicks(1);
        stoppedNodeIds.add(2);
        runTicks(50);
        assertThat(permits).allMatch(GroupPermits.Permit::isGranted);
    }
}
