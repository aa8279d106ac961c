package io.livemirror.storage.secondary;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The indexes of one store, as its readers find them. Thread-safe. */
public final class LocalIndexes {
    private final Set<Integer> lookedUpTableIds = ConcurrentHashMap.newKeySet();
    private volatile Map<Integer, List<LocalIndex>> indexesByTableId = Map.of();

    public List<LocalIndex> listIndexes(int tableId) {
        return indexesByTableId.getOrDefault(tableId, List.of());
    }

    public void publishIndexes(Map<Integer, List<LocalIndex>> newIndexesByTableId) {
        indexesByTableId = newIndexesByTableId;
    }

    /** Records a lookup by primary key, after which the table's recent keys get an index for a while. */
    public void recordKeyLookup(int tableId) {
        if (!lookedUpTableIds.contains(tableId)) {
            lookedUpTableIds.add(tableId);
        }
    }

    /** Returns the tables that have had a lookup by primary key since the last call. */
    public List<Integer> takeLookedUpTableIds() {
        List<Integer> tableIds = List.copyOf(lookedUpTableIds);
        tableIds.forEach(lookedUpTableIds::remove);
        return tableIds;
    }
}
