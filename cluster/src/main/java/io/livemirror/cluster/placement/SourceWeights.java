package io.livemirror.cluster.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Estimates each source's share of a node from its smoothed transaction rate and its size. */
final class SourceWeights {
    private record Estimate(long savedSequence, double transactionsPerRound, long fileBytes) {}

    /** A transaction rate that costs a node about as much as the fixed work of a source. */
    private static final double UNIT_TRANSACTIONS_PER_ROUND = 100_000;

    private static final double UNIT_FILE_BYTES = 16L << 30;
    /** The rate follows about the last five minutes, so a burst moves no replica. */
    private static final double SMOOTHING_FACTOR = 1.0 / 300;

    private Map<Integer, Estimate> estimates = Map.of();

    void addRound(Collection<LoadReport> reports) {
        Map<Integer, Estimate> updated = new HashMap<>();
        for (LoadReport report : reports) {
            for (LoadReport.SourceLoad source : report.sources()) {
                Estimate previous =
                        estimates.getOrDefault(source.sourceId(), new Estimate(source.savedSequence(), 0, 0));
                long transactionCount = Math.max(0, source.savedSequence() - previous.savedSequence());
                double rate = previous.transactionsPerRound()
                        + SMOOTHING_FACTOR * (transactionCount - previous.transactionsPerRound());
                updated.merge(
                        source.sourceId(),
                        new Estimate(previous.savedSequence() + transactionCount, rate, source.fileBytes()),
                        (first, second) -> first.fileBytes() >= second.fileBytes() ? first : second);
            }
        }
        estimates = updated;
    }

    double getWeight(int sourceId) {
        Estimate estimate = estimates.get(sourceId);
        return estimate == null
                ? 1
                : 1
                        + estimate.transactionsPerRound() / UNIT_TRANSACTIONS_PER_ROUND
                        + estimate.fileBytes() / UNIT_FILE_BYTES;
    }
}
