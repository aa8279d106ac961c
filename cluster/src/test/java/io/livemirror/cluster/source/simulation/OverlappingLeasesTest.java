package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.cluster.source.pin.SnapshotLease;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old and a new lease have one timestamp, because the watermark is constant. */
class OverlappingLeasesTest {
    private static final Duration MIN_REVOKED_AGE = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final int sourceId = cluster.createSource();
    private ScriptedStream stream;
    private ClusterPins pins;
    private long timestampMicros;
    private SnapshotLease oldLease;

    @BeforeEach
    void addLeasesBeforeAndAfterAFlush() {
        cluster.holdsRandomPins = false;
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        pins = cluster.getNode(1).process.sourceNode.getPins();
        stream = new ScriptedStream(cluster, sourceId, 0);
        sendTransaction(1);
        timestampMicros = cluster.scheduler.getWallMicros();
        oldLease = addLease(1);
        sendTransaction(2);
        cluster.scheduler.runFor(60 * Scheduler.SECOND);
        assertThat(pins.listPins().getFirst().retainedBytes()).isPositive();
        addLease(2);
        cluster.scheduler.runFor(Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void oldLeaseIsRevoked() {
        assertThat(pins.revokeOldestPin(MIN_REVOKED_AGE)).hasValue(timestampMicros);
    }

    @Test
    void leaseThatStartsAfterARevocationIsPinned() {
        pins.revokeOldestPin(MIN_REVOKED_AGE);
        addLease(3);
        cluster.scheduler.runFor(Scheduler.SECOND);

        assertThat(pins.isLeased(1)).isFalse();
        assertThat(pins.isLeased(3)).isTrue();
        assertThat(pins.listPins()).map(PinStatus::retainedBytes).containsExactly(0L);
        assertThat(pins.revokeOldestPin(MIN_REVOKED_AGE)).isEmpty();
    }

    @Test
    void newLeaseIsRevokedByItsOwnAge() {
        removeOldLease();
        assertThat(pins.revokeOldestPin(MIN_REVOKED_AGE)).isEmpty();

        cluster.scheduler.runFor(9 * Scheduler.SECOND + Scheduler.SECOND / 2);
        assertThat(pins.revokeOldestPin(MIN_REVOKED_AGE)).hasValue(timestampMicros);
    }

    @Test
    void newLeaseKeepsItsRowsWithoutTheFilesOfTheOldOne() {
        removeOldLease();
        assertThat(pins.listPins()).map(PinStatus::retainedBytes).containsExactly(0L);

        for (long sequence = 3; sequence < 8; sequence++) {
            sendTransaction(sequence);
            cluster.scheduler.runFor(10 * Scheduler.SECOND);
        }
        assertThat(cluster.getNode(1)
                        .process
                        .sourceNode
                        .getStores()
                        .get(sourceId)
                        .getHorizon())
                .isGreaterThan(timestampMicros);
        PinResult.Pinned pinned = (PinResult.Pinned) pins.pinSource(sourceId, timestampMicros);
        assertThat(cluster.snapshotChecker.readRows(pinned.pin()))
                .map(Map.Entry::getKey)
                .containsExactlyInAnyOrder(1L, 2L);
        pinned.release().run();
    }

    private void removeOldLease() {
        pins.removeLease(oldLease);
        pins.applyChanges();
    }

    private void sendTransaction(long sequence) {
        long commitMicros = cluster.scheduler.getWallMicros();
        stream.addTransaction(sequence, commitMicros).addHeartbeat(commitMicros).send();
    }

    private SnapshotLease addLease(long leaseId) {
        SnapshotLease lease = SnapshotLease.create(
                leaseId,
                timestampMicros,
                List.copyOf(cluster.getCatalog().sources().values()),
                false,
                0);
        pins.addLease(lease);
        return lease;
    }
}
