package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Placement;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.storage.object.ObjectName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member can open objects before the leader knows of it. Node 1 leads, node 2 also serves, and node 3 has only the log. */
class UnknownReaderTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final int sourceId = cluster.addSender().sourceId;

    @BeforeEach
    void startSource() {
        cluster.holdsRandomPins = false;
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("node 1 leads", cluster::isSettled);
        scheduler.runFor(15 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void newReplicaKeepsItsObjectsWhileTheLeaderHasAnOlderCatalog() {
        cluster.network.partition(3, 1);
        cluster.network.partition(3, 2);
        SimulatedProcess newReplica = cluster.getNode(3).process;
        cluster.catalogs.update(editor -> editor.putSource(editor.getCatalog()
                .sources()
                .get(sourceId)
                .withPlacement(new Placement(
                        cluster.getPlacement(sourceId).initialNodeIds(), List.of(1, 3, 2), List.of(1, 3), 1))));
        newReplica.refreshCatalog();

        scheduler.runFor(20 * Scheduler.SECOND);

        assertThat(newReplica.engine.getReferences().listReferencedObjects(sourceId))
                .extracting(name -> ObjectName.formatPrefix(sourceId) + name)
                .isNotEmpty()
                .isSubsetOf(listStoredKeys());
    }

    @Test
    void releaseEndsWithTheProcessThatGrantedIt() {
        cluster.network.blockedChannel = Channel.REPAIR;
        scheduler.runFor(10 * Scheduler.SECOND);
        cluster.network.blockedChannel = null;
        cluster.getNode(2).process.pause();
        scheduler.runFor(2 * Scheduler.SECOND);
        List<String> storedKeys = listStoredKeys();

        cluster.getNode(3).kill();
        scheduler.runFor(Scheduler.SECOND);
        cluster.getNode(2).process.resume();
        scheduler.runFor(5 * Scheduler.SECOND);

        assertThat(listStoredKeys()).containsAll(storedKeys);
        cluster.getNode(3).start();
        cluster.waitUntil("the garbage is deleted", () -> !listStoredKeys().containsAll(storedKeys));
    }

    @Test
    void delayedRequestDoesNotUndoALaterRelease() {
        cluster.network.recordedChannel = Channel.REPAIR;
        scheduler.runFor(5 * Scheduler.SECOND);
        cluster.network.recordedChannel = null;
        scheduler.runFor(5 * Scheduler.SECOND);
        cluster.getNode(2).process.pause();
        scheduler.runFor(10 * Scheduler.SECOND);
        String releasedName = listStoredKeys().stream()
                .filter(key -> key.endsWith(".checkpoint"))
                .map(key -> ObjectName.parseKey(sourceId, key))
                .sorted()
                .toList()
                .getFirst()
                .toString();
        cluster.network.blockedChannel = Channel.REPAIR;
        scheduler.runFor(Scheduler.SECOND);

        cluster.network.redeliveries.forEach(Runnable::run);
        scheduler.runFor(Scheduler.SECOND);

        assertThatThrownBy(() -> cluster.getNode(3).process.engine.describeCheckpoint(sourceId, releasedName))
                .hasMessageContaining("a later checkpoint has replaced it");
    }

    @Test
    void replicaWithAnOutdatedLogOpensNoObjectOfARunningDeletion() {
        SimulatedNode replica = cluster.getNode(2);
        SimulatedDisk oldDisk = replica.disk.copy();
        // The leader keeps its entries for this member, and so sends no newer snapshot.
        cluster.getNode(3).addedWriteNanos = 1_000 * Scheduler.SECOND;
        cluster.objectStore.pendingDeletionKeys = new ArrayList<>();
        scheduler.runFor(10 * Scheduler.SECOND);
        replica.kill();
        replica.disk = oldDisk;
        List<String> openedKeys = new ArrayList<>();
        replica.restoreListener = () -> openedKeys.addAll(listReferencedKeys(replica));

        replica.start();
        cluster.waitUntil("the replica serves", replica::isReady);

        assertThat(openedKeys).isNotEmpty().doesNotContainAnyElementsOf(cluster.objectStore.pendingDeletionKeys);
    }

    @Test
    void replicaThatReturnsAfterTheTimeoutKeepsItsObjects() {
        SimulatedNode replica = cluster.getNode(2);
        replica.kill();
        scheduler.runFor(150 * Scheduler.SECOND);
        cluster.network.blockedChannel = Channel.REPAIR;
        replica.start();
        cluster.waitUntil("the replica serves", replica::isReady);
        replica.process.pause();
        cluster.network.blockedChannel = null;

        scheduler.runFor(20 * Scheduler.SECOND);

        assertThat(listReferencedKeys(replica)).isNotEmpty().isSubsetOf(listStoredKeys());
    }

    private List<String> listReferencedKeys(SimulatedNode node) {
        return node.process.engine.getReferences().listReferencedObjects(sourceId).stream()
                .map(name -> ObjectName.formatPrefix(sourceId) + name)
                .toList();
    }

    private List<String> listStoredKeys() {
        return cluster.objectStore.reliableStore.list(ObjectName.formatPrefix(sourceId));
    }
}
