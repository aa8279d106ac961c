package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.storage.SourceStore;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint reaches the start of a stalled transaction, also if that contains the entries that control checkpoints. */
class OpenTransactionCheckpointTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private BulkSender sender;

    @BeforeEach
    void startSender() {
        cluster.holdsRandomPins = false;
        cluster.raiseFeatureLevel();
        sender = new BulkSender(cluster, false).addTransaction(BulkSender.ROW_BYTES);
        sender.maxSentRowCount = 4;
        sender.checkSaved();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void newUploaderIsAssignedInsideTheTransaction() {
        waitForCheckpoint(1);
        cluster.objectStore.failureProbability = 1;
        openTransactionAfterCommit();
        cluster.findLeader(sender.sourceId).kill();
        cluster.objectStore.failureProbability = 0;
        waitForCheckpoint(2);

        cluster.nodes.stream().filter(node -> node.process == null).forEach(SimulatedNode::start);
        commitTransaction();
    }

    /** With {@code restartsNodes}, replay passes the entry of a checkpoint that is older than the restored one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void previousCheckpointIsCommittedInsideTheTransaction(boolean restartsNodes) {
        waitForCheckpoint(1);
        cluster.scheduler.runFor(10 * Scheduler.SECOND);
        // The next checkpoint is due with the next change, and cannot end before the transaction is open.
        cluster.nodes.forEach(node -> node.addedBackgroundNanos = 2 * Scheduler.SECOND);
        sender.addTransaction(BulkSender.ROW_BYTES);
        cluster.scheduler.runFor(500 * Scheduler.MILLISECOND);
        openTransactionAfterCommit();
        long lastIndex = getLeaderLog().getLastIndex();
        cluster.nodes.forEach(node -> node.addedBackgroundNanos = 0);
        waitForCheckpoint(3);
        cluster.scheduler.runFor(30 * Scheduler.SECOND);
        GroupLog log = getLeaderLog();
        assertThat(LongStream.rangeClosed(lastIndex + 1, log.getLastIndex()))
                .filteredOn(index -> SourceEntryCodec.findEntry(log, index) instanceof SourceEntry.Checkpoint)
                .hasSize(2);

        if (restartsNodes) {
            String name = findCheckpoint().checkpointName();
            cluster.nodes.forEach(SimulatedNode::cutPower);
            cluster.nodes.forEach(SimulatedNode::start);
            cluster.waitUntil("the checkpoint is restored", cluster::isSettled);
            cluster.scheduler.runFor(30 * Scheduler.SECOND);
            assertThat(findCheckpoint().checkpointName()).isEqualTo(name);
            SourceStore store =
                    cluster.findLeader(sender.sourceId).process.sourceNode.findStore(sender.sourceId);
            long restoredWatermark = store.getCheckpointWatermark();
            cluster.scheduler.repeat(
                    Scheduler.MILLISECOND,
                    () -> assertThat(store.getCheckpointWatermark()).isGreaterThanOrEqualTo(restoredWatermark));
        }
        commitTransaction();
    }

    private GroupLog getLeaderLog() {
        return cluster.findLeader(sender.sourceId).findGroup(sender.sourceId).getLog();
    }

    private void openTransactionAfterCommit() {
        sender.addTransaction(BulkSender.ROW_BYTES).addTransaction(8 * BulkSender.ROW_BYTES);
        cluster.scheduler.runFor(200 * Scheduler.MILLISECOND);
    }

    private void commitTransaction() {
        sender.maxSentRowCount = Integer.MAX_VALUE;
        sender.checkSaved();
        cluster.scheduler.repeat(
                10 * Scheduler.MILLISECOND,
                () -> assertThat(cluster.findSourceError(sender.sourceId)).isNull());
        waitForCheckpoint(sender.savedSequence);
        cluster.scheduler.runFor(30 * Scheduler.SECOND);
        assertThat(cluster.objectStore.reliableStore.list("sources/"))
                .filteredOn(key -> key.endsWith(".checkpoint"))
                .hasSize(1);
    }

    private void waitForCheckpoint(long sequence) {
        cluster.waitUntil(
                "a checkpoint has sequence=" + sequence,
                () -> findCheckpoint().state().progress().sequence() == sequence);
    }

    private SourceSnapshot findCheckpoint() {
        return cluster.nodes.stream()
                .map(node -> node.process)
                .filter(Objects::nonNull)
                .flatMap(process -> process.sourceNode.describeCheckpoints().stream())
                .map(report -> SourceEntryCodec.decodeSnapshot(report.snapshot()))
                .findFirst()
                .orElse(SourceSnapshot.EMPTY);
    }
}
