package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A fixed subset of the random simulations. */
class SimulationTest {
    @Test
    void randomFaultsViolateNoInvariant() {
        Simulation.Summary total = LongStream.range(0, 100)
                .mapToObj(SimulationTest::runSeed)
                .reduce(Simulation.Summary::add)
                .orElseThrow();

        assertThat(total.snapshotCount()).isGreaterThan(5_000);
        assertThat(total.leadershipCount()).isGreaterThan(500);
        assertThat(total.restoreCount()).isGreaterThan(300);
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
