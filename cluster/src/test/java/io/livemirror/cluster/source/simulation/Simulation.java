package io.livemirror.cluster.source.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One random run: a phase with faults, then a phase in which the cluster must converge. */
public final class Simulation {
    private static final List<Integer> NODE_COUNTS = List.of(1, 2, 3, 3, 3, 3, 3, 4, 4, 5);

    private static final double NODE_TURNOVER_PROBABILITY =
            Double.parseDouble(System.getProperty("simulation.turnoverProbability", "0.15"));
    private static final double LONG_FAULT_PROBABILITY = 0.05;

    private Simulation() {}

    /** What a run did, which shows that it tested something and that it is reproducible. */
    record Summary(long eventCount, long savedCount, int snapshotCount, int leadershipCount, int restoreCount) {
        Summary add(Summary other) {
            return new Summary(
                    eventCount + other.eventCount,
                    savedCount + other.savedCount,
                    snapshotCount + other.snapshotCount,
                    leadershipCount + other.leadershipCount,
                    restoreCount + other.restoreCount);
        }
    }

    /** Runs the seeds from {@code arguments[0]} up to {@code arguments[1]}, exclusive, and prints those that fail. */
    public static void main(String[] arguments) {
        Summary total = new Summary(0, 0, 0, 0, 0);
        int failureCount = 0;
        for (long seed = Long.parseLong(arguments[0]); seed < Long.parseLong(arguments[1]); seed++) {
            try {
                total = total.add(runSeed(seed));
            } catch (AssertionError | RuntimeException e) {
                failureCount++;
                System.out.printf("seed=%d failed: ", seed);
                e.printStackTrace(System.out);
            }
        }
        System.out.printf("seeds=%s..%s failureCount=%d %s%n", arguments[0], arguments[1], failureCount, total);
        System.exit(failureCount == 0 ? 0 : 1);
    }

    static Summary runSeed(long seed) {
        return runSeed(seed, Boolean.getBoolean("simulation.logPressure"));
    }

    static Summary runSeed(long seed, boolean hasLogPressure) {
        return runSeed(seed, hasLogPressure, Long.getLong("simulation.sendIntervalMillis", 40));
    }

    /** Uses a new thread, because a thread's scratch arrays of replay would keep earlier clusters on the heap. */
    static Summary runSeed(long seed, boolean hasLogPressure, long sendIntervalMillis) {
        return CompletableFuture.supplyAsync(
                        () -> simulateCluster(seed, hasLogPressure, sendIntervalMillis), Thread.ofPlatform()::start)
                .join();
    }

    private static Summary simulateCluster(long seed, boolean hasLogPressure, long sendIntervalMillis) {
        try (SimulatedCluster cluster =
                new SimulatedCluster(seed, NODE_COUNTS.get((int) (seed % NODE_COUNTS.size())))) {
            Scheduler scheduler = cluster.scheduler;
            cluster.sendIntervalNanos = sendIntervalMillis * Scheduler.MILLISECOND;
            // Some runs start at the feature level of release 0.6.0.
            scheduler.schedule(
                    scheduler.drawChance(0.75) ? 0 : scheduler.random.nextLong(20 * Scheduler.SECOND),
                    cluster::raiseFeatureLevel);
            for (int remaining = 1 + scheduler.random.nextInt(2); remaining > 0; remaining--) {
                cluster.addSender().injectsFaults = true;
            }
            if (scheduler.drawChance(0.3)) {
                // An idle source must not keep old segments of the write-ahead log.
                cluster.finishSource(cluster.createSource());
            }
            LogPressure pressure = hasLogPressure ? new LogPressure(cluster) : null;
            FaultInjector faults = new FaultInjector(cluster);
            scheduler.runFor(12 * Scheduler.SECOND);
            if (scheduler.drawChance(LONG_FAULT_PROBABILITY)) {
                faults.prolongFaults();
                scheduler.runFor(4 * Scheduler.SECOND);
            }
            faults.stop();
            if (pressure != null) {
                pressure.checkProgress();
            }
            if (scheduler.drawChance(NODE_TURNOVER_PROBABILITY)) {
                cluster.waitUntil("the cluster recovers", cluster::isRecovered);
                NodeTurnover turnover = new NodeTurnover(cluster);
                turnover.injectChanges();
                turnover.waitUntilRepaired();
            }
            cluster.checkConvergence();
            return new Summary(
                    scheduler.getEventCount(),
                    cluster.senders.stream()
                            .mapToLong(sender -> sender.savedSequence)
                            .sum(),
                    cluster.snapshotChecker.getCheckedSnapshotCount(),
                    cluster.logChecker.countLeaderships(),
                    cluster.nodes.stream().mapToInt(node -> node.restoreCount).sum());
        }
    }
}
