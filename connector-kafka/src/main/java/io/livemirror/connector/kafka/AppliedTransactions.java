package io.livemirror.connector.kafka;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Recognizes the transactions that Kafka Connect sends again after a restart, and the records that precede the saved position. A change
 * in PostgreSQL lacks its commit's LSN, and commit times are only nearly ordered, so the ids of the last seconds are kept.
 */
final class AppliedTransactions {
    private static final long WINDOW_MILLIS = 5_000;

    private record Entry(long millis, long offset) {}

    private final SequencedMap<String, Entry> recentById = new LinkedHashMap<>();
    private final Map<String, Long> positionsByLogName;
    private long latestMillis;

    AppliedTransactions(Map<String, Long> positionsByLogName) {
        this.positionsByLogName = new HashMap<>(positionsByLogName);
    }

    Map<String, Long> getPositions() {
        return Map.copyOf(positionsByLogName);
    }

    /** Returns the offset in the transaction topic from which the recent ids can be read again. */
    long getFirstOffset(long defaultOffset) {
        return recentById.isEmpty() ? defaultOffset : recentById.firstEntry().getValue().offset;
    }

    boolean hasPassed(CommitId commit) {
        return commit.position() <= positionsByLogName.getOrDefault(commit.logName(), -1L);
    }

    boolean containsTransaction(CommitId commit) {
        return recentById.containsKey(commit.id())
                || (hasPassed(commit) && commit.millis() < latestMillis - WINDOW_MILLIS);
    }

    /** Returns whether the END of {@code commit} has an old position or id, but a new time. */
    boolean isReset(CommitId commit) {
        return (hasPassed(commit) || recentById.containsKey(commit.id())) && commit.millis() > latestMillis;
    }

    /** {@code offset} is that of the transaction's END. */
    void addTransaction(CommitId commit, long offset) {
        positionsByLogName.merge(commit.logName(), commit.position(), Math::max);
        latestMillis = Math.max(latestMillis, commit.millis());
        recentById.putIfAbsent(commit.id(), new Entry(commit.millis(), offset));
        while (recentById.size() > 1 && recentById.firstEntry().getValue().millis < latestMillis - WINDOW_MILLIS) {
            recentById.pollFirstEntry();
        }
    }
}
