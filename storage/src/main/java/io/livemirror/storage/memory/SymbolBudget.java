package io.livemirror.storage.memory;

import io.livemirror.core.encoding.SymbolTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Bounds the symbols that a node's tables keep for their next files. A table without them chooses new ones. Thread-safe. */
public final class SymbolBudget {
    private final long maxCount;
    /** The least recently written comes first. */
    private final SequencedMap<IdentityKey, Integer> countsByTable = new LinkedHashMap<>();

    private long totalCount;

    private record IdentityKey(Map<Integer, SymbolTable> symbolsByColumnId) {
        @Override
        @SuppressWarnings("ReferenceEquality") // The content of the map changes.
        public boolean equals(@Nullable Object other) {
            return other instanceof IdentityKey key && key.symbolsByColumnId == symbolsByColumnId;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(symbolsByColumnId);
        }
    }

    SymbolBudget(long limitBytes) {
        maxCount = limitBytes / SymbolTable.HEAP_BYTES;
    }

    /** Counts a table's thread-safe {@code symbolsByColumnId} after a write, and clears the least recently written ones until all fit. */
    public synchronized void recordWrite(Map<Integer, SymbolTable> symbolsByColumnId) {
        IdentityKey key = new IdentityKey(symbolsByColumnId);
        int count = symbolsByColumnId.size();
        totalCount += count - Objects.requireNonNullElse(countsByTable.remove(key), 0);
        if (count > 0) {
            countsByTable.put(key, count);
        }
        while (totalCount > maxCount) {
            Map.Entry<IdentityKey, Integer> oldest = countsByTable.pollFirstEntry();
            totalCount -= oldest.getValue();
            oldest.getKey().symbolsByColumnId.clear();
        }
    }
}
