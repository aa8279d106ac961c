package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of the change log, on a simulated cluster of three nodes. */
class IngestRulesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final int sourceId = cluster.createSource();
    private ScriptedStream stream;

    @BeforeEach
    void openStream() {
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        stream = new ScriptedStream(cluster, sourceId, 0);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void commitProvesOnlyTheEarlierTimestamps() {
        stream.addTransaction(1, 100).send();
        assertThat(stream.watermarkMicros).isEqualTo(99);
        stream.addTransaction(2, 100).addHeartbeat(100).send();

        assertThat(readKeys(99)).isEmpty();
        assertThat(readKeys(100)).containsExactly(1L, 2L);
    }

    @Test
    void outOfOrderTimestampsAreRaisedAndProvedByTheHeartbeat() {
        stream.addHeartbeat(100).addTransaction(1, 50).addTransaction(2, 300).addTransaction(3, 200);
        stream.addHeartbeat(200).send();

        assertThat(stream.watermarkMicros).isEqualTo(300);
        assertThat(readKeys(100)).isEmpty();
        assertThat(readKeys(299)).containsExactly(1L);
        assertThat(readKeys(300)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void gapIsRejectedAfterEarlierTransactionsAreSaved() {
        stream.addTransaction(1, 100).addTransaction(3, 300).send();

        assertThat(stream.savedSequence).isEqualTo(1);
        assertThat(stream.error).hasMessage("sequence gap: received sequence 3, expected sequence 2");
    }

    @Test
    void heartbeatIsRefusedUntilItsSequenceIsLogged() {
        stream.addTransaction(1, 100).send();
        ScriptedStream skipping = new ScriptedStream(cluster, sourceId, 2);
        skipping.addHeartbeat(500).send();

        assertThat(skipping.error).hasMessageContaining("a heartbeat that follows sequence 2");
        assertThat(getStore().getWatermark()).isEqualTo(99);
    }

    @Test
    void oldSequenceWithALaterTimestampMeansAReset() {
        stream.addTransaction(1, 100).addHeartbeat(200).addTransaction(1, 201).send();

        assertThat(stream.error).hasMessageStartingWith("the source was reset: sequence 1");
    }

    @Test
    void futureTimestampRejectsOnlyItsBatch() {
        long futureMicros = cluster.scheduler.getWallMicros() + 6_000_000;
        stream.addTransaction(1, 100).builder.flush();
        stream.addTransaction(2, futureMicros).send();
        assertThat(stream.error).hasMessageContaining("sequence 2").hasMessageContaining("more than 5 s ahead");
        assertThat(getStatus().error()).isEqualTo(stream.error.getMessage());

        ScriptedStream corrected = new ScriptedStream(cluster, sourceId, 1);
        corrected.addTransaction(2, 200).builder.flush();
        corrected.addHeartbeat(futureMicros).send();

        assertThat(corrected.savedSequence).isEqualTo(2);
        assertThat(corrected.error).hasMessageStartingWith("heartbeat timestamp");
        assertThat(readKeys(199)).containsExactly(1L);
    }

    @Test
    void unsavedTransactionsAreDeduplicatedAndNotAcknowledged() {
        int leaderId = cluster.findLeader(sourceId).id;
        cluster.nodes.forEach(node -> cluster.network.block(node.id, leaderId));
        stream.addTransaction(1, 100)
                .addTransaction(1, 100)
                .addTransaction(2, 50)
                .addHeartbeat(100);
        stream.send();
        assertThat(stream.savedSequence).isZero();

        cluster.network.heal();
        cluster.waitUntil("both transactions are saved", () -> stream.savedSequence == 2);

        assertThat(readKeys(99)).isEmpty();
        assertThat(readKeys(100)).containsExactly(1L, 2L);
        assertThat(getStatus().anomalyCount()).isZero();
        assertThat(getStatus().changeCount()).isEqualTo(2);
    }

    @Test
    void newConnectionAbandonsTheFragmentsAndRefusesTheFramesOfTheEarlierOne() {
        stream.addTransaction(1, 100).builder.beginTransaction(2, 200);
        stream.builder.insert(cluster.createRow(-1, 0));
        stream.send();
        assertThat(stream.savedSequence).isEqualTo(1);

        ScriptedStream next = new ScriptedStream(cluster, sourceId, 1);
        stream.builder.commit();
        stream.send();
        next.addTransaction(2, 200).addHeartbeat(200).send();

        assertThat(stream.error.getSqlState()).isEqualTo(SqlState.OBJECT_IN_USE);
        assertThat(readKeys(200)).containsExactly(1L, 2L);
    }

    @Test
    void reconnectInsideATransactionDoesNotJoinItsFragmentsToTheNextOne() {
        stream.builder.beginTransaction(1, 100);
        stream.builder.insert(cluster.createRow(-1, 0));
        stream.send();

        // The batch arrives in the same cycle as the request to open the stream.
        IngestStream next = cluster.findLeader(sourceId).process.sourceNode.openStream(sourceId, stream);
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> next.appendBatch(batch));
        builder.beginTransaction(1, 100);
        builder.insert(cluster.createRow(1, 0));
        builder.commit();
        builder.heartbeat(100);
        stream.send();

        assertThat(readKeys(100)).containsExactly(1L);
    }

    @Test
    void transactionLargerThanEveryWindowIsAppliedAtomically() {
        stream.builder.beginTransaction(1, 100);
        for (int key = 0; key < 600; key++) {
            stream.builder.insert(cluster.createRow(key, key));
            stream.builder.flush();
        }
        stream.send();
        assertThat(getStore().getWatermark()).isEqualTo(SourceStore.NO_TIMESTAMP);

        stream.builder.commit();
        stream.addHeartbeat(100).send();
        cluster.waitUntil("the transaction is saved", () -> stream.watermarkMicros == 100);

        assertThat(readKeys(100)).hasSize(600);
    }

    @Test
    void malformedBatchIsNeverLogged() {
        stream.addTransaction(1, 100).builder.flush();
        stream.stream.appendBatch(new byte[] {1, 2, 3});
        stream.addTransaction(2, 200).send();

        assertThat(stream.savedSequence).isEqualTo(1);
        assertThat(stream.error.getSqlState()).isEqualTo(SqlState.PROTOCOL_VIOLATION);
    }

    @Test
    void finishedSourceKeepsItsRowsAndRefusesNewTransactions() {
        stream.addTransaction(1, 100).send();
        cluster.finishSource(sourceId);
        cluster.waitUntil("the source is finished", () -> getStatus().finished());
        stream.addTransaction(1, 100).send();
        assertThat(stream.error).isNull();
        stream.addTransaction(2, 200).send();

        assertThat(stream.error).hasMessageContaining("finished");
        assertThat(readKeys(cluster.scheduler.getWallMicros())).containsExactly(1L);
    }

    @Test
    void droppedSourceLeavesNoReplicaAndNoObject() {
        List<String> catalogKeys = cluster.objectStore.reliableStore.list("");
        stream.addTransaction(1, 100).addHeartbeat(100).send();
        cluster.waitUntil(
                "a checkpoint exists",
                () -> !cluster.objectStore.reliableStore.list("").equals(catalogKeys));

        cluster.updateCatalog(editor -> editor.removeObject(sourceId));
        cluster.scheduler.runFor(Scheduler.SECOND);

        assertThat(stream.error).hasMessageContaining("has been dropped");
        assertThat(cluster.nodes).allMatch(node -> node.findGroup(sourceId) == null);
        assertThat(cluster.objectStore.reliableStore.list(""))
                .allMatch(key -> key.startsWith("catalog/") || key.startsWith("owner/"));
    }

    private SourceStore getStore() {
        return cluster.findLeader(sourceId).process.sourceNode.findStore(sourceId);
    }

    private SourceStatus getStatus() {
        SimulatedNode leader = cluster.findLeader(sourceId);
        return leader.process
                .sourceNode
                .getWatermarks()
                .getLocalStatuses(leader.id)
                .getFirst();
    }

    private List<Long> readKeys(long timestampMicros) {
        try (SnapshotPin pin = getStore().pinSnapshot(timestampMicros)) {
            return cluster.snapshotChecker.readRows(pin).stream()
                    .map(Map.Entry::getKey)
                    .sorted()
                    .toList();
        }
    }
}
