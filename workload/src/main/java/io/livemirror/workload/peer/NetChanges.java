package io.livemirror.workload.peer;

import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.WorkloadKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The last change to each key in consecutive transactions of some sources. */
public final class NetChanges {
    /** @param isNew whether the key did not exist before these transactions */
    record Change(int sourceIndex, long[] row, boolean isNew, boolean isDeleted) {}

    private record Key(int sourceIndex, long firstColumn, long secondColumn) {}

    private final List<Map<Key, Change>> changesByTable = Stream.<Map<Key, Change>>generate(HashMap::new)
            .limit(WorkloadKind.DEFAULT.getTables().size())
            .toList();

    public void addChange(int sourceIndex, ChangeType type, Table table, long[] row) {
        Key key = new Key(sourceIndex, row[0], table.getKeyColumnCount() > 1 ? row[1] : 0);
        mergeChange(
                table, key, new Change(sourceIndex, row.clone(), type == ChangeType.INSERT, type == ChangeType.DELETE));
    }

    /** Moves the changes of {@code later} into this batch. */
    public void drainChanges(NetChanges later) {
        for (Table table : WorkloadKind.DEFAULT.getTables()) {
            later.changesByTable.get(table.ordinal()).forEach((key, change) -> mergeChange(table, key, change));
            later.changesByTable.get(table.ordinal()).clear();
        }
    }

    Collection<Change> getChanges(Table table) {
        return changesByTable.get(table.ordinal()).values();
    }

    public int getChangeCount() {
        return changesByTable.stream().mapToInt(Map::size).sum();
    }

    private void mergeChange(Table table, Key key, Change change) {
        changesByTable
                .get(table.ordinal())
                .merge(
                        key,
                        change,
                        (earlier, later) ->
                                new Change(later.sourceIndex(), later.row(), earlier.isNew(), later.isDeleted()));
    }
}
