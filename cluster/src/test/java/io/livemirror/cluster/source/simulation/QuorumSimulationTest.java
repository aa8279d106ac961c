package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random faults, including old disks, with five members, surplus members that lose their votes, and disks that never roll back. */
class QuorumSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 12);

    enum Variant {
        THREE_MEMBERS(3, 0),
        THREE_MEMBERS_WITH_INTACT_DISKS(3, 0.7),
        FIVE_MEMBERS(5, 0),
        FIVE_MEMBERS_WITH_INTACT_DISKS(5, 0.6);

        final int memberCount;
        final double intactProbability;

        Variant(int memberCount, double intactProbability) {
            this.memberCount = memberCount;
            this.intactProbability = intactProbability;
        }
    }

    @ParameterizedTest
    @EnumSource
    void randomFaultsViolateNoInvariant(Variant variant) {
        Map<Long, Throwable> failuresBySeed = new TreeMap<>();
        for (long seed : LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).toArray()) {
            // A thread's scratch arrays of replay would keep earlier clusters on the heap.
            CompletableFuture.runAsync(() -> simulateCluster(seed, variant), Thread.ofPlatform()::start)
                    .whenComplete((_, failure) -> failuresBySeed.compute(seed, (_, _) -> failure))
                    .exceptionally(_ -> null)
                    .join();
        }
        assertThat(failuresBySeed).isEmpty();
    }

    private static void simulateCluster(long seed, Variant variant) {
        int memberCount = variant.memberCount;
        try (SimulatedCluster cluster = new SimulatedCluster(seed, memberCount + (int) (seed % 3))) {
            cluster.raiseFeatureLevel();
            cluster.updateCatalog(editor -> editor.setMinLogReplicaCount(memberCount));
            cluster.nodes.forEach(
                    node -> node.diskNeverRollsBack = cluster.scheduler.drawChance(variant.intactProbability));
            cluster.addSender().injectsFaults = true;
            FaultInjector faults = new FaultInjector(cluster, List.of(memberCount, memberCount + 1));
            cluster.scheduler.runFor(16 * Scheduler.SECOND);
            faults.stop();
            cluster.checkConvergence();
        }
    }
}
