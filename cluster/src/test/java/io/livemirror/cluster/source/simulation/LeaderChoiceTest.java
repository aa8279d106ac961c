package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When leaderships move between two healthy replicas. Node 1 is the preferred leader of all sources. */
class LeaderChoiceTest {
    private static final int SOURCE_COUNT = 4;
    private static final long SLOW_WRITE_NANOS = 20 * Scheduler.MILLISECOND;

    private final SimulatedCluster cluster = new SimulatedCluster(3, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedNode preferred = cluster.getNode(1);

    @BeforeEach
    void startSources() {
        IntStream.range(0, SOURCE_COUNT)
                .forEach(_ -> cluster.moveSource(cluster.addSender().sourceId, List.of(1, 2, 3)));
        cluster.waitUntil("the preferred node leads", cluster::isSettled);
        scheduler.runFor(6 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void briefOrCommonSlownessMovesNothing() {
        int leadershipCount = cluster.logChecker.countLeaderships();
        preferred.maximumWriteNanos = 300 * Scheduler.MILLISECOND;
        scheduler.runFor(Scheduler.SECOND / 2);
        preferred.maximumWriteNanos = SimulatedNode.HEALTHY_LATENCY_NANOS;
        scheduler.runFor(6 * Scheduler.SECOND);
        cluster.nodes.forEach(node -> node.maximumWriteNanos = SLOW_WRITE_NANOS);
        scheduler.runFor(15 * Scheduler.SECOND);
        assertThat(cluster.logChecker.countLeaderships()).isEqualTo(leadershipCount);
    }

    @Test
    void restartedNodeGetsItsSourcesBackOneAtATime() {
        preferred.kill();
        scheduler.runFor(Scheduler.SECOND);
        preferred.start();
        cluster.waitUntil("a leadership returns", () -> countPreferredLeaderships() > 0);
        scheduler.runFor(300 * Scheduler.MILLISECOND);
        assertThat(countPreferredLeaderships()).isEqualTo(1);
        cluster.checkConvergence();
    }

    @Test
    void stoppingLeaderPrefersAWarmNodeToOneThatHasJustRestarted() {
        int sourceId = cluster.senders.getFirst().sourceId;
        cluster.updateCatalog(editor -> {
            SourceDefinition source = editor.getCatalog().sources().get(sourceId);
            List<Integer> nodeIds = List.of(1, 2, 3);
            editor.putSource(
                    source.withPlacement(new Placement(source.placement().initialNodeIds(), nodeIds, nodeIds, 1)));
        });
        scheduler.runFor(7 * Scheduler.SECOND);
        cluster.getNode(2).kill();
        cluster.getNode(2).maximumReplayNanos = 200 * Scheduler.MILLISECOND;
        cluster.getNode(2).start();
        cluster.waitUntil("the restarted node is ready", cluster.getNode(2)::isReady);
        scheduler.runFor(2 * Scheduler.SECOND);

        preferred.beginStopping();
        scheduler.runFor(Scheduler.SECOND);

        assertThat(cluster.findLeader(sourceId).id).isEqualTo(3);
    }

    private long countPreferredLeaderships() {
        return cluster.senders.stream()
                .filter(sender -> preferred.findGroup(sender.sourceId).isLeader())
                .count();
    }
}
