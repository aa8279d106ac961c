package io.livemirror.storage.maintenance;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.BatchReplay;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.memory.MemoryBudget.Pressure;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.ChangeListener;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Replays changes during a restore, when no background job runs. It moves rows, keys and history to the local disk itself. */
public record InlineReplay(SourceContext context, SourceTables tables) implements ChangeListener {
    /** A table's history spills at this fraction of storage's memory. */
    private static final int HISTORY_LIMIT_DIVISOR = 64;

    @Override
    public void onDefinition(TableSchema schema) {
        IndexLoader.defineTable(context, tables, schema);
    }

    @Override
    public void onChanges(TableChanges changes, long[] commitTimestamps) {
        TableStore table =
                Objects.requireNonNull(tables.findTable(changes.schema().id()));
        BatchReplay replay = tables.startChanges(List.of(changes), commitTimestamps);
        try {
            for (boolean hasMoreSteps = true; hasMoreSteps; ) {
                hasMoreSteps = replay.applyStep();
                spillSealedBuffers(table);
                if (context.budget().getPressure().isAtLeast(Pressure.HIGH)) {
                    for (TableStore buffered : List.copyOf(tables.getBufferedTables())) {
                        buffered.sealBuffer();
                        spillSealedBuffers(buffered);
                    }
                }
                collectHistory(table);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void spillSealedBuffers(TableStore table) throws IOException {
        RowGroupList groups = table.getVersion().groups();
        List<RowGroup> buffers = new ArrayList<>();
        for (int index = groups.getSize() - 1;
                index >= 0 && groups.getGroup(index).isInMemory();
                index--) {
            buffers.addFirst(groups.getGroup(index));
        }
        if (buffers.isEmpty()
                || !table.isSealed(buffers.getFirst())
                || table.getCurrentEpoch().isUnreadable()) {
            return;
        }
        table.runUnlessCorrupt(() -> {
            UploaderRole follower = new UploaderRole(context.snapshots(), () -> false);
            for (List<RowGroup> sources :
                    FilePlanner.createPlanner(context, table, true).planFlushes(buffers)) {
                new FileWriteTask(context, table, sources, follower, null).runInline();
            }
            IndexLoader.buildLocalRuns(context, table);
            mergeLocalRuns(table);
        });
        table.getRecentKeys().shrinkPages(Integer.MAX_VALUE);
        context.snapshots().releaseUnpinnedParts();
    }

    /** Each lookup visits every run. A local run cannot have segments, so only merges of a single step qualify. */
    private void mergeLocalRuns(TableStore table) throws IOException {
        for (int count = table.getVersion().runs().length;
                count >= 2 && count == table.getVersion().runs().length;
                count--) {
            IndexRun older = table.getVersion().runs()[count - 2];
            IndexRun newer = table.getVersion().runs()[count - 1];
            if (!older.getObjects().isEmpty()
                    || !newer.getObjects().isEmpty()
                    || older.getEndRowId() != newer.getFirstRowId()
                    || older.getEntryCount() > 2 * newer.getEntryCount()
                    || older.getEntryCount() + newer.getEntryCount()
                            > context.configuration().indexMergeEntryCount() / 2) {
                return;
            }
            IndexRunTask.startMerge(context, table, List.of(older, newer), IndexRunTask.Destination.LOCAL)
                    .runInline();
        }
    }

    private void collectHistory(TableStore table) throws IOException {
        new HistoryCollector(context, context.snapshots().capturePins())
                .collectTable(table, HistoryCollector.countDueGroups(table), Long.MAX_VALUE);
        context.snapshots().releaseUnpinnedParts();
        if (table.getTimeline().getHeapBytes() + table.getTracker().getHistoryBytes()
                > context.configuration().memoryLimitBytes() / HISTORY_LIMIT_DIVISOR) {
            new HistorySpillTask(context, List.of(table), Long.MAX_VALUE).runInline();
        }
    }
}
