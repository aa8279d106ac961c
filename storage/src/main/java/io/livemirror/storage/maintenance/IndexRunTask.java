package io.livemirror.storage.maintenance;

import io.livemirror.core.memory.HeapShare;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.IndexRunWriter;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.index.RunEntries;
import io.livemirror.storage.index.RunMerger;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.UndeletedRowFilter;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Adds one run, or one segment of it, to a table's primary index: built from key columns, merged from other runs, or adopted. */
public final class IndexRunTask implements Task {
    private static final long HEAP_BYTES_PER_SORT = 32L << 20;
    /** A build sorts on the heap, and a bulk load makes every table start one at once. */
    private static final Semaphore SORT_PERMITS =
            new Semaphore(Math.clamp(HeapShare.INDEX_SORTS.getBytes() / HEAP_BYTES_PER_SORT, 1, 3));

    private final TableStore table;
    private final KeyCoder coder;
    private final RunSupplier supplier;
    private final @Nullable UploaderRole announcer;
    private @Nullable IndexRun run;

    private interface RunSupplier {
        IndexRun createRun() throws IOException;
    }

    private interface EntryWriter {
        /** Returns the last code that the file covers. */
        long writeEntries(IndexRunWriter writer, long timestamp) throws IOException;
    }

    /** Runs are uploaded in {@code term} and announced through {@code role}, or are local if those are null. */
    public record Destination(
            @Nullable UploaderRole role, @Nullable UploadTerm term) {
        public static final Destination LOCAL = new Destination(null, null);
    }

    private IndexRunTask(TableStore table, RunSupplier supplier, @Nullable UploaderRole announcer) {
        this.table = table;
        coder = table.getVersion().keyCoder();
        this.supplier = supplier;
        this.announcer = announcer;
    }

    /** Indexes the rows from the end of the covered ones to {@code endRowId}, which ends a sealed row group. */
    public static IndexRunTask createBuild(
            SourceContext context, TableStore table, long endRowId, Destination destination) {
        long firstRowId = table.getVersion().coveredEndRowId();
        List<RowGroup> groups = table.getVersion().groups().findOverlapping(firstRowId, endRowId);
        KeyCoder coder = table.getVersion().keyCoder();
        int maxEntryCount = groups.stream()
                .mapToInt(group -> IndexPlanner.countRowsFrom(group, firstRowId))
                .sum();
        boolean storesKeys = IndexPlanner.storesKeys(context, countRows(context, table));
        return createWrite(
                context, table, firstRowId, endRowId, maxEntryCount, null, destination, (writer, timestamp) -> {
                    SORT_PERMITS.acquireUninterruptibly();
                    try {
                        RunEntries entries = new RunEntries(maxEntryCount);
                        for (RowGroup group : groups) {
                            try (RowSelection selection = group.selectUndeletedRows(timestamp, firstRowId)) {
                                coder.collectEntries(selection, storesKeys, entries);
                            }
                        }
                        writer.writeEntries(entries);
                        return Long.MAX_VALUE;
                    } finally {
                        SORT_PERMITS.release();
                    }
                });
    }

    /** Merges {@code runs}, whose ranges leave no gap, without the entries of the rows that are deleted at the horizon. */
    static IndexRunTask startMerge(
            SourceContext context, TableStore table, List<IndexRun> runs, Destination destination) {
        long endRowId = runs.stream().mapToLong(IndexRun::getEndRowId).max().orElseThrow();
        EntryWriter merger = createMerger(context, table, runs, Long.MIN_VALUE);
        return createWrite(
                context,
                table,
                runs.getFirst().getFirstRowId(),
                endRowId,
                countEntries(runs),
                null,
                destination,
                merger);
    }

    /** Writes the segment that follows {@code previous}. */
    static IndexRunTask continueMerge(
            SourceContext context, TableStore table, RangeObject previous, Destination destination) {
        List<IndexRun> runs = Arrays.stream(table.getVersion().runs())
                .filter(run -> run.getFirstRowId() < previous.endRowId() && run.getEndRowId() > previous.firstRowId())
                .toList();
        RangeObject.Segment segment = Objects.requireNonNull(previous.segment());
        EntryWriter merger = createMerger(context, table, runs, segment.maxCode() + 1);
        return createWrite(
                context,
                table,
                previous.firstRowId(),
                previous.endRowId(),
                countEntries(runs),
                segment,
                destination,
                merger);
    }

    private static long countEntries(List<IndexRun> runs) {
        return runs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }

    private static long countRows(SourceContext context, TableStore table) {
        return table.getTracker().countUndeletedRows(context.snapshots().getHorizon());
    }

    private static EntryWriter createMerger(
            SourceContext context, TableStore table, List<IndexRun> runs, long minCode) {
        RowGroupList groups = table.getVersion().groups();
        int maxEntryCount = context.configuration().indexMergeEntryCount();
        return (writer, timestamp) ->
                RunMerger.mergeRuns(runs, minCode, maxEntryCount, new UndeletedRowFilter(groups, timestamp), writer);
    }

    static IndexRunTask createAdoption(SourceContext context, TableStore table, RangeObject object) {
        return new IndexRunTask(
                table, () -> IndexRun.openObject(context.objects(), object, ObjectStore.Caching.IMMEDIATE, true), null);
    }

    private static IndexRunTask createWrite(
            SourceContext context,
            TableStore table,
            long firstRowId,
            long endRowId,
            long maxEntryCount,
            RangeObject.@Nullable Segment previous,
            Destination destination,
            EntryWriter entryWriter) {
        long timestamp = context.snapshots().getHorizon();
        long rowCount = countRows(context, table);
        RunSupplier supplier = () -> {
            try (ObjectOutput output = context.objects().createOutput()) {
                IndexRunWriter writer = new IndexRunWriter(output, firstRowId, endRowId, maxEntryCount, rowCount);
                long maxCode = entryWriter.writeEntries(writer, timestamp);
                writer.finishRun();
                if (destination.term == null) {
                    return IndexRun.openLocally(
                            context.objects(), output, "local index run of sourceId=" + context.sourceId());
                }
                ObjectName name = context.objects().uploadObject(output, destination.term, ObjectName.Kind.INDEX);
                RangeObject.Segment segment = null;
                if (previous != null) {
                    segment = new RangeObject.Segment(previous.firstName(), previous.maxCode() + 1, maxCode);
                } else if (maxCode != Long.MAX_VALUE) {
                    segment = new RangeObject.Segment(name, Long.MIN_VALUE, maxCode);
                }
                return IndexRun.openObject(
                        context.objects(),
                        new RangeObject(name, firstRowId, endRowId, timestamp, null, segment),
                        ObjectStore.Caching.IMMEDIATE,
                        false);
            }
        };
        return new IndexRunTask(table, supplier, destination.role);
    }

    @Override
    public void prepare() throws IOException {
        run = supplier.createRun();
        run.preloadPages();
    }

    @Override
    public void install() {
        KeyCoder currentCoder = table.getVersion().keyCoder();
        if (run != null && !table.isClosed() && currentCoder.hasSameFormat(coder) && currentCoder.canReadRun(run)) {
            table.addRun(run);
            if (announcer != null) {
                announcer.recordUpload(table.getId(), run.getObjects().getFirst());
            }
            run = null;
        }
    }

    @Override
    public void release() {
        if (run != null) {
            run.close();
        }
    }
}
