package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.SourceOrigin;
import io.livemirror.cluster.recovery.RecoveryRequest;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.UploadTerms;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of nodes, disks and checkpoints. Node 1 leads, and node 2 also serves. */
class OperatorRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedSender sender = cluster.addSender();
    private final SimulatedOperator operator = new SimulatedOperator(cluster);

    @BeforeEach
    void startSource() {
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        scheduler.runFor(7 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void healthySourceIsLeftAlone() {
        assertThat(operator.recoverSources(List.of(1, 2), true)).isEmpty();
        assertThat(sender.isSaving()).isTrue();
    }

    @Test
    void longestSurvivingLogIsUsedAndAStoppedSurvivorIsNotIgnored() {
        cluster.getNode(2).kill();
        assertThat(sender.isSaving()).isTrue();
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.loseNode(cluster.getNode(1));
        cluster.getNode(3).kill();
        cluster.getNode(2).start();
        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageContaining("--lost-nodes 1,3");

        cluster.getNode(3).start();
        assertThatThrownBy(() -> operator.runCommand(RecoveryRequest.ALL_SOURCES))
                .hasMessageEndingWith("--lost-nodes 1");
        // The checkers tolerate no loss here, although the command cannot rule one out.
        assertThat(operator.runCommand(new RecoveryRequest(List.of(), List.of(1), false, false)))
                .singleElement()
                .asString()
                .contains("from the log of node 3");
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void groupThatLosesOneOfTwoVotersWhileItAddsAThirdIsRecovered() {
        cluster.moveSource(sender.sourceId, List.of(1, 2));
        cluster.waitUntil("two voters remain", cluster::isSettled);
        sender.stop();
        scheduler.runFor(10 * Scheduler.SECOND);
        cluster.getNode(2).maximumWriteNanos = 1_000 * Scheduler.SECOND;
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        cluster.waitUntil(
                "the leader adds the third voter",
                () -> cluster.getNode(1)
                                .findGroup(sender.sourceId)
                                .getLog()
                                .getVoterIds()
                                .size()
                        == 3);
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.loseNode(cluster.getNode(2));
        sender.reconnect();
        assertThat(sender.isSaving()).isFalse();

        assertThat(operator.recoverSources()).singleElement().asString().contains("No saved transaction is lost");
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void logOnlySurvivorServesAndGetsNewPeers() {
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.loseNode(cluster.getNode(1));
        turnover.loseNode(cluster.getNode(2));

        assertThat(operator.recoverSources(1, 2))
                .singleElement()
                .asString()
                .contains("from the log of node 3", "send again");
        assertThat(sender.isSaving()).isTrue();
        assertThat(cluster.getNode(3).process.sourceNode.findStore(sender.sourceId))
                .isNotNull();
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void lateUploadsOfLostNodesDoNotAffectTheRecoveredSource() {
        cluster.raiseFeatureLevel();
        MemberReport earlierLog =
                cluster.getNode(3).process.sourceNode.describeLogs().getFirst();
        long lostIndex = earlierLog.lastIndex() + 1_000_000;
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.loseNode(cluster.getNode(1));
        turnover.loseNode(cluster.getNode(2));

        assertThat(operator.recoverSources(1, 2)).singleElement().asString().contains("from the log of node 3");
        scheduler.runFor(7 * Scheduler.SECOND);

        MemberReport recoveredLog =
                cluster.getNode(3).process.sourceNode.describeLogs().getFirst();
        assertThat(ObjectName.parseName(recoveredLog.checkpointName()).uploadTerm())
                .isGreaterThan(lostIndex);
        assertThat(recoveredLog.reachesCheckpoint(new SourceSnapshot(SourceState.INITIAL, lostIndex + "-9.checkpoint")))
                .isTrue();
        assertThat(earlierLog.reachesCheckpoint(new SourceSnapshot(SourceState.INITIAL, recoveredLog.checkpointName())))
                .isFalse();
        cluster.getNode(3).kill();
        cluster.getNode(3).start();
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void recoveryFromAShorterLogStartsAnOffsetEpoch() {
        NodeTurnover turnover = new NodeTurnover(cluster);
        turnover.loseNode(cluster.getNode(1));
        turnover.loseNode(cluster.getNode(2));

        assertThat(operator.recoverSources(1, 2)).singleElement().asString().contains("from the log of node 3");
        assertThat(cluster.getNode(3)
                        .process
                        .sourceNode
                        .describeLogs()
                        .getFirst()
                        .epoch())
                .isGreaterThan(UploadTerms.FIRST_OFFSET_EPOCH);
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void lossOfOneNodeBesideARestartIsRecovered() {
        cluster.getNode(2).kill();
        new NodeTurnover(cluster).loseNode(cluster.getNode(1));
        cluster.getNode(2).start();
        scheduler.runFor(3 * Scheduler.SECOND);

        assertThat(operator.recoverSources(1)).hasSize(1);
        assertThat(sender.isSaving()).isTrue();
    }

    @Test
    void databaseSourceThatLosesItsFinishIsNotFollowed() {
        sender.stop();
        cluster.finishSource(sender.sourceId);
        cluster.updateCatalog(editor -> editor.putSource(editor.getCatalog()
                .sources()
                .get(sender.sourceId)
                .withOrigin(new SourceOrigin("mysql", "", Map.of(), Map.of(), null, 0))));
        for (SimulatedNode node : cluster.nodes) {
            node.kill();
            node.disk = new SimulatedDisk(scheduler.random);
        }
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor(3 * Scheduler.SECOND);

        assertThat(operator.recoverSources()).singleElement().asString().contains("FINISH FORCE", "RESUME");
        assertThat(cluster.getCatalog().sources().get(sender.sourceId).reopened())
                .isTrue();
    }

    @Test
    void survivingGatewayShowsTheLowerSequenceAfterALoss() {
        NodeTurnover turnover = new NodeTurnover(cluster);
        SimulatedNode gateway = turnover.addNode();
        WatermarkTable watermarks = gateway.process.sourceNode.getWatermarks();
        watermarks.noteDemand();
        // Otherwise a checkpoint can cover the last transaction, and nothing is lost.
        cluster.objectStore.failureProbability = 1;
        scheduler.runFor(Scheduler.SECOND);
        long earlierSequence = watermarks.getStatuses().getFirst().savedSequence();
        cluster.nodes.subList(0, 3).forEach(turnover::loseNode);
        cluster.objectStore.failureProbability = 0;

        assertThat(operator.recoverSources(1, 2, 3)).singleElement().asString().contains("from checkpoint");
        assertThat(watermarks.getStatuses().getFirst().savedSequence())
                .isEqualTo(gateway.process.sourceNode.describeLogs().getFirst().sequence())
                .isLessThan(earlierSequence);
    }

    @Test
    void sourceThatLosesItsFinishAcceptsTheLostTransactions() {
        sender.stop();
        cluster.finishSource(sender.sourceId);
        for (SimulatedNode node : cluster.nodes) {
            node.kill();
            node.disk = new SimulatedDisk(scheduler.random);
        }
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor(3 * Scheduler.SECOND);

        assertThat(operator.recoverSources()).singleElement().asString().contains("send again", "no longer finished");
        assertThat(sender.isSaving()).isTrue();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 900})
    void nodeThatIsLostDuringItsFirstMoveIsReplaced(int delayMillis) {
        cluster.addSender();
        cluster.addSender();
        NodeTurnover turnover = new NodeTurnover(cluster);
        SimulatedNode added = turnover.addNode();
        cluster.waitUntil("a move starts", turnover::hasMoveInProgress);
        scheduler.runFor(delayMillis * Scheduler.MILLISECOND);
        turnover.loseNode(added);
        scheduler.runFor(5 * Scheduler.SECOND);

        assertThat(cluster.nodes.subList(0, 3)).allMatch(SimulatedNode::isReady);
        turnover.waitUntilRepaired();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sourceWhoseDisksAreAllEmptyOrOldWaitsAndContinuesFromItsCheckpoint(boolean isEmpty) throws IOException {
        List<SimulatedDisk> oldDisks =
                cluster.nodes.stream().map(node -> node.disk.copy()).toList();
        scheduler.runFor(6 * Scheduler.SECOND);
        for (SimulatedNode node : cluster.nodes) {
            node.kill();
            node.disk = isEmpty ? new SimulatedDisk(scheduler.random) : oldDisks.get(node.id - 1);
        }
        List<String> keys = cluster.objectStore.list("sources/");
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor(10 * Scheduler.SECOND);
        assertThat(cluster.findLeader(sender.sourceId)).isNull();
        assertThat(cluster.objectStore.list("sources/")).isEqualTo(keys);

        assertThat(operator.recoverSources()).singleElement().asString().contains("from checkpoint");
        assertThat(sender.isSaving()).isTrue();
        cluster.checkConvergence();
    }

    /** From cached metadata, the nodes repair the manifest of a checkpoint whose data files are lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void olderObjectStoreIsUsedOnlyOnRequest(boolean hasCachedMetadata) throws IOException {
        Map<String, byte[]> copy = new HashMap<>();
        for (String key : cluster.objectStore.list("sources/")) {
            copy.put(key, cluster.objectStore.get(key));
        }
        scheduler.runFor(6 * Scheduler.SECOND);
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(node -> node.objectStore.cache.list("").forEach(node.objectStore.cache::delete));
        for (String key : cluster.objectStore.list("sources/")) {
            if (hasCachedMetadata && key.matches(".*[.](checkpoint|listing|deletions|position)")) {
                MemorySegment content = MemorySegment.ofArray(cluster.objectStore.get(key));
                cluster.nodes.forEach(node -> node.objectStore.cache.put(key, content));
            }
            cluster.objectStore.reliableStore.delete(key);
        }
        copy.forEach((key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));
        cluster.hasCorruptObject = true;
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor((hasCachedMetadata ? 60 : 3) * Scheduler.SECOND);

        assertThat(operator.recoverSources()).isEmpty();
        assertThat(operator.createRecovery().describeMissingCheckpoints(List.of()))
                .singleElement()
                .asString()
                .contains("--from-checkpoint");
        assertThat(operator.recoverSources(List.of(), true))
                .singleElement()
                .asString()
                .contains("from checkpoint");
        assertThat(operator.createRecovery().describeMissingCheckpoints(List.of()))
                .isEmpty();
        assertThat(sender.isSaving()).isTrue();
        cluster.checkConvergence();
    }
}
