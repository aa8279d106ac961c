package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.snapshot.TableVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The memory of leased snapshots that a restarted replica reads from checkpoints. */
class RestoredPinsTest {
    private static final int GATEWAY_ID = 4;
    private static final int LEASE_COUNT = 8;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4);
    private final int sourceId = cluster.createSource();
    private final SortedMap<Long, SnapshotLease> leasesBySequence = new TreeMap<>();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void snapshotsOfOneCheckpointShareItsTables() {
        leaseSnapshotsAndRestart(false);
        Set<TableVersion> tables = Collections.newSetFromMap(new IdentityHashMap<>());
        leasesBySequence.keySet().forEach(sequence -> tables.add(checkSnapshot(sequence)));
        assertThat(tables).hasSizeLessThanOrEqualTo(2);

        // The other snapshots outlive the one for which the checkpoint was restored.
        getPins(GATEWAY_ID).removeLease(leasesBySequence.remove(1L));
        cluster.waitUntil("the first lease ends", () -> !getPins(1).isLeased(1));
        leasesBySequence
                .keySet()
                .forEach(sequence ->
                        assertThat(tables.add(checkSnapshot(sequence))).isFalse());
    }

    @Test
    void idleCheckpointsAreClosedAndRestoredAgain() {
        leaseSnapshotsAndRestart(true);
        for (int round = 0; round < 2; round++) {
            for (long sequence : leasesBySequence.keySet()) {
                checkSnapshot(sequence);
                assertThat(getPins(1).listPins())
                        .filteredOn(pin -> pin.retainedBytes() > 0)
                        .hasSizeBetween(1, 4);
                cluster.scheduler.runFor(2 * Scheduler.SECOND);
            }
        }
    }

    @Test
    void checkpointWithAnUnreadableTableIsRestoredAgain() throws IOException {
        cluster.raiseFeatureLevel();
        leaseSnapshotsAndRestart(true);
        cluster.hasCorruptObject = true;
        Map<String, byte[]> contentsByKey = new TreeMap<>();
        for (String key : cluster.objectStore.list(ObjectName.formatPrefix(sourceId))) {
            if (!ObjectName.parseKey(sourceId, key).isCheckpointMetadata()) {
                contentsByKey.put(key, cluster.objectStore.get(key));
                cluster.getNode(1).objectStore.delete(key);
            }
        }
        long timestampMicros = leasesBySequence.get(1L).timestampMicros();
        cluster.waitUntil("the pin reports a missing data file", () -> {
            if (getPins(1).pinSource(sourceId, timestampMicros) instanceof PinResult.Pinned pinned) {
                assertThat(pinned.pin().findCorruption(cluster.getSchema().id()))
                        .contains("missing");
                pinned.release().run();
                return true;
            }
            return false;
        });

        contentsByKey.forEach(
                (key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));
        cluster.scheduler.runFor(2 * Scheduler.SECOND);

        checkSnapshot(1);
    }

    private void leaseSnapshotsAndRestart(boolean waitsForEachCheckpoint) {
        cluster.holdsRandomPins = false;
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        ScriptedStream stream = new ScriptedStream(cluster, sourceId, 0);
        // A checkpoint's horizon can be the previous one's watermark.
        long leaseInterval = waitsForEachCheckpoint ? 3 : 1;
        for (long sequence = 1; sequence <= leaseInterval * LEASE_COUNT + 3L; sequence++) {
            long timestampMicros = cluster.scheduler.getWallMicros();
            stream.addTransaction(sequence, timestampMicros)
                    .addHeartbeat(timestampMicros)
                    .send();
            if ((sequence - 1) % leaseInterval == 0 && leasesBySequence.size() < LEASE_COUNT) {
                SnapshotLease lease = SnapshotLease.create(
                        sequence,
                        timestampMicros,
                        List.copyOf(cluster.getCatalog().sources().values()),
                        true,
                        0);
                leasesBySequence.put(sequence, lease);
                getPins(GATEWAY_ID).addLease(lease);
            }
            if (waitsForEachCheckpoint || sequence > LEASE_COUNT) {
                cluster.scheduler.runFor(10 * Scheduler.SECOND);
            }
        }
        cluster.getNode(1).kill();
        cluster.getNode(1).start();
        cluster.waitUntil("the replica is restored", cluster::isSettled);
        assertThat(cluster.getNode(1)
                        .process
                        .sourceNode
                        .getStores()
                        .get(sourceId)
                        .getHorizon())
                .isGreaterThan(leasesBySequence.lastEntry().getValue().timestampMicros());
    }

    /** Checks the rows of the snapshot after transaction {@code sequence} on node 1, and returns its table. */
    private TableVersion checkSnapshot(long sequence) {
        long timestampMicros = leasesBySequence.get(sequence).timestampMicros();
        TableVersion[] table = {null};
        cluster.waitUntil("the snapshot is restored", () -> {
            if (getPins(1).pinSource(sourceId, timestampMicros) instanceof PinResult.Pinned pinned) {
                assertThat(cluster.snapshotChecker.readRows(pinned.pin()))
                        .map(Map.Entry::getKey)
                        .containsExactlyInAnyOrderElementsOf(
                                LongStream.rangeClosed(1, sequence).boxed().toList());
                table[0] = ((Pin) pinned.pin()).findTable(cluster.getSchema().id());
                pinned.release().run();
            }
            return table[0] != null;
        });
        return table[0];
    }

    private ClusterPins getPins(int nodeId) {
        return cluster.getNode(nodeId).process.sourceNode.getPins();
    }
}
