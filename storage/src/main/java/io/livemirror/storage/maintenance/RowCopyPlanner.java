package io.livemirror.storage.maintenance;

import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowCopy;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowCopyDemand;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files of one table that get a {@link RowCopy}. None does until a column that cached aggregates or partial updates read has
 * been loaded repeatedly, which shows that the table is cold. Then the older files get theirs sooner. A file with records needs no copy.
 */
final class RowCopyPlanner {
    private static final int MAX_VISITED_GROUP_COUNT = 256;

    /** A step of a table without copies only samples its files. */
    private static final int SAMPLED_GROUP_COUNT = 8;

    private static final int MAX_TASK_ROW_COUNT = 1 << 22;

    /** Of {@link FileData#computeLoadCost}. Writing a copy costs about as much, and a short lack of memory causes less. */
    private static final double MIN_LOAD_COST = 14;

    private static final double MIN_FURTHER_LOAD_COST = 6;

    private final SourceContext source;
    private final TableStore table;
    private int cursor;

    /** How many row groups in a row have been visited while no column was in demand. */
    private int unneededGroupCount;

    RowCopyPlanner(SourceContext source, TableStore table) {
        this.source = source;
        this.table = table;
    }

    /** Visits the next files, frees what has expired in them, and returns the task that copies those that need it, or null. */
    @Nullable
    Task planNextCopies(long nowNanos) {
        RowCopyDemand demand = table.getVersion().changes().getRowCopyDemand();
        Set<Integer> columnIds = addReplayedColumns(demand.updateColumnIds(nowNanos));
        if (columnIds.isEmpty() && !demand.isCold()) {
            return null;
        }
        RowGroupList groups = table.getVersion().groups();
        int count = Math.min(groups.getSize(), demand.isCold() ? MAX_VISITED_GROUP_COUNT : SAMPLED_GROUP_COUNT);
        DiskSpace diskSpace = source.objects().getSpillSpace();
        if (demand.isCold()) {
            diskSpace.refreshFreeBytes();
        }
        boolean discardsCopies = columnIds.isEmpty() || !diskSpace.hasRoomFor(DiskSpace.Use.PINS);
        List<RowGroup> selected = new ArrayList<>();
        long rowCount = 0;
        for (int visitedCount = 0; visitedCount < count; visitedCount++) {
            cursor = (cursor + 1) % groups.getSize();
            RowGroup group = groups.getGroup(cursor);
            if (group.getData() instanceof FileData file) {
                expireCopy(file, discardsCopies);
                file.getDeletionRate().addSample(group, nowNanos);
                if (rowCount < MAX_TASK_ROW_COUNT && needsCopy(group, file, columnIds, demand)) {
                    demand.setCold(true);
                    if (!file.hasOwnRecords()) {
                        selected.add(group);
                        rowCount += file.getRowCount();
                    }
                }
            }
        }
        unneededGroupCount = columnIds.isEmpty() ? unneededGroupCount + count : 0;
        if (unneededGroupCount > 2 * groups.getSize()) {
            demand.setCold(false);
        }
        return selected.isEmpty() || !diskSpace.hasRoomFor(DiskSpace.Use.TEMPORARY_FILES)
                ? null
                : new RowCopyTask(
                        source,
                        table.getId(),
                        selected,
                        columnIds.stream().sorted().toList());
    }

    /** Adds the columns that partial updates read. */
    private Set<Integer> addReplayedColumns(Set<Integer> columnIds) {
        List<ColumnSchema> replayed = table.getReplayedColumns();
        if (replayed.size() <= table.getVersion().keyCoder().getColumns().size()) {
            return columnIds;
        }
        Set<Integer> union = new HashSet<>(columnIds);
        replayed.forEach(column -> union.add(column.id()));
        return union;
    }

    private static void expireCopy(FileData file, boolean discardsCopy) {
        RowCopy copy = file.findRowCopy();
        if (copy != null && (discardsCopy || copy.isDamaged())) {
            file.replaceRowCopy(null, List.of());
        }
    }

    private boolean needsCopy(RowGroup group, FileData file, Set<Integer> columnIds, RowCopyDemand demand) {
        if (group.isReserved()
                || group.getLiveRowCount() == group.getStoredRowCount()
                || (file.hasOwnRecords()
                        ? demand.isCold()
                        : file.getCopiedColumnIds().containsAll(columnIds))) {
            return false;
        }

        boolean isRecent = group.getEndRowId() > table.getNextRowId() - RowCopyDemand.MAX_RECENT_ROW_ID_COUNT;
        return file.computeLoadCost(columnIds)
                >= (demand.isCold() && !isRecent ? MIN_FURTHER_LOAD_COST : MIN_LOAD_COST);
    }
}
