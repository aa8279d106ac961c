package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A replica's memory is full, and its disk has room for the temporary file of an upload but not for a spill. */
class FullSpillDiskTest {
    private static final DiskSpace NEARLY_FULL = new DiskSpace(1 << 30, () -> 100 << 20);

    @Test
    void restartedLeaderUploadsBeforeItHasReplayedItsBacklog() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            SimulatedNode node = cluster.getNode(1);
            SimulatedSender sender = cluster.addSender();
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            cluster.objectStore.failureProbability = 1;
            cluster.scheduler.runFor(10 * Scheduler.SECOND);
            long savedSequence = sender.savedSequence;
            cluster.objectStore.failureProbability = 0;

            restartWithoutRoom(node);

            cluster.scheduler.runFor(3 * Scheduler.SECOND);
            assertThat(node.process.sourceNode.findStore(sender.sourceId)).isNull();
            cluster.waitUntil("the sender saves again", () -> sender.savedSequence > savedSequence + 100);
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "9, false", "1, true"})
    void followerRestoresTheCheckpointThatItCannotReach(long seed, boolean keepsLoad) {
        try (SimulatedCluster cluster = new SimulatedCluster(seed, 3)) {
            restartWithoutRoom(cluster.getNode(2));
            SimulatedSender sender = cluster.addSender();
            // No file is uploaded before the outage, in which a read of it would end the replay.
            sender.generates = false;
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the follower serves", cluster::isSettled);

            checkCatchUpAfterOutage(cluster, sender, keepsLoad);
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 32);
    }

    /** Random pins keep the write buffers of the follower's closed store. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void followerThatRestartsWithUploadedFilesCatchesUp(long seed) throws IOException {
        try (SimulatedCluster cluster = new SimulatedCluster(seed, 3)) {
            SimulatedSender sender = cluster.addSender();
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the cluster settles", cluster::isSettled);
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            restartWithoutRoom(cluster.getNode(2));
            cluster.waitUntil("the follower serves", cluster::isSettled);
            assertThat(cluster.getNode(2).restoreCount).isPositive();
            // A read without a cached copy would end the replay during the outage, and so stop the sender.
            for (String key : cluster.objectStore.reliableStore.list("")) {
                for (SimulatedNode node : cluster.nodes) {
                    node.objectStore.cache.put(key, MemorySegment.ofArray(cluster.objectStore.reliableStore.get(key)));
                }
            }

            checkCatchUpAfterOutage(cluster, sender, true);
        }
    }

    private static void checkCatchUpAfterOutage(SimulatedCluster cluster, SimulatedSender sender, boolean keepsLoad) {
        cluster.objectStore.failureProbability = 1;
        // Otherwise the replaced row versions can free as much memory as the new ones take.
        SourceNode follower = cluster.getNode(2).process.sourceNode;
        follower.holdHorizon(Duration.ofHours(1));
        sender.generates = true;
        cluster.scheduler.runFor(10 * Scheduler.SECOND);
        cluster.waitUntil(
                "the follower has had no memory for 5 s",
                () -> findWatermark(cluster.getNode(2), sender) < sender.savedWatermarkMicros - 5_000_000);

        cluster.objectStore.failureProbability = 0;
        follower.holdHorizon(Duration.ZERO);
        sender.generates = keepsLoad;

        long watermarkMicros = sender.savedWatermarkMicros;
        assertThat(findWatermark(cluster.getNode(2), sender)).isLessThan(watermarkMicros);
        cluster.scheduler.runFor(7 * Scheduler.SECOND);
        assertThat(findWatermark(cluster.getNode(2), sender))
                .as("the watermark after 7 s")
                .isGreaterThanOrEqualTo(watermarkMicros);
        cluster.checkConvergence();
    }

    private static long findWatermark(SimulatedNode node, SimulatedSender sender) {
        SourceStore store = node.process.sourceNode.findStore(sender.sourceId);
        return store == null ? Long.MIN_VALUE : store.getWatermark();
    }

    private static void restartWithoutRoom(SimulatedNode node) {
        node.kill();
        node.storageMemoryBytes = 640 << 10;
        node.disk.setReportedSpace(NEARLY_FULL);
        node.start();
    }
}
