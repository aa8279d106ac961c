package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.log.raft.RaftGroup;
import io.livemirror.protocol.ingest.StreamMessage.Item;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Moves of a source between five nodes, and the memberships that old disks remember. */
class MembershipTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
    private final SimulatedSender sender = cluster.addSender();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void movedSourceIsServedThroughoutAndLeavesNothingBehind() {
        moveAndSettle(List.of(1, 2, 3));
        cluster.moveSource(sender.sourceId, List.of(4, 5, 1));

        cluster.waitUntil("the source has moved", () -> {
            assertThat(listServingNodeIds()).isNotEmpty();
            return cluster.isSettled();
        });
        cluster.scheduler.runFor(2 * Scheduler.SECOND);

        assertThat(listServingNodeIds()).containsExactly(4, 5);
        assertThat(cluster.getNode(2).findGroup(sender.sourceId).getLog().getLastIndex())
                .isZero();
        cluster.checkConvergence();
    }

    @Test
    void lostNodeIsReplaced() {
        moveAndSettle(List.of(1, 2, 3));
        cluster.getNode(1).kill();
        cluster.moveSource(sender.sourceId, List.of(2, 4, 3));
        cluster.waitUntil(
                "node 4 is ready",
                () -> listServingNodeIds().contains(4) && cluster.getNode(4).isReady());

        cluster.getNode(2).kill();

        assertThat(sender.isSaving()).isTrue();
    }

    @Test
    void votersChangeAfterOneSealUnderBackpressure() {
        moveAndSettle(List.of(1, 2, 3));
        cluster.objectStore.failureProbability = 1;
        RaftGroup group = cluster.getNode(1).findGroup(sender.sourceId);
        for (int attemptCount = 0; !group.hasBackpressure() || sender.isSaving(); attemptCount++) {
            assertThat(attemptCount).isLessThan(10_000);
            // Replay can stop before the log is full. A new epoch acknowledges the backlog, which frees the window.
            if (!sender.isSaving() && !group.hasBackpressure()) {
                sender.reconnect();
            }
        }
        // A leader whose replay fails in the outage transfers its leadership.
        RaftGroup leader = cluster.findLeader(sender.sourceId).findGroup(sender.sourceId);
        cluster.moveSource(sender.sourceId, List.of(1, 2, 4));
        cluster.waitUntil("the change is pending", leader::hasPendingMembershipChange);
        long previousTerm = leader.getTerm();
        cluster.waitUntil("the next epoch is open", () -> leader.getTerm() > previousTerm && leader.isDelegated());

        assertThat(leader.getLog().getVoterIds()).contains(4);

        cluster.objectStore.failureProbability = 0;
        cluster.checkConvergence();
    }

    @Test
    void votersChangeAfterOneSealIfTheSenderCannotCloseItsEpoch() {
        moveAndSettle(List.of(1, 2, 3));
        assertThat(sender.isSaving()).isTrue();
        sender.client.sendFilter = (_, message) -> !(message instanceof Item item && item.kind() == Item.CLOSE);
        RaftGroup leader = cluster.findLeader(sender.sourceId).findGroup(sender.sourceId);
        cluster.moveSource(sender.sourceId, List.of(1, 2, 4));
        cluster.waitUntil("the change is pending", leader::hasPendingMembershipChange);
        long previousTerm = leader.getTerm();
        cluster.waitUntil("the next epoch is open", () -> leader.getTerm() > previousTerm && leader.isDelegated());

        // Voters cannot change during an epoch, so one that had opened first would have needed a second seal.
        assertThat(leader.getLog().getVoterIds()).contains(4);
        assertThat(leader.getTerm()).isEqualTo(previousTerm + 1);

        sender.client.sendFilter = (_, _) -> true;
        cluster.checkConvergence();
    }

    @Test
    void removedMembersDoNotElectAnOldDisk() {
        moveAndSettle(List.of(1, 2, 3));
        SimulatedNode node = cluster.getNode(1);
        SimulatedDisk backup = node.disk.copy();
        moveAndSettle(List.of(1, 4, 5));
        cluster.getNode(4).process.pause();
        cluster.getNode(5).process.pause();
        node.kill();
        node.disk = backup;
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        node.start();
        assertThat(sender.isSaving()).isFalse();

        cluster.getNode(4).process.resume();
        cluster.getNode(5).process.resume();
        cluster.checkConvergence();
    }

    @Test
    void voterWithAnEmptyDiskVotesAfterThePlacementHasMovedOn() {
        moveAndSettle(List.of(1, 2, 4));
        cluster.nodes.forEach(SimulatedNode::cutPower);
        cluster.getNode(4).wipeDisk();
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        cluster.nodes.forEach(SimulatedNode::start);

        cluster.checkConvergence();
    }

    @Test
    void voterWithAnEmptyDiskAnswersItsLeaderAfterThePlacementHasMovedOn() {
        moveAndSettle(List.of(1, 2, 4));
        cluster.getNode(4).cutPower();
        cluster.getNode(4).wipeDisk();
        // Node 2 keeps node 1 from resigning, but counts in no quorum until node 4 has answered.
        cluster.getNode(2).kill();
        cluster.getNode(2).start();
        assertThat(sender.isSaving()).isFalse();
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        cluster.getNode(4).start();

        cluster.checkConvergence();
    }

    @Test
    void thirdVoterJoinsOnlyWhenBothOthersKnowOfIt() {
        moveAndSettle(List.of(1, 2));
        cluster.getNode(2).process.pause();
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        assertThat(sender.isSaving()).isFalse();

        cluster.getNode(2).process.resume();
        cluster.checkConvergence();
    }

    private void moveAndSettle(List<Integer> nodeIds) {
        cluster.moveSource(sender.sourceId, nodeIds);
        cluster.waitUntil("the source has moved", cluster::isSettled);
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
    }

    private List<Integer> listServingNodeIds() {
        return cluster.nodes.stream()
                .filter(node -> node.process != null && node.process.sourceNode.findStore(sender.sourceId) != null)
                .map(node -> node.id)
                .toList();
    }
}
