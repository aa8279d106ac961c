package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.recovery.CommitRecorder;
import io.livemirror.cluster.recovery.RecoveryRequest;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.objectstore.MemoryObjectStore;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery with partial evidence. Nodes 1 to 3 are the members, and node 1 leads. The checkers tolerate no loss. */
class RecoveryEvidenceTest {
    private SimulatedCluster cluster;
    private Scheduler scheduler;
    private SimulatedSender sender;
    private SimulatedOperator operator;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void sourceWhoseLeaderOnlyTheCommandCannotReachIsLeftAlone() {
        startSource(1);
        operator.unreachableNodeIds.add(1);

        assertThat(operator.runCommand(RecoveryRequest.ALL_SOURCES)).isEmpty();
        assertThat(sender.isSaving()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false", "3, false"})
    void firewallThatRejectsConnectionsDoesNotProveThatTheOthersHaveStopped(int cutOffId, boolean recordsCommits) {
        startSource(4);
        SimulatedNode absent = cluster.getNode(4 - cutOffId);
        SimulatedNode restarted = cluster.getNode(2);
        cluster.raiseFeatureLevel();
        // A checkpoint would reveal the old disk too.
        cluster.objectStore.failureProbability = 1;
        scheduler.runFor(100 * Scheduler.MILLISECOND);
        sender.client.blockedNodeIds.add(cutOffId);
        for (SimulatedNode node : List.of(absent, restarted)) {
            SimulatedProcess process = node.process;
            CommitRecorder recorder = new CommitRecorder(
                    cluster.objectStore.reliableStore, node.id, process.sourceNode::listPartialCommits);
            if (recordsCommits) {
                scheduler.repeat(
                        CommitRecorder.POLL_INTERVAL.toNanos(), () -> process.runTask(recorder::recordCommits));
            }
            cluster.network.rejectConnections(cutOffId, node.id);
        }
        scheduler.runFor(100 * Scheduler.MILLISECOND);
        SimulatedDisk oldDisk = restarted.disk.copy();
        assertThat(sender.isSaving()).isTrue();
        scheduler.runFor(Scheduler.SECOND);
        absent.kill();
        restarted.kill();
        cluster.objectStore.failureProbability = 0;
        cluster.network.heal();
        restarted.disk = oldDisk;
        restarted.start();

        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageEndingWith("--lost-nodes " + absent.id);
        sender.client.blockedNodeIds.clear();
        absent.start();
        cluster.checkConvergence();
    }

    @Test
    void fencedMemberFormsNoQuorumWithAnUnreachableOne() {
        startSource(2);
        partitionMembers();
        operator.unreachableNodeIds.add(3);
        operator.beforeOrder = () -> {
            int chosenId = cluster.getPlacement(sender.sourceId).preferredLeaderId();
            cluster.network.heal();
            cluster.nodes.forEach(node -> cluster.network.partition(chosenId, node.id));
            assertThat(sender.isSaving()).isFalse();
        };

        assertThat(operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .singleElement()
                .asString()
                .endsWith("No saved transaction is lost.");
        repairAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedCommandLeavesASourceThatHasElectedALeader(boolean isFenced) {
        startSource(3);
        partitionMembers();
        Runnable heal = () -> {
            cluster.network.heal();
            scheduler.runFor(2 * Scheduler.SECOND);
            assertThat(sender.isSaving()).isTrue();
        };
        if (isFenced) {
            operator.beforeOrder = heal;
        } else {
            operator.beforeFence = heal;
        }

        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageContaining("run the command again");
        assertThat(operator.describeLogs().get(1).getFirst().epoch()).isZero();
        repairAndCheck();
    }

    @Test
    void restartedMembersDoNotProveThatAStoppedOneHasNothingMore() {
        startSource(4);
        cluster.objectStore.failureProbability = 1;
        SimulatedDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.getNode(3).kill();
        assertThat(sender.isSaving()).isTrue();
        cluster.nodes.subList(0, 2).forEach(SimulatedNode::kill);
        cluster.objectStore.failureProbability = 0;
        cluster.getNode(2).disk = oldDisk;
        cluster.nodes.subList(1, 3).forEach(SimulatedNode::start);

        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageEndingWith("--lost-nodes 1");
        cluster.getNode(1).start();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void memberThatWasCutOffDoesNotProveThatARestartedOneHasItsDisk(int cutOffId) {
        startSource(4);
        SimulatedNode absent = cluster.getNode(4 - cutOffId);
        SimulatedNode restarted = cluster.getNode(2);
        cluster.objectStore.failureProbability = 1;
        SimulatedDisk oldDisk = restarted.disk.copy();
        cluster.nodes.forEach(node -> cluster.network.partition(cutOffId, node.id));
        sender.client.blockedNodeIds.add(cutOffId);
        assertThat(sender.isSaving()).isTrue();
        scheduler.runFor(Scheduler.SECOND);
        absent.kill();
        restarted.kill();
        cluster.objectStore.failureProbability = 0;
        cluster.network.heal();
        restarted.disk = oldDisk;
        restarted.start();

        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageEndingWith("--lost-nodes " + absent.id);
        sender.client.blockedNodeIds.clear();
        absent.start();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logContinuesACheckpointWithoutAReadablePosition(boolean isMissing) {
        startSource(5);
        new NodeTurnover(cluster).loseNode(cluster.getNode(3));
        cluster.getNode(2).kill();
        scheduler.runFor(3 * Scheduler.SECOND);
        damagePositions(isMissing);
        cluster.getNode(2).start();

        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageEndingWith("--lost-nodes 3");
        assertThat(operator.runCommand(new RecoveryRequest(List.of(), List.of(3), false, false)))
                .singleElement()
                .asString()
                .contains("from the log of node");
        scheduler.runFor(Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleSourceReplacesAnUnreadablePositionBeforeItsLogsAreLost(boolean isMissing) {
        startSource(7);
        sender.stop();
        scheduler.runFor(20 * Scheduler.SECOND);
        damagePositions(isMissing);
        scheduler.runFor(100 * Scheduler.SECOND);
        cluster.nodes.subList(0, 3).forEach(SimulatedNode::kill);

        assertThat(operator.recoverSources(1, 2, 3)).singleElement().asString().contains("from checkpoint");
    }

    @Test
    void sourceWithoutALogOrAPositionDoesNotStopTheRecoveryOfOthers() {
        startSource(6);
        SimulatedSender other = cluster.addSender();
        cluster.moveSource(other.sourceId, List.of(4, 1, 2));
        scheduler.runFor(7 * Scheduler.SECOND);
        cluster.nodes.subList(0, 3).forEach(SimulatedNode::kill);
        scheduler.runFor(3 * Scheduler.SECOND);
        damagePositions(false);

        assertThatThrownBy(() -> operator.runCommand(new RecoveryRequest(List.of(), List.of(1, 2, 3), false, false)))
                .hasMessageContaining("\"shard_%d\" was not recovered".formatted(sender.sourceId))
                .hasMessageContaining("\"shard_%d\" continues from the log of node 4".formatted(other.sourceId));
        assertThat(cluster.getNode(4).findGroup(other.sourceId).isLeader()).isTrue();
    }

    /** Partitions and pauses change before and during each command, which never has --lost-nodes. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void commandAtRandomMomentsOfFaultsLosesNothingUnannounced(long seed) {
        startSource(seed);
        Runnable changeFaults = () -> {
            if (scheduler.drawChance(0.4)) {
                injectRandomFaults();
                scheduler.runFor(scheduler.random.nextLong(3 * Scheduler.SECOND));
            }
        };
        operator.beforeFence = changeFaults;
        operator.beforeOrder = changeFaults;
        for (int round = 0; round < 6; round++) {
            injectRandomFaults();
            scheduler.runFor(scheduler.random.nextLong(2 * Scheduler.SECOND));
            operator.unreachableNodeIds.clear();
            operator.unreachableNodeIds.add(scheduler.random.nextInt(4));
            runCommandIfPossible();
        }
        operator.beforeFence = () -> {};
        operator.beforeOrder = () -> {};
        repairAndCheck();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("simulation.recoverySeedCount", 20));
    }

    private void runCommandIfPossible() {
        try {
            assertThat(operator.runCommand(RecoveryRequest.ALL_SOURCES))
                    .allMatch(line -> line.contains("No saved transaction is lost"));
        } catch (LivemirrorException e) {
            assertThat(e).hasMessageContaining("run the command again");
        }
    }

    private void injectRandomFaults() {
        removeFaults();
        for (SimulatedNode member : cluster.nodes.subList(0, 3)) {
            if (scheduler.drawChance(0.1)) {
                member.process.pause();
            }
            cluster.nodes.stream()
                    .filter(_ -> scheduler.drawChance(0.5))
                    .forEach(peer -> cluster.network.block(member.id, peer.id));
        }
    }

    private void removeFaults() {
        cluster.network.heal();
        cluster.nodes.forEach(node -> node.process.resume());
    }

    private void repairAndCheck() {
        removeFaults();
        operator.unreachableNodeIds.clear();
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    private void startSource(long seed) {
        cluster = new SimulatedCluster(seed, 4);
        scheduler = cluster.scheduler;
        sender = cluster.addSender();
        operator = new SimulatedOperator(cluster);
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        scheduler.runFor(7 * Scheduler.SECOND);
    }

    private void partitionMembers() {
        cluster.network.partition(1, 2);
        cluster.network.partition(1, 3);
        cluster.network.partition(2, 3);
        scheduler.runFor(3 * Scheduler.SECOND);
    }

    private void damagePositions(boolean isMissing) {
        MemoryObjectStore store = cluster.objectStore.reliableStore;
        List<String> keys = store.list("sources/" + sender.sourceId + "/").stream()
                .filter(key -> key.endsWith(".position"))
                .toList();
        assertThat(keys).isNotEmpty();
        for (String key : keys) {
            store.delete(key);
            if (!isMissing) {
                store.put(key, MemorySegment.ofArray(new byte[100]));
            }
            cluster.nodes.forEach(node -> node.objectStore.cache.delete(key));
        }
    }
}
