package io.livemirror.connector.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The number of rows that each of PostgreSQL's tables has by its records. DDL that adds or removes rows without a record can leave no
 * trace in the catalog, so a {@link Heartbeat} counts the rows after such DDL is possible.
 */
final class RowCounter {
    /**
     * @param deltasByXid what each applied transaction that the snapshot of a later count can lack has added to each table
     * @param emptyXidsByName the last transaction since the last heartbeat in which the table was empty
     */
    record State(
            Map<String, Long> countsByName,
            Map<Integer, Map<String, Long>> deltasByXid,
            Map<String, Integer> emptyXidsByName) {}

    private final Map<String, Long> countsByName;
    private final Map<Integer, Map<String, Long>> deltasByXid;
    private final Map<String, Integer> emptyXidsByName;

    RowCounter(State state) {
        countsByName = new HashMap<>(state.countsByName);
        deltasByXid = copyDeltas(state.deltasByXid);
        emptyXidsByName = new HashMap<>(state.emptyXidsByName);
    }

    State captureState() {
        return new State(new TreeMap<>(countsByName), copyDeltas(deltasByXid), new TreeMap<>(emptyXidsByName));
    }

    /** {@code operation} is Debezium's. Each later count includes the transactions of {@code nextSnapshot}. */
    void addChange(String name, String operation, int xid, @Nullable XidSnapshot nextSnapshot) {
        long oldCount = countsByName.getOrDefault(name, 0L);
        long delta = operation.equals("t") ? -oldCount : operation.equals("c") ? 1 : -1;
        countsByName.put(name, oldCount + delta);
        if (oldCount == 0 || oldCount + delta == 0) {
            emptyXidsByName.put(name, xid);
        }
        if (nextSnapshot == null || !nextSnapshot.containsXid(xid)) {
            deltasByXid.computeIfAbsent(xid, _ -> new HashMap<>()).merge(name, delta, Long::sum);
        }
    }

    /** Returns the rows of the table {@code name} in {@code snapshot}, all of whose transactions must be applied. */
    long countRows(String name, XidSnapshot snapshot) {
        return countsByName.getOrDefault(name, 0L)
                - deltasByXid.entrySet().stream()
                        .filter(deltas -> !snapshot.containsXid(deltas.getKey()))
                        .mapToLong(deltas -> deltas.getValue().getOrDefault(name, 0L))
                        .sum();
    }

    boolean isEmpty(String name) {
        return countsByName.getOrDefault(name, 0L) == 0;
    }

    /** Returns whether the table was empty at any time since the last heartbeat. */
    boolean wasEmpty(String name) {
        return isEmpty(name) || emptyXidsByName.containsKey(name);
    }

    /** {@code snapshot} is that of the heartbeat that the applied transactions have reached. */
    void removeTransactions(XidSnapshot snapshot) {
        deltasByXid.keySet().removeIf(snapshot::containsXid);
        emptyXidsByName.values().removeIf(snapshot::containsXid);
    }

    private static Map<Integer, Map<String, Long>> copyDeltas(Map<Integer, Map<String, Long>> deltasByXid) {
        Map<Integer, Map<String, Long>> copy = new HashMap<>();
        deltasByXid.forEach((xid, deltas) -> copy.put(xid, new HashMap<>(deltas)));
        return copy;
    }
}
