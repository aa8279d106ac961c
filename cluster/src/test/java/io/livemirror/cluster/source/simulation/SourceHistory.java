package io.livemirror.cluster.source.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The transactions of one simulated source, and the rows after each prefix of them. Every transaction changes several
 * rows, so a torn, skipped or repeated one gives rows that no prefix has.
 */
final class SourceHistory {
    private static final int KEY_COUNT = 60;

    private final RandomGenerator random;
    private final List<Transaction> transactions = new ArrayList<>();
    private long watermarkMicros = Long.MIN_VALUE;
    private long commitMicros = Long.MIN_VALUE;

    /**
     * One transaction.
     *
     * @param raisedMicros the timestamp that the cluster must give it
     * @param previousHeartbeatMicros the last heartbeat between the previous transaction and this one
     */
    record Transaction(
            long sequence,
            long timestampMicros,
            long raisedMicros,
            long previousHeartbeatMicros,
            List<Change> changes,
            Map<Long, Long> rowsAfter) {}

    /** An insert if {@code oldValue} is null, a delete if {@code newValue} is, and otherwise an update. */
    record Change(long key, Long oldValue, Long newValue) {}

    SourceHistory(RandomGenerator random) {
        this.random = random;
    }

    Transaction addTransaction(long timestampMicros) {
        long sequence = transactions.size() + 1L;
        Map<Long, Long> rows = new HashMap<>(getRowsAfter(sequence - 1));
        List<Change> changes = new ArrayList<>();
        changes.add(new Change(0, rows.put(0L, sequence), sequence));
        for (int remaining = 1 + random.nextInt(5); remaining > 0; remaining--) {
            long key = 1 + random.nextLong(KEY_COUNT);
            Long newValue = rows.containsKey(key) && random.nextInt(3) == 0 ? null : random.nextLong();
            changes.add(new Change(key, newValue == null ? rows.remove(key) : rows.put(key, newValue), newValue));
        }
        commitMicros = Math.max(timestampMicros, Math.max(commitMicros, watermarkMicros + 1));
        transactions.add(new Transaction(sequence, timestampMicros, commitMicros, watermarkMicros, changes, rows));
        return transactions.getLast();
    }

    void addHeartbeat(long timestampMicros) {
        watermarkMicros = Math.max(watermarkMicros, Math.max(timestampMicros, commitMicros));
    }

    /** Returns the watermark that the heartbeats so far prove. */
    long getWatermarkMicros() {
        return watermarkMicros;
    }

    long getLastSequence() {
        return transactions.size();
    }

    Transaction getTransaction(long sequence) {
        return transactions.get((int) sequence - 1);
    }

    Map<Long, Long> getRowsAfter(long sequence) {
        return sequence == 0 ? Map.of() : getTransaction(sequence).rowsAfter();
    }

    /** Returns the last transaction of the snapshot at {@code timestampMicros}, or 0. */
    long findSequenceAt(long timestampMicros) {
        long sequence = getLastSequence();
        while (sequence > 0 && getTransaction(sequence).raisedMicros() > timestampMicros) {
            sequence--;
        }
        return sequence;
    }
}
