package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.protocol.ingest.LoadedSequences;
import io.livemirror.protocol.ingest.SenderKind;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A sender has saved sequence 1, and a file load has taken 2 and 3. */
class LoadedSequenceRulesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final int sourceId = cluster.createSource();
    private SimulatedClient load;

    enum Fault {
        NONE,
        FAILOVER,
        RESTART,
        RESTART_AFTER_CHECKPOINT
    }

    @BeforeEach
    void loadFiles() {
        cluster.raiseFeatureLevel();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        sendTransactions(openClient(SenderKind.CHANGE_LOG), 1);
        load = openClient(SenderKind.FILE_LOAD);
        sendTransactions(load, 2);
        sendTransactions(load, 3);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void loadedSequenceIsRefusedAndOthersAreRedelivered(Fault fault) {
        injectFault(fault);

        SimulatedClient earlierRelease = openClient(SenderKind.UNSPECIFIED);
        assertThat(earlierRelease.opened.loadedSequences()).isEqualTo(LoadedSequences.NONE);
        sendTransactions(earlierRelease, 3, 4);
        assertThat(earlierRelease.error)
                .hasMessageStartingWith("sequence 3 was taken by \"source load\", which used sequences 2 to 3");
        assertThat(earlierRelease.savedSequence).isEqualTo(3);

        SimulatedClient sender = openClient(SenderKind.CHANGE_LOG);
        sendTransactions(sender, 1, 4);
        sendTransactions(sender, 1, 4, 5);
        assertThat(sender.error).isNull();
        assertThat(listLoadedRanges()).containsExactly(new LoadedSequences.Range(2, 3));
    }

    @ParameterizedTest
    @EnumSource
    void loadResendsItsOwnTransactions(Fault fault) {
        injectFault(fault);

        sendTransactions(load, 3, 4);

        assertThat(load.error).isNull();
        assertThat(listLoadedRanges()).containsExactly(new LoadedSequences.Range(2, 4));
    }

    private void injectFault(Fault fault) {
        if (fault == Fault.RESTART_AFTER_CHECKPOINT) {
            cluster.waitUntil(
                    "a snapshot replaces the load's entries",
                    () -> cluster.nodes.stream().allMatch(node -> readSnapshotSequence(node) == 3));
        }
        if (fault == Fault.FAILOVER) {
            cluster.findLeader(sourceId).kill();
        } else if (fault != Fault.NONE) {
            cluster.nodes.forEach(SimulatedNode::cutPower);
            cluster.nodes.forEach(SimulatedNode::start);
        }
    }

    private long readSnapshotSequence(SimulatedNode node) {
        byte[] snapshot = node.findGroup(sourceId).getLog().getSnapshot().data();
        return SourceEntryCodec.decodeSnapshot(snapshot).state().progress().sequence();
    }

    private List<LoadedSequences.Range> listLoadedRanges() {
        return openClient(SenderKind.CHANGE_LOG).opened.loadedSequences().ranges();
    }

    private SimulatedClient openClient(SenderKind senderKind) {
        SimulatedClient client = new SimulatedClient(cluster, sourceId, senderKind);
        cluster.waitUntil("the epoch opens", () -> client.opened != null);
        return client;
    }

    private void sendTransactions(SimulatedClient client, long... sequences) {
        var builder = client.createBuilder(client.savedSequence, 0);
        for (long sequence : sequences) {
            builder.beginTransaction(sequence, sequence);
            builder.insert(cluster.createRow(sequence, 0));
            builder.commit();
        }
        long lastSequence = sequences[sequences.length - 1];
        builder.heartbeat(lastSequence);
        cluster.waitUntil(
                "the transactions are saved or refused",
                () -> client.error != null || client.savedSequence == lastSequence);
    }
}
