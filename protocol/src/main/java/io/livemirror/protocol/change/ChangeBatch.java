package io.livemirror.protocol.change;

import java.util.List;

/**
 * Consecutive transactions of one source, with their changes grouped by table. Immutable. A table has at most one
 * entry in {@code tables}.
 */
public record ChangeBatch(BatchHeader header, List<TableChanges> tables) {
    public int getChangeCount() {
        int changeCount = 0;
        for (TableChanges table : tables) {
            changeCount += table.getChangeCount();
        }
        return changeCount;
    }

    /** See {@link BatchHeader#raiseTimestamps}. */
    public ChangeBatch raiseTimestamps(long floor) {
        return new ChangeBatch(header.raiseTimestamps(floor), tables);
    }

    /** See {@link BatchHeader#slice}. */
    public ChangeBatch slice(int startIndex, int endIndex) {
        if (startIndex == 0 && endIndex == header.getTransactionCount()) {
            return this;
        }
        return new ChangeBatch(
                header.slice(startIndex, endIndex),
                tables.stream()
                        .map(table -> table.slice(startIndex, endIndex))
                        .filter(table -> table.getChangeCount() > 0)
                        .toList());
    }
}
