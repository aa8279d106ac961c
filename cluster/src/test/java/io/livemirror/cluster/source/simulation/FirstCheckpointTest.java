package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoints of a source that has saved neither a transaction nor a heartbeat. */
class FirstCheckpointTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedFirstTransactionIsTruncated(boolean isStaged) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.createSource(isStaged);
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            ScriptedStream abandoned = new ScriptedStream(cluster, sourceId, 0);
            abandoned.builder.beginTransaction(1, cluster.scheduler.getWallMicros());
            abandoned.builder.insert(cluster.createRow(-1, -1));
            abandoned.send();
            long fragmentIndex =
                    cluster.findLeader(sourceId).findGroup(sourceId).getCommitIndex();
            abandoned.stream.close();
            cluster.waitUntil(
                    "the fragment is truncated",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.findGroup(sourceId)
                                            .getLog()
                                            .getSnapshot()
                                            .index()
                                    >= fragmentIndex));

            cluster.nodes.forEach(SimulatedNode::cutPower);
            cluster.nodes.forEach(SimulatedNode::start);
            cluster.waitUntil("the checkpoint is restored", cluster::isSettled);
            SimulatedSender sender = new SimulatedSender(cluster, sourceId);
            cluster.senders.add(sender);
            assertThat(sender.isSaving()).isTrue();
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyLogKeepsACheckpointWithoutAReadablePosition(boolean isDamaged) throws IOException {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            SimulatedSender sender = cluster.addSender();
            cluster.scheduler.runFor(6 * Scheduler.SECOND);
            sender.stop();
            cluster.senders.clear();
            SimulatedNode node = cluster.getNode(1);
            node.kill();
            node.wipeDisk();
            cluster.logChecker.addSource(sender.sourceId);
            for (String key : cluster.objectStore.list("sources/")) {
                if (key.endsWith(".position") && isDamaged) {
                    cluster.objectStore.put(key, MemorySegment.ofArray(new byte[64]));
                } else if (key.endsWith(".position")) {
                    cluster.objectStore.delete(key);
                }
            }
            List<String> keys = cluster.objectStore.list("sources/");
            node.start();
            cluster.scheduler.runFor(10 * Scheduler.SECOND);
            assertThat(cluster.objectStore.list("sources/")).isEqualTo(keys);
        }
    }
}
