package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.simulation.CatalogSimulation.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Runs a fixed subset of the {@link CatalogSimulation}s, or the seeds that system properties name. */
class CatalogSimulationTest {
    @Test
    void randomFaultsViolateNoInvariant() throws InterruptedException {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 100);
        List<Summary> summaries = runSeeds(firstSeed, seedCount, false);
        assertThat(summaries.stream().mapToLong(Summary::conflictCount).sum()).isGreaterThanOrEqualTo(seedCount / 20);
        assertThat(summaries.stream().mapToLong(Summary::confirmationCount).sum())
                .isGreaterThanOrEqualTo(seedCount - 1);
    }

    @Test
    void replacementsOfPausedNodesViolateNoInvariant() throws InterruptedException {
        long seedCount = Long.getLong("simulation.seedCount", 100) * 3 / 10;
        List<Summary> summaries = runSeeds(Long.getLong("simulation.firstSeed", 0), seedCount, true);
        assertThat(summaries.stream().mapToLong(Summary::takeoverCount).sum()).isGreaterThanOrEqualTo(seedCount / 3);
    }

    @Test
    void seedReproducesARun() throws Exception {
        assertThat(runSeed(5, false)).isEqualTo(runSeed(5, false));
    }

    private static List<Summary> runSeeds(long firstSeed, long seedCount, boolean replacesNode)
            throws InterruptedException {
        List<Summary> summaries = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            try {
                summaries.add(runSeed(seed, replacesNode));
            } catch (ExecutionException e) {
                failures.add("seed=%d %s".formatted(seed, e.getCause()));
            }
        }
        assertThat(failures).isEmpty();
        return summaries;
    }

    /** A switch between virtual threads needs no system call. */
    private static Summary runSeed(long seed, boolean replacesNode) throws ExecutionException, InterruptedException {
        FutureTask<Summary> run = new FutureTask<>(() -> CatalogSimulation.runSeed(seed, replacesNode));
        Thread.startVirtualThread(run);
        return run.get();
    }
}
