package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At a full log or disk, some step frees space, and an open transaction ends or fails with an error. */
class FullLogTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final long budgetBytes = cluster.options.log().budgetBytes();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionsThatExceedTheBudgetTogetherAreSaved(boolean isLocal) {
        SimulatedSender small = cluster.addSender();
        List<BulkSender> senders = Stream.generate(
                        () -> new BulkSender(cluster, isLocal).addTransaction(budgetBytes * 2 / 3))
                .limit(3)
                .toList();
        senders.forEach(BulkSender::checkSaved);
        assertThat(small.isSaving()).isTrue();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleTransactionAboveTheBudgetStopsNoOtherSource(boolean isLocal) {
        BulkSender idle = new BulkSender(cluster, isLocal).addTransaction(budgetBytes * 3 / 2);
        idle.maxSentRowCount = (int) (budgetBytes * 5 / 4 / BulkSender.ROW_BYTES);
        cluster.waitUntil("the log exceeds its budget", () -> getLog(1).getLiveBytes() > budgetBytes * 5 / 4);
        BulkSender other = new BulkSender(cluster, false);
        for (int count = 0; count < 100; count++) {
            other.addTransaction(budgetBytes / 20);
        }
        other.checkSaved();
        assertThat(getLog(1).getLiveBytes()).isLessThan(6 * budgetBytes);

        idle.maxSentRowCount = Integer.MAX_VALUE;
        idle.checkSaved();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionsThatFillTheDiskTogetherAreSavedInTurn(boolean isLocal) {
        cluster.nodes.forEach(node -> node.maxLogBytes = budgetBytes);
        List<BulkSender> senders = Stream.generate(
                        () -> new BulkSender(cluster, isLocal).addTransaction(budgetBytes / 2))
                .limit(3)
                .toList();
        senders.forEach(BulkSender::checkSaved);
    }

    @ParameterizedTest
    @CsvSource({"false,3", "true,3", "false,1", "true,1"})
    void transactionThatExceedsTheDiskIsRefused(boolean isLocal, int smallDiskCount) {
        SimulatedSender small = cluster.addSender();
        cluster.nodes.reversed().subList(0, smallDiskCount).forEach(node -> node.maxLogBytes = 2 * budgetBytes);
        BulkSender sender = new BulkSender(cluster, isLocal).addTransaction(3 * budgetBytes);
        cluster.waitUntil("the transaction is refused", () -> {
            assertThat(getLog(3).getLiveBytes()).isLessThan(5 * budgetBytes / 2);
            return sender.error != null;
        });
        assertThat(sender.error.getSqlState()).isEqualTo(SqlState.DISK_FULL);
        scheduler.runFor(Scheduler.SECOND);
        assertThat(cluster.findSourceError(sender.sourceId)).contains("does not fit on the disks");
        cluster.checkConvergence();
        // The last acknowledgement can still be on its way.
        scheduler.runFor(200 * Scheduler.MILLISECOND);
        assertThat(small.savedSequence).isEqualTo(small.history.getLastSequence());
    }

    @Test
    void transactionWaitsWhileOtherFilesFillTheDisk() {
        BulkSender sender = new BulkSender(cluster, false).addTransaction(budgetBytes / 2);
        cluster.waitUntil("the transaction has begun", () -> getLog(1).getLiveBytes() > budgetBytes / 4);
        cluster.nodes.forEach(node -> node.maxLogBytes = -1);
        scheduler.runFor(40 * Scheduler.SECOND);
        assertThat(cluster.findSourceError(sender.sourceId)).contains("its disk is nearly full");

        cluster.nodes.forEach(node -> node.maxLogBytes = Long.MAX_VALUE);
        sender.checkSaved();
        assertThat(cluster.findSourceError(sender.sourceId)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionThatExceedsTheEntryLimitIsRefused(boolean isLocal) {
        SimulatedSender small = cluster.addSender();
        BulkSender sender = new BulkSender(cluster, isLocal);
        sender.rowBytes = 8;
        sender.addTransaction(2 * cluster.options.log().maxEntryCount() * sender.rowBytes);
        cluster.waitUntil("the transaction is refused", () -> sender.error != null);
        assertThat(sender.error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        cluster.checkConvergence();
        assertThat(small.savedSequence).isEqualTo(small.history.getLastSequence());
    }

    @Test
    void transactionsThatExceedTheEntryLimitTogetherAreSavedInTurn() {
        List<BulkSender> senders = List.of(new BulkSender(cluster, false), new BulkSender(cluster, true));
        for (BulkSender sender : senders) {
            sender.rowBytes = 8;
            sender.addTransaction(cluster.options.log().maxEntryCount() * 2 / 3 * sender.rowBytes);
        }
        senders.forEach(BulkSender::checkSaved);
    }

    @Test
    void fullLogOfManySourcesIsNotCopied() {
        cluster.objectStore.failureProbability = 1;
        List<BulkSender> senders =
                Stream.generate(() -> new BulkSender(cluster, false)).limit(16).toList();
        for (BulkSender sender : senders) {
            sender.rowBytes = 4 * BulkSender.ROW_BYTES;
            for (int count = 0; count < 16; count++) {
                sender.addTransaction(sender.rowBytes);
            }
        }
        scheduler.runFor(10 * Scheduler.SECOND);
        long writtenBytes = getLog(1).getWrittenBytes();
        scheduler.runFor(5 * Scheduler.SECOND);
        assertThat(getLog(1).getWrittenBytes() - writtenBytes).isLessThan(budgetBytes / 10);
        assertThat(getLog(1).getLiveBytes()).isBetween(budgetBytes, budgetBytes * 5 / 4);

        cluster.objectStore.failureProbability = 0;
        senders.forEach(BulkSender::checkSaved);
    }

    @Test
    void checkpointAtAFullLogDoesNotWaitBehindRefusedBatches() {
        cluster.objectStore.failureProbability = 1;
        BulkSender sender = new BulkSender(cluster, false);
        for (int count = 0; count < 1_000; count++) {
            sender.addTransaction(BulkSender.ROW_BYTES);
        }
        scheduler.runFor(45 * Scheduler.SECOND);
        long savedSequence = sender.savedSequence;
        assertThat(sender.isSaved()).isFalse();
        List<String> keys = new ArrayList<>();
        cluster.objectStore.putListener = keys::add;
        cluster.objectStore.failureProbability = 0;
        cluster.waitUntil("a checkpoint is written", () -> keys.stream().anyMatch(key -> key.endsWith(".checkpoint")));
        assertThat(scheduler.runUntil(() -> sender.savedSequence > savedSequence, Scheduler.SECOND))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWithoutTheObjectStoreIsReplaced(boolean canRead) {
        cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
        SimulatedSender sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.objectStore.isUnreachable = !canRead;
        leader.objectStore.isReadOnly = true;
        for (int count = 0; count < 8; count++) {
            scheduler.runFor(5 * Scheduler.SECOND);
            assertThat(sender.isSaving()).isTrue();
        }

        leader.objectStore.isUnreachable = false;
        leader.objectStore.isReadOnly = false;
        cluster.checkConvergence();
    }

    @Test
    void leaderWhoseObjectStoreStallsIsReplaced() {
        SimulatedSender sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        scheduler.runFor(3 * Scheduler.SECOND);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.maximumBackgroundNanos = 100_000 * Scheduler.SECOND;

        for (int count = 0; count < 8; count++) {
            scheduler.runFor(5 * Scheduler.SECOND);
            assertThat(sender.isSaving()).isTrue();
        }
        assertThat(cluster.findLeader(sender.sourceId)).isNotEqualTo(leader);
    }

    @Test
    void leaderWhoseReplayBlocksOnAStalledObjectStoreIsReplaced() {
        SimulatedSender sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        scheduler.runFor(3 * Scheduler.SECOND);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.maximumBackgroundNanos = 100_000 * Scheduler.SECOND;
        leader.maximumReplayNanos = 100_000 * Scheduler.SECOND;

        for (int count = 0; count < 8; count++) {
            scheduler.runFor(5 * Scheduler.SECOND);
            assertThat(sender.isSaving()).isTrue();
        }
        assertThat(cluster.findLeader(sender.sourceId)).isNotEqualTo(leader);
    }

    @Test
    void newLeaderThatCannotReadTheLastCheckpointIsReplaced() {
        BulkSender sender = new BulkSender(cluster, false);
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        scheduler.runFor(3 * Scheduler.SECOND);
        cluster.getNode(2).objectStore.isUnreachable = true;
        sender.addTransaction(BulkSender.ROW_BYTES);
        scheduler.runFor(5 * Scheduler.SECOND);
        cluster.moveSource(sender.sourceId, List.of(2, 1, 3));
        cluster.waitUntil("node 2 leads", cluster::isSettled);

        for (int count = 0; count < 30; count++) {
            sender.addTransaction(budgetBytes / 20);
        }
        sender.waitForResult();
        assertThat(sender.isSaved()).isTrue();
    }

    private ReplicatedLog getLog(int nodeId) {
        return cluster.getNode(nodeId).process.sourceNode.getLog();
    }
}
