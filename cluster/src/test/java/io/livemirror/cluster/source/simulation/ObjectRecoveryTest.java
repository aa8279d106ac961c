package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery from corrupt data files. Node 1 leads, and node 2 also serves. */
class ObjectRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedSender sender = cluster.addSender();
    private final SimulatedNode first = cluster.getNode(1);
    private final SimulatedNode second = cluster.getNode(2);

    @BeforeEach
    void writeCheckpoints() {
        cluster.holdsRandomPins = false;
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
        originals.forEach((key, content) -> second.objectStore.cache.put(key, MemorySegment.ofArray(content)));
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
    void unreadableSourceKeepsItsObjectsUntilAnOperatorDiscardsItsRows() throws IOException {
        Map<String, byte[]> dataFiles = corruptDataFiles();
        SimulatedSender other = cluster.addSender();
        cluster.nodes.forEach(SimulatedNode::kill);
        // The checkpoints that defer the table replace the other objects.
        List<String> tableKeys = listObjects("").stream()
                .filter(key -> !key.matches(".*[.](checkpoint|listing|position)"))
                .toList();
        cluster.nodes.forEach(SimulatedNode::start);
        sender.generates = true;
        scheduler.runFor(300 * Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
        assertThat(other.isSaving()).isTrue();
        assertThat(List.of(first, second)).noneMatch(SimulatedNode::isReady);
        assertThat(listObjects("")).containsAll(dataFiles.keySet()).containsAll(tableKeys);
        cluster.hasDiscardedRows = true;
        assertThat(cluster.findLeader(other.sourceId).process.sourceNode.discardUnreadableRows(other.sourceId))
                .isFalse();
        assertThat(cluster.findLeader(sender.sourceId).process.sourceNode.discardUnreadableRows(sender.sourceId))
                .isTrue();
        cluster.waitUntil("the cluster recovers", cluster::isRecovered);
        assertThat(sender.isSaving()).isTrue();
        cluster.waitUntil(
                "both replicas are ready without the table",
                () -> Stream.of(first, second)
                        .allMatch(node -> node.isReady()
                                && String.valueOf(findCorruption(node)).contains("have been discarded")));
    }

    @Test
    void unreadableTableStopsNoSender() throws IOException {
        cluster.raiseFeatureLevel();
        Map<String, byte[]> originals = corruptDataFiles();
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        sender.generates = true;
        scheduler.runFor(150 * Scheduler.SECOND);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.kill();
        scheduler.runFor(30 * Scheduler.SECOND);
        leader.start();
        scheduler.runFor(150 * Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
        assertThat(listObjects(".changes")).isNotEmpty();

        originals.forEach((key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));

        waitUntilRepaired(first, second);
    }

    @Test
    void longRestoreLeavesRoomInTheLogForOtherSources() {
        cluster.raiseFeatureLevel();
        cluster.nodes.forEach(SimulatedNode::kill);
        for (SimulatedNode node : cluster.nodes) {
            node.maximumReplayNanos = 100_000 * Scheduler.SECOND;
            node.start();
        }
        sender.generates = true;
        scheduler.runFor(300 * Scheduler.SECOND);

        assertThat(first.findGroup(sender.sourceId).computeOwnShare()).isBetween(0.05, 0.25);
    }

    @Test
    void replicaThatReadsZerosIsNotReadyAndDropsNothingAsTheOnlyLeader() throws IOException {
        first.objectStore.zeroedKeys = key -> key.matches(".*[.](flush|rewrite|pack)");
        first.kill();
        first.start();
        scheduler.runFor(10 * Scheduler.SECOND);
        assertThat(first.isReady()).isFalse();

        second.kill();
        scheduler.runFor(300 * Scheduler.SECOND);

        // Its checkpoints defer the table, whose rows the repaired replicas must have.
        assertThat(sender.isSaving()).isTrue();
        assertThat(listObjects(".changes")).isNotEmpty();

        first.objectStore.zeroedKeys = _ -> false;
        second.start();
        waitUntilRepaired(first, second);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningReplicaReplacesAnUnreadableManifest(boolean isMissing) throws IOException {
        waitUntilIdle();
        cluster.hasCorruptObject = true;
        for (String key : listObjects(".checkpoint")) {
            cluster.objectStore.delete(key);
            if (!isMissing) {
                cluster.objectStore.put(key, MemorySegment.ofArray(new byte[100]));
            }
        }
        first.kill();
        first.start();
        waitUntilRepaired(first);
    }

    @Test
    void scrubberRepairsObjectsThatNothingReads() throws IOException {
        Map<String, byte[]> originals = corruptDataFiles();
        for (SimulatedNode node : List.of(first, second)) {
            originals.forEach((key, content) -> node.objectStore.cache.put(key, MemorySegment.ofArray(content)));
        }
        String manifest = listObjects(".checkpoint").getFirst();
        cluster.objectStore.put(manifest, MemorySegment.ofArray(new byte[100]));
        scheduler.runFor(60 * Scheduler.SECOND);

        assertThat(originals)
                .isNotEmpty()
                .allSatisfy((key, content) -> assertThat(readObject(key)).isEqualTo(content));
        assertThat(listObjects(".checkpoint")).hasSize(1).doesNotContain(manifest);
    }

    @Test
    void pinOfAPausedReplicaKeepsItsObjectsUntilItCloses() throws IOException {
        SourceStore store = second.process.sourceNode.findStore(sender.sourceId);
        SnapshotPin pin = store.pinSnapshot(store.getWatermark());
        var rows = cluster.snapshotChecker.readRows(pin);
        List<String> keys = listObjects("");
        second.process.pause();
        scheduler.runFor(100 * Scheduler.SECOND);
        second.process.resume();
        cluster.moveSource(sender.sourceId, List.of(3, 1, 2));
        scheduler.runFor(200 * Scheduler.SECOND);
        assertThat(cluster.snapshotChecker.readRows(pin)).isEqualTo(rows);
        assertThat(listObjects("")).containsAnyElementsOf(keys);

        pin.close();
        scheduler.runFor(15 * Scheduler.SECOND);
        assertThat(listObjects("")).doesNotContainAnyElementsOf(keys);
    }

    @Test
    void garbageIsDeletedWithoutAReplicaThatStaysSilent() throws IOException {
        List<String> keys = listObjects("");
        cluster.hasLongFault = true;
        second.process.pause();
        scheduler.runFor(150 * Scheduler.SECOND);
        assertThat(listObjects("")).doesNotContainAnyElementsOf(keys);
        second.process.resume();
        waitUntilRepaired(second);
    }

    @Test
    void droppedSourceKeepsPinnedObjectsAndLeavesNoneAfterARestart() throws IOException {
        SourceStore store = second.process.sourceNode.findStore(sender.sourceId);
        SnapshotPin pin = store.pinSnapshot(store.getWatermark());
        second.process.openPins.add(pin);
        var rows = cluster.snapshotChecker.readRows(pin);
        sender.stop();
        cluster.updateCatalog(editor -> editor.removeObject(sender.sourceId));
        scheduler.runFor(200 * Scheduler.SECOND);
        assertThat(cluster.snapshotChecker.readRows(pin)).isEqualTo(rows);

        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor(15 * Scheduler.SECOND);
        assertThat(listObjects("")).isEmpty();
        assertThat(cluster.objectStore.list("dropped/")).isEmpty();
    }

    private void waitUntilIdle() {
        sender.generates = false;
        // The checker holds some pins for 100 s, and with them objects that no checkpoint references.
        scheduler.runFor(130 * Scheduler.SECOND);
    }

    private List<String> listObjects(String suffix) throws IOException {
        return cluster.objectStore.list("sources/" + sender.sourceId + "/").stream()
                .filter(key -> key.endsWith(suffix))
                .toList();
    }

    private byte[] readObject(String key) {
        try {
            return cluster.objectStore.get(key);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Lets the source become idle, so that its files stay, and damages their trailers. Returns their former contents. */
    private Map<String, byte[]> corruptDataFiles() throws IOException {
        waitUntilIdle();
        cluster.hasCorruptObject = true;
        Map<String, byte[]> originals = new HashMap<>();
        for (String key : cluster.objectStore.list("sources/")) {
            if (key.matches(".*[.](flush|rewrite|pack)")) {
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
