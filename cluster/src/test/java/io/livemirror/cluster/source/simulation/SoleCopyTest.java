package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoleCopyTest {
    @Test
    void damageToTheLastSavedTransactionIsNotTakenForATornWrite() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            int sourceId = cluster.createSource();
            cluster.scheduler.runFor(10 * Scheduler.SECOND);
            ScriptedStream sender = new ScriptedStream(cluster, sourceId, 0);
            List<byte[]> batches = new ArrayList<>();
            ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> batches.add(batch));
            builder.beginTransaction(1, 1);
            builder.insert(cluster.createRow(1, 1));
            builder.commit();
            builder.flush();
            sender.stream.appendBatch(batches.getFirst());
            cluster.waitUntil("the transaction is saved", () -> sender.savedSequence == 1);

            SimulatedNode node = cluster.getNode(1);
            node.cutPower();
            node.disk.corruptPattern(cluster.options.logDirectory(), batches.getFirst());

            assertThatThrownBy(node::start).hasMessageContaining("the only copy of the log is corrupt");
        }
    }
}
