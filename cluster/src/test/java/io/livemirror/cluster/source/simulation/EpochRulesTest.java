package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.protocol.ingest.StreamMessage;
import io.livemirror.protocol.ingest.StreamMessage.Item;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How epochs open and end, with the production sender on three simulated nodes. Node 1 leads, and node 2 serves too. */
class EpochRulesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final int sourceId = cluster.createSource();
    private SimulatedClient client;
    private ChangeBatchBuilder builder;

    @BeforeEach
    void openEpoch() {
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        client = openClient();
        builder = client.createBuilder(0, 0);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void supersededSenderStaysFencedAfterAFailover() {
        client.isPaused = true;
        SimulatedClient second = openClient();
        cluster.getNode(1).kill();
        second.isPaused = true;
        client.isPaused = false;
        sendTransaction(builder, 1, -1);
        cluster.waitUntil("the first sender fails", () -> client.error != null);
        assertThat(client.error.getSqlState()).isEqualTo(SqlState.OBJECT_IN_USE);

        second.isPaused = false;
        sendTransaction(second.createBuilder(0, 0), 1, 1);
        assertThat(readKeys(2, 1)).containsExactly(1L);
    }

    @Test
    void lateRequestsReplaceNoEpoch() {
        SimulatedClient second = openClient();
        second.reopen();
        scheduler.runFor(Scheduler.SECOND);
        int epochCount = second.epochCount;
        client.injectMessage(1, new StreamMessage.OpenRequest(0, 1, false, 0, 0));
        client.injectMessage(1, new StreamMessage.OpenRequest(1, 1, false, 0, 0));
        second.injectMessage(1, new StreamMessage.OpenRequest(2, 1, false, 0, 0));
        scheduler.runFor(Scheduler.SECOND);
        assertThat(second.epochCount).isEqualTo(epochCount);
        assertThat(second.error).isNull();
    }

    @Test
    void definitionsCheckpointsAndRestartsKeepTheEpoch() {
        sendTransaction(builder, 1, 1);
        ChangeRow oldRow = cluster.createRow(2, 0);
        // The nodes learn of the column, while the sender numbers a batch before the entry that defines it.
        client.isPaused = true;
        cluster.addColumn();
        scheduler.runFor(50 * Scheduler.MILLISECOND);
        client.isPaused = false;
        builder.beginTransaction(2, 2);
        builder.insert(oldRow);
        builder.commit();
        builder.heartbeat(2);
        cluster.waitUntil(
                "the log is truncated", () -> getGroup(3).getLog().getSnapshot().index() > 0);
        cluster.getNode(2).kill();
        cluster.getNode(2).start();
        assertThat(readKeys(2, 2)).containsExactly(1L, 2L);
        assertThat(client.epochCount).isOne();
    }

    @Test
    void definitionsAreLoggedAlthoughTheSenderIsSilent() {
        client.isPaused = true;
        cluster.addColumn();
        scheduler.runFor(Scheduler.SECOND / 2);
        assertThat(cluster.logChecker.getCommittedCatalogVersion(sourceId))
                .isEqualTo(cluster.getCatalog().version());
    }

    @Test
    void transactionContinuesInTheNextEpochWithoutBeingSentAgain() {
        builder.beginTransaction(1, 1);
        builder.insert(cluster.createRow(1, 0));
        builder.flush();
        scheduler.runFor(Scheduler.SECOND / 10);
        long streamId = client.opened.streamId();
        cluster.getNode(1).kill();
        builder.insert(cluster.createRow(2, 0));
        builder.commit();
        builder.heartbeat(1);
        assertThat(readKeys(2, 1)).containsExactly(1L, 2L);
        cluster.waitUntil("the next epoch opens", () -> client.epochCount == 2);
        assertThat(client.opened.streamId()).isEqualTo(streamId);
    }

    @Test
    void transactionOfADepartedSenderIsAbandoned() {
        builder.beginTransaction(1, 1);
        builder.insert(cluster.createRow(-1, 0));
        builder.flush();
        scheduler.runFor(Scheduler.SECOND / 10);
        assertThat(getState(1).insideTransaction()).isTrue();
        client.kill(false);
        cluster.waitUntil("the transaction is abandoned", () -> !getState(1).insideTransaction());
    }

    @Test
    void senderCanNeitherChangeNorRepeatAControlEntry() {
        List<Item> tokens = new ArrayList<>();
        client.sendFilter = (_, message) -> !(message instanceof Item item && item.numberedMicros() > 0 && tokens.add(item));
        cluster.addColumn();
        cluster.waitUntil("the sender numbers the definitions", () -> !tokens.isEmpty());
        Item token = tokens.getFirst();
        byte[] changed = token.bytes().clone();
        changed[10]++;
        client.injectMessage(2, new Item(token.epochId(), token.number(), 0, Item.CONTROL, changed));
        client.blockedNodeIds.addAll(List.of(2, 3));
        scheduler.runFor(10 * Scheduler.MILLISECOND);
        assertThat(getState(2).epoch().itemCount()).isLessThan(token.number());

        client.injectMessage(1, new Item(token.epochId(), token.number(), 0, Item.CONTROL, token.bytes()));
        client.injectMessage(1, new Item(token.epochId(), token.number() + 1, 0, Item.CONTROL, token.bytes()));
        client.isPaused = true;
        scheduler.runFor(10 * Scheduler.MILLISECOND);
        assertThat(getState(1).epoch().itemCount()).isEqualTo(token.number());
    }

    @Test
    void refusedBatchEndsTheSenderAfterTheEarlierOnesAreSaved() {
        sendTransaction(builder, 1, 1);
        sendTransaction(builder, 3, 3);
        cluster.waitUntil("the sender fails", () -> client.error != null);
        assertThat(client.savedSequence).isOne();
        assertThat(client.error).hasMessage("sequence gap: received sequence 3, expected sequence 2");
    }

    @Test
    void lostItemsAreSentAgainInTheSameEpoch() {
        client.sendFilter = (_, _) -> false;
        sendTransaction(builder, 1, 1);
        client.sendFilter = (_, _) -> true;
        sendTransaction(builder, 2, 2);
        assertThat(readKeys(1, 2)).containsExactly(1L, 2L);
        assertThat(client.epochCount).isOne();
    }

    private SimulatedClient openClient() {
        SimulatedClient created = new SimulatedClient(cluster, sourceId);
        cluster.waitUntil("the epoch opens", () -> created.opened != null);
        scheduler.runFor(Scheduler.SECOND / 10);
        return created;
    }

    private void sendTransaction(ChangeBatchBuilder target, long sequence, long key) {
        target.beginTransaction(sequence, sequence);
        target.insert(cluster.createRow(key, 0));
        target.commit();
        target.heartbeat(sequence);
    }

    private RaftGroup getGroup(int nodeId) {
        return cluster.getNode(nodeId).findGroup(sourceId);
    }

    private SourceState getState(int nodeId) {
        GroupLog log = getGroup(nodeId).getLog();
        return SourceSnapshot.computeState(log, log.getLastIndex());
    }

    /** Waits until the node has applied {@code timestampMicros}. */
    private List<Long> readKeys(int nodeId, long timestampMicros) {
        Supplier<SourceStore> store =
                () -> cluster.getNode(nodeId).process.sourceNode.findStore(sourceId);
        cluster.waitUntil(
                "the timestamp is applied",
                () -> store.get() != null && store.get().getWatermark() >= timestampMicros);
        try (SnapshotPin pin = store.get().pinSnapshot(timestampMicros)) {
            return cluster.snapshotChecker.readRows(pin).stream()
                    .map(Map.Entry::getKey)
                    .sorted()
                    .toList();
        }
    }
}
