package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayErrorTest {
    @Test
    void expiredErrorDoesNotHideACheckpointError() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            int sourceId = cluster.addSender().sourceId;
            SimulatedNode node = cluster.getNode(1);
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            node.objectStore.isUnreachable = true;
            cluster.scheduler.runFor(Scheduler.SECOND);
            node.kill();
            node.objectStore.isUnreachable = false;
            node.maximumBackgroundNanos = Scheduler.SECOND;
            node.start();
            cluster.waitUntil("node 1 leads", () -> cluster.findLeader(sourceId) != null);
            node.objectStore.isUnreachable = true;
            cluster.senders.getFirst().stop();
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            assertThat(cluster.findSourceError(sourceId)).startsWith("replay on node 1 failed");

            node.objectStore.isUnreachable = false;
            node.restoreListener = () -> cluster.scheduler.schedule(0, () -> {
                node.maximumReplayNanos = 100_000 * Scheduler.SECOND;
                node.maximumBackgroundNanos = 100_000 * Scheduler.SECOND;
            });
            cluster.scheduler.runFor(20 * Scheduler.SECOND);

            assertThat(cluster.findSourceError(sourceId)).contains("cannot write a checkpoint");
        }
    }

    @Test
    void checkpointThatIsReplacedDuringItsRestoreIsNoError() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.addSender().sourceId;
            cluster.moveSource(sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            SimulatedNode follower = cluster.getNode(2);
            follower.kill();
            follower.maximumBackgroundNanos = 20 * Scheduler.SECOND;
            follower.start();
            for (int step = 0; step < 300; step++) {
                cluster.scheduler.runFor(Scheduler.SECOND / 5);
                assertThat(String.valueOf(cluster.findSourceError(sourceId))).doesNotContain("NoSuchFile");
            }
            follower.maximumBackgroundNanos = Scheduler.SECOND / 100;
            cluster.waitUntil("node 2 is ready", follower::isReady);
        }
    }

    @Test
    void deletedCheckpointOfALogThatIsStillBehindIsNoError() throws IOException {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
            cluster.holdsRandomPins = false;
            int sourceId = cluster.addSender().sourceId;
            cluster.moveSource(sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            cluster.scheduler.runFor(5 * Scheduler.SECOND);

            SimulatedNode follower = cluster.getNode(2);
            follower.kill();
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            follower.addedWriteNanos = 400 * Scheduler.MILLISECOND;
            follower.start();

            String previousName = findCheckpointName(cluster);
            for (int step = 0; step < 600; step++) {
                cluster.scheduler.runFor(Scheduler.SECOND / 20);
                String name = findCheckpointName(cluster);
                if (!name.equals(previousName)) {
                    // The collector would delete it later, which needs a longer backlog.
                    cluster.objectStore.reliableStore.delete(ObjectName.formatPrefix(sourceId) + previousName);
                    previousName = name;
                }
                assertThat(String.valueOf(cluster.findSourceError(sourceId))).doesNotContain("NoSuchFile");
            }
            follower.addedWriteNanos = 0;
            cluster.waitUntil("node 2 is ready", follower::isReady);
        }
    }

    private static String findCheckpointName(SimulatedCluster cluster) {
        return cluster.getNode(1).process.sourceNode.describeLogs().getFirst().checkpointName();
    }

    @Test
    void objectStoreErrorEndsWhileTheRestoredReplicaCatchesUp() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.addSender().sourceId;
            cluster.moveSource(sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            cluster.senders.getFirst().generates = false;
            cluster.senders.getFirst().sendsHeartbeats = false;
            SimulatedNode follower = cluster.getNode(2);
            follower.kill();
            follower.start();
            follower.objectStore.isUnreachable = true;
            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            assertThat(cluster.findSourceError(sourceId)).startsWith("replay on node 2 failed");

            follower.objectStore.isUnreachable = false;
            follower.restoreListener =
                    () -> cluster.scheduler.schedule(0, () -> follower.maximumReplayNanos = 100_000 * Scheduler.SECOND);
            long restoreCount = follower.restoreCount;
            cluster.waitUntil("node 2 restores a checkpoint", () -> follower.restoreCount > restoreCount);
            cluster.scheduler.runFor(15 * Scheduler.SECOND);

            assertThat(follower.isReady()).isFalse();
            assertThat(cluster.findSourceError(sourceId)).isNull();
        }
    }
}
