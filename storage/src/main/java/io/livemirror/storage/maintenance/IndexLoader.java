package io.livemirror.storage.maintenance;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.index.RunEntries;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Indexes the rows that no run covers, after a restore or a change of the key codes. It blocks the store's only thread. */
public final class IndexLoader {
    private IndexLoader() {}

    /** Defines a table, and indexes it again if that changes its key codes. */
    public static void defineTable(SourceContext context, SourceTables tables, TableSchema schema) {
        TableStore table = tables.findTable(schema.id());
        KeyCoder previousCoder = table == null ? null : table.getVersion().keyCoder();
        tables.defineTable(schema);
        if (table != null && !table.getVersion().keyCoder().hasSameFormat(Objects.requireNonNull(previousCoder))) {
            try {
                table.runUnlessCorrupt(() -> indexUncoveredRows(context, table));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot rebuild the index of tableId=" + table.getId(), e);
            }
        }
    }

    static void buildLocalRuns(SourceContext context, TableStore table) throws IOException {
        int maxRowCount = IndexPlanner.computeMinRowCount(
                2 * context.configuration().indexRunRowCount(), context.budget().getIndexPressure());
        for (long endRowId = IndexPlanner.planBuild(table.getVersion(), maxRowCount);
                endRowId != IndexPlanner.NO_BUILD;
                endRowId = IndexPlanner.planBuild(table.getVersion(), maxRowCount)) {
            IndexRunTask.createBuild(context, table, endRowId, IndexRunTask.Destination.LOCAL)
                    .runInline();
        }
    }

    /** The table's hash table must be empty, and its write buffers sealed. */
    public static void indexUncoveredRows(SourceContext context, TableStore table) throws IOException {
        // A checkpoint taken during a bulk load can have more uncovered keys than memory should hold.
        buildLocalRuns(context, table);
        long firstRowId = Math.max(
                table.getVersion().coveredEndRowId(), table.getCurrentEpoch().floorRowId());
        for (RowGroup group : table.getVersion().groups().findOverlapping(firstRowId, Long.MAX_VALUE)) {
            try (RowSelection liveRows = group.selectUndeletedRows(Long.MAX_VALUE, firstRowId)) {
                RunEntries entries = new RunEntries(liveRows.getRowCount());
                table.getVersion().keyCoder().collectEntries(liveRows, false, entries);
                for (int index = 0; index < entries.getSize(); index++) {
                    table.getRecentKeys()
                            .putEntry(entries.getCode(index), entries.getRowId(index), RecentKeyTable.NO_ROW);
                }
            }
        }
    }
}
