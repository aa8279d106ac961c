package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recovery from corrupt data files. Node 1 leads, and node 2 also serves. */
class ObjectRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedSender sender = cluster.addSender();
    private final SimulatedNode first = cluster.getNode(1);
    private final SimulatedNode second = cluster.getNode(2);

    @BeforeEach
    void writeCheckpoints() {
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        scheduler.runFor(6 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void peerRepairsCorruptFilesFromItsCache() throws IOException {
        Map<String, byte[]> originals = corruptDataFiles();
        originals.forEach((key, content) -> second.objectCache.put(key, MemorySegment.ofArray(content)));
        first.kill();
        first.start();
        cluster.waitUntil("the replica notices", () -> findCorruption(first) != null);
        String corruption = findCorruption(first);
        String key = originals.keySet().stream()
                .filter(candidate -> corruption.contains(candidate + " "))
                .findFirst()
                .orElseThrow();

        waitUntilRepaired(first);

        assertThat(cluster.objectStore.get(key)).isEqualTo(originals.get(key));
    }

    @Test
    void changesAreKeptUntilTheOperatorRestoresTheFiles() throws IOException {
        Map<String, byte[]> originals = corruptDataFiles();
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        sender.generates = true;
        cluster.waitUntil(
                "both replicas notice", () -> findCorruption(first) != null && findCorruption(second) != null);
        assertThat(sender.isSaving()).isTrue();
        scheduler.runFor(3 * Scheduler.SECOND);

        originals.forEach((key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));

        waitUntilRepaired(first, second);
    }

    @Test
    void changesOfOtherSourcesDoNotShortenTheTimeForARepair() throws IOException {
        Map<String, byte[]> originals = corruptDataFiles();
        cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
        List<SimulatedSender> others = List.of(cluster.addSender(), cluster.addSender(), cluster.addSender());
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        sender.generates = true;
        cluster.waitUntil(
                "both replicas notice", () -> findCorruption(first) != null && findCorruption(second) != null);
        scheduler.runFor(20 * Scheduler.SECOND);
        assertThat(others).allMatch(SimulatedSender::isSaving);
        assertThat(findCorruption(first)).contains(" is corrupt");

        originals.forEach((key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));

        waitUntilRepaired(first, second);
    }

    @Test
    void sourceThatHasLostATableStillTruncatesItsLog() throws IOException {
        corruptDataFiles();
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        sender.generates = true;
        scheduler.runFor(120 * Scheduler.SECOND);

        assertThat(sender.isSaving()).isTrue();
        assertThat(findCorruption(first)).contains("a checkpoint has since dropped its rows");
    }

    /** Lets the source become idle, so that its files stay, and damages their trailers. Returns their former contents. */
    private Map<String, byte[]> corruptDataFiles() throws IOException {
        sender.generates = false;
        scheduler.runFor(30 * Scheduler.SECOND);
        cluster.hasCorruptObject = true;
        Map<String, byte[]> originals = new HashMap<>();
        for (String key : cluster.objectStore.list("sources/")) {
            if (key.endsWith(".flush") || key.endsWith(".rewrite")) {
                byte[] content = cluster.objectStore.get(key).clone();
                originals.put(key, content.clone());
                content[content.length - 1] ^= 1;
                cluster.objectStore.put(key, MemorySegment.ofArray(content));
            }
        }
        return originals;
    }

    private void waitUntilRepaired(SimulatedNode... nodes) {
        for (SimulatedNode node : nodes) {
            cluster.waitUntil("the replica is repaired", () -> node.isReady() && findCorruption(node) == null);
        }
        cluster.checkConvergence();
        assertThat(nodes).allMatch(node -> findCorruption(node) == null);
    }

    private String findCorruption(SimulatedNode node) {
        SourceStore store = node.process.sourceNode.findStore(sender.sourceId);
        return store == null ? null : store.findCorruption();
    }
}
