package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a fixed subset of the random simulations, or the seeds that system properties name. */
class SimulationTest {
    @Test
    void randomFaultsViolateNoInvariant() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 100);

        Simulation.Summary total = LongStream.range(firstSeed, firstSeed + seedCount)
                .mapToObj(SimulationTest::runSeed)
                .reduce(Simulation.Summary::add)
                .orElseThrow();

        assertThat(total.snapshotCount()).isGreaterThanOrEqualTo(50 * (int) (seedCount - 1));
        assertThat(total.leadershipCount()).isGreaterThanOrEqualTo(3 * (int) (seedCount - 1));
        assertThat(total.restoreCount()).isGreaterThanOrEqualTo((int) (seedCount - 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void everySourceSavesUnderLogPressure(long seed) {
        assertThat(Simulation.runSeed(seed, true).savedCount()).isPositive();
    }

    /** Many batches then arrive between two ticks of a group, so faults meet a replica's short path. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, 5, 7, 9})
    void frequentBatchesViolateNoInvariant(long seed) {
        assertThat(Simulation.runSeed(seed, false, 4).savedCount()).isPositive();
    }

    @Test
    void seedReproducesARun() {
        assertThat(runSeed(5)).isEqualTo(runSeed(5));
    }

    private static Simulation.Summary runSeed(long seed) {
        try {
            return Simulation.runSeed(seed);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=" + seed, e);
        }
    }
}
