package io.livemirror.storage.table;

import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.index.IncompleteRuns;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.WriteBuffer;
import io.livemirror.storage.snapshot.RecentChanges;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.snapshot.TableVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One table of one source. The replay thread changes it, and publishes each change of structure as a new version. */
public final class TableStore {

    /** Repeated truncations at one timestamp raise the floor once per this many row ids. */
    private static final int FLOOR_STEP_ROW_COUNT = 256;
    /** Truncations raise the floor once per this interval, and once per write buffer. */
    private static final long FLOOR_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(1);
    /** A block of defaults of this many ASCII characters still fits a dictionary's path through the file writer. */
    private static final int MAX_COPIED_DEFAULT_LENGTH = 512;

    private final SourceContext context;
    /** The size of the files of all tables of the source. */
    private final AtomicLong sourceFileBytes;

    /** Runs after each replacement of row groups. */
    private final Consumer<TableStore> groupListener;

    private final int id;
    private final Map<Integer, SymbolTable> symbolsByColumnId = new ConcurrentHashMap<>();
    private volatile List<ColumnSchema> replayedColumns = List.of();
    private @Nullable PrefetchedRows prefetchedRows;
    private final InsertionTimeline timeline = new InsertionTimeline();
    private final RecentKeyTable recentKeys;
    private final DeadVersionCache deadVersions;
    private final TableCounters counters = new TableCounters();
    private final RecentChanges changes = new RecentChanges();
    private final GroupTracker tracker = new GroupTracker(changes.getDeletions());
    private final IncompleteRuns incompleteRuns = new IncompleteRuns();
    private volatile TableSchema schema;
    private volatile TableVersion version;
    private volatile boolean isDropped;
    private boolean retainsDefinitions;
    private boolean isClosed;
    private boolean isChanged;
    private long metadataBytes;
    /** No row below it is live. */
    private long truncatedEndRowId;

    TableStore(
            SourceContext context, TableSchema schema, AtomicLong sourceFileBytes, Consumer<TableStore> groupListener) {
        this.groupListener = groupListener;
        this.context = context;
        this.sourceFileBytes = sourceFileBytes;
        this.schema = schema;
        id = schema.id();
        recentKeys = new RecentKeyTable(context.budget().getIndexAccount());
        deadVersions = new DeadVersionCache(context);
        KeyCoder coder = new KeyCoder(schema, context.configuration().keyHashBits());
        version = new TableVersion(
                RowGroupList.EMPTY, new IndexRun[0], 0, List.of(TableEpoch.INITIAL), timeline, changes, coder);
        context.snapshots().publishTable(id, version);
        accountMetadata(MetadataBudget.TABLE_BYTES);
    }

    private void accountMetadata(long byteCount) {
        if (!isClosed) {
            metadataBytes += byteCount;
            context.budget().getMetadataBudget().addBytes(byteCount);
        }
    }

    private void accountEpochs(long epochCount) {
        if (!isClosed) {
            context.budget().getMetadataBudget().addReservedBytes(epochCount * MetadataBudget.EPOCH_BYTES);
        }
    }

    private static long sumHeapBytes(List<RowGroup> groups) {
        long byteCount = 0;
        for (RowGroup group : groups) {
            byteCount += group.estimateMetadataBytes();
        }
        return byteCount;
    }

    public int getId() {
        return id;
    }

    /** Returns the symbols that the table's last files were compressed with, which each new file updates. Thread-safe. */
    public Map<Integer, SymbolTable> getSymbolsByColumnId() {
        return symbolsByColumnId;
    }

    /** Returns the columns whose stored values replay has needed: none, a hashed key, or all. Thread-safe. */
    public List<ColumnSchema> getReplayedColumns() {
        return replayedColumns;
    }

    @Nullable
    PrefetchedRows getPrefetchedRows() {
        return prefetchedRows;
    }

    public void setPrefetchedRows(@Nullable PrefetchedRows rows) {
        prefetchedRows = rows;
    }

    void recordReplayedColumns(List<ColumnSchema> columns) {
        if (columns.size() > replayedColumns.size()) {
            replayedColumns = columns;
        }
    }

    public TableSchema getSchema() {
        return schema;
    }

    public TableVersion getVersion() {
        return version;
    }

    public GroupTracker getTracker() {
        return tracker;
    }

    /**
     * Returns, in order, the row groups that {@code isReferenceable} rejects. One that it has accepted is tested again
     * only in another {@code generation}.
     */
    public List<RowGroup> listUnreferenceableGroups(long generation, Predicate<RowGroup> isReferenceable) {
        return tracker.listUnreferenceableGroups(version.groups(), generation, isReferenceable);
    }

    public InsertionTimeline getTimeline() {
        return timeline;
    }

    public RecentKeyTable getRecentKeys() {
        return recentKeys;
    }

    public DeadVersionCache getDeadVersions() {
        return deadVersions;
    }

    public long getNextRowId() {
        return timeline.getNextRowId();
    }

    public TableEpoch getCurrentEpoch() {
        return version.epochs().getLast();
    }

    /** Returns whether the table remains only for snapshots from before its drop. Thread-safe. */
    public boolean isDropped() {
        return isDropped;
    }

    void markDropped() {
        isDropped = true;
        sealBuffer();
    }

    /** Returns whether a file must have the schema that its rows are stored under, instead of the current one. */
    public boolean retainsDefinitions() {
        return retainsDefinitions;
    }

    /**
     * Like {@link #retainsDefinitions}, for one row group. Rows that were stored without a column with a long default also keep
     * their schema, because a file would repeat the default for each of them.
     */
    public boolean mustKeepSchema(RowGroup group) {
        RowData data = group.getData();
        return retainsDefinitions
                || (data.getSchemaVersion() != schema.version()
                        && schema.columns().stream()
                                .anyMatch(column -> column.defaultText() != null
                                        && column.defaultText().length() > MAX_COPIED_DEFAULT_LENGTH
                                        && !data.hasColumn(column.id())));
    }

    void setRetainsDefinitions(boolean retains) {
        retainsDefinitions = retains;
    }

    /** Returns whether the table has been removed, or its store closed. */
    public boolean isClosed() {
        return isClosed;
    }

    /** Returns a meaningless value that depends on the objects that the replay of any change starts with. */
    long touchObjects() {
        TableVersion current = version;
        RowGroup last = current.groups().getLast();
        return current.epochs().getLast().floorRowId()
                + current.runs().length
                + recentKeys.touchArrayLengths()
                + current.groups().touchArrayLengths()
                + timeline.touchFields()
                + tracker.getDeletions().touchFields()
                + (last == null ? 0 : last.getData().getSchemaVersion());
    }

    /** Returns a meaningless value that depends on the arrays that the lookup of any key searches. */
    long touchArrays() {
        return recentKeys.touchDirectory()
                + version.groups().touchBounds()
                + timeline.touchTail()
                + tracker.getDeletions().touchTail();
    }

    /** Sets whether maintenance has yet to learn of a change, and returns the previous value. */
    boolean exchangeChanged(boolean changed) {
        boolean wasChanged = isChanged;
        isChanged = changed;
        return wasChanged;
    }

    /**
     * Stored rows keep their schema, and are converted when they are read. Key columns keep their representation. If their
     * codes change, the index is emptied, and the caller must fill it before the next change.
     */
    void alterSchema(TableSchema newSchema) {
        sealBuffer();
        schema = newSchema;
        KeyCoder coder = new KeyCoder(newSchema, context.configuration().keyHashBits());
        if (!coder.hasSameFormat(version.keyCoder())) {
            incompleteRuns.discardRuns(_ -> true);
            recentKeys.close();
            deadVersions.clearEntries();
            replaceRuns(List.of(), version.epochs());
        }
        publishVersion(new TableVersion(
                version.groups(),
                version.runs(),
                version.coveredEndRowId(),
                version.epochs(),
                timeline,
                changes,
                coder));
    }

    public boolean isSealed(RowGroup group) {
        return group.getEndRowId() <= getNextRowId();
    }

    /** Returns the row group that takes the next row. Buffers end at multiples of their size on every replica. */
    RowGroup getActiveGroup() {
        RowGroup last = version.groups().getLast();
        if (last != null && !isSealed(last) && !((WriteBuffer) last.getData()).hasReachedByteLimit()) {
            return last;
        }
        sealBuffer();
        int maxRowCount = context.configuration().maxBufferRowCount();
        int capacity = maxRowCount - (int) (getNextRowId() % maxRowCount);
        WriteBuffer buffer = new WriteBuffer(schema, context.budget());
        RowGroup group = RowGroup.createForBuffer(buffer, getNextRowId(), capacity);
        replaceGroups(List.of(), List.of(group));
        return group;
    }

    boolean hasWriteBuffer() {
        RowGroupList localGroups = tracker.getTotals().localGroups();
        for (int index = localGroups.getSize() - 1; index >= 0; index--) {
            if (localGroups.getGroup(index).isInMemory()) {
                return !isClosed;
            }
        }
        return false;
    }

    /** Ends the write buffer that takes new rows, if there is one. */
    public void sealBuffer() {
        RowGroup last = version.groups().getLast();
        if (last != null) {
            last.sealAt(getNextRowId());
            if (last.getData() instanceof WriteBuffer buffer) {
                buffer.releaseAppendArrays();
            }
        }
    }

    /** Swaps row groups in one version. The removed ones are freed once no pin has them. */
    public void replaceGroups(List<RowGroup> removed, List<RowGroup> added) {
        removed.forEach(
                group -> changes.recordReplacement(group, context.snapshots().getHorizon()));
        long versionNumber = publishVersion(new TableVersion(
                version.groups().replaceGroups(removed, added),
                version.runs(),
                version.coveredEndRowId(),
                version.epochs(),
                timeline,
                changes,
                version.keyCoder()));
        sourceFileBytes.addAndGet(sumFileBytes(added) - sumFileBytes(removed));
        accountMetadata(sumHeapBytes(added) - sumHeapBytes(removed));
        tracker.recordReplacement(removed, added);
        groupListener.accept(this);
        added.forEach(group -> group.setFirstVersionNumber(versionNumber));
        for (RowGroup group : removed) {
            group.sealAt(getNextRowId());

            context.snapshots()
                    .getRetiredParts()
                    .retireGroup(id, group, versionNumber, context.clock().getMonotonicNanos());
        }
    }

    private static long sumFileBytes(List<RowGroup> groups) {
        long byteCount = 0;
        for (RowGroup group : groups) {
            byteCount += group.isInMemory() ? 0 : group.getData().getByteSize();
        }
        return byteCount;
    }

    public IncompleteRuns getIncompleteRuns() {
        return incompleteRuns;
    }

    /** Adds a run of one file, or a segment, which takes effect with the last one of its run. */
    public void addRun(IndexRun file) {
        IndexRun complete = incompleteRuns.addFile(file);
        if (complete != null) {
            addCompleteRun(complete);
        }
    }

    /**
     * Adds {@code added} and removes every run whose range the others cover. Consecutive runs below the covered end
     * therefore leave no gap, which merging them relies on.
     */
    private void addCompleteRun(IndexRun added) {
        // Local runs are removed first, so that the uploaded ones remain for the next checkpoint.
        List<IndexRun> candidates = new ArrayList<>(Arrays.asList(version.runs()));
        candidates.sort(Comparator.comparing(run -> !run.getObjects().isEmpty()));
        candidates.add(added);
        List<IndexRun> runs = new ArrayList<>(candidates);
        runs.sort(Comparator.comparingLong(IndexRun::getFirstRowId));
        for (IndexRun candidate : candidates) {
            List<IndexRun> others = new ArrayList<>(runs);
            others.remove(candidate);
            if (findCoveredEnd(others, candidate.getFirstRowId()) >= candidate.getEndRowId()) {
                runs = others;
            }
        }
        added.setFirstVersionNumber(replaceRuns(runs, version.epochs()));
        if (!runs.contains(added)) {
            added.close();
        }
    }

    private static long findCoveredEnd(List<IndexRun> runs, long firstRowId) {
        long endRowId = firstRowId;
        for (IndexRun run : runs) {
            if (run.getFirstRowId() <= endRowId) {
                endRowId = Math.max(endRowId, run.getEndRowId());
            }
        }
        return endRowId;
    }

    private long replaceRuns(List<IndexRun> runs, List<TableEpoch> epochs) {
        TableVersion previous = version;
        long coveredEndRowId = findCoveredEnd(runs, epochs.getFirst().floorRowId());
        long versionNumber = publishVersion(new TableVersion(
                previous.groups(),
                runs.toArray(IndexRun[]::new),
                coveredEndRowId,
                EpochList.copyEpochs(epochs),
                timeline,
                changes,
                previous.keyCoder()));
        accountEpochs(epochs.size() - previous.epochs().size());
        for (IndexRun run : previous.runs()) {
            if (!runs.contains(run)) {
                context.snapshots().getRetiredParts().retireRun(id, run, versionNumber);
            }
        }
        if (coveredEndRowId != previous.coveredEndRowId()) {
            recentKeys.setCoveredEndRowId(coveredEndRowId);
        }
        return versionNumber;
    }

    /** Sets the epochs, and removes the runs below the floor of the first. */
    public void setEpochs(List<TableEpoch> epochs) {
        long floorRowId = epochs.getFirst().floorRowId();
        replaceRuns(
                Arrays.stream(version.runs())
                        .filter(run -> run.getEndRowId() > floorRowId)
                        .toList(),
                epochs);
    }

    void truncateRows(long timestamp, boolean loading) {
        long floorRowId = getCurrentEpoch().floorRowId();
        if (shouldKeepFloor(timestamp) && tryDeleteRows(Math.max(floorRowId, truncatedEndRowId), timestamp)) {
            changeState(timestamp, loading, false);
        } else {
            sealBuffer();
            appendEpoch(new TableEpoch(timestamp, getNextRowId(), loading, false));
        }
        truncatedEndRowId = getNextRowId();
        recentKeys.close();
        context.snapshots().endCorruption(id);
    }

    /**
     * A floor ends a file, which takes kilobytes of heap until the horizon passes it. Replicas decide alike, unless only one knows
     * of damage or of the feature level. {@code AdoptionQueue} handles that.
     */
    private boolean shouldKeepFloor(long timestamp) {
        TableEpoch epoch = getCurrentEpoch();
        if (epoch.timestamp() == timestamp
                && timeline.findEndRowId(timestamp - 1) <= epoch.floorRowId()
                && epoch.floorRowId() / FLOOR_STEP_ROW_COUNT == getNextRowId() / FLOOR_STEP_ROW_COUNT) {
            return true;
        }
        int bufferRowCount = context.configuration().maxBufferRowCount();
        return epoch.timestamp() / FLOOR_INTERVAL_MICROS == timestamp / FLOOR_INTERVAL_MICROS
                && epoch.floorRowId() / bufferRowCount == getNextRowId() / bufferRowCount
                && version.groups().findOverlapping(epoch.floorRowId(), Long.MAX_VALUE).stream()
                        .noneMatch(this::isDamaged);
    }

    /** Returns false if a file's row ids are unreadable. A floor needs none. */
    private boolean tryDeleteRows(long firstRowId, long timestamp) {
        try {
            for (long rowId = firstRowId; rowId < getNextRowId(); rowId++) {
                deleteIfLive(rowId, timestamp);
            }
            return true;
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    /** Returns whether the row was live. */
    boolean deleteIfLive(long rowId, long timestamp) {
        RowGroup group = version.groups().findGroup(rowId);
        int rowIndex = group == null ? -1 : group.getRowIds().findRowIndex(rowId);
        if (group == null || rowIndex < 0 || !group.isLive(rowIndex)) {
            return false;
        }
        tracker.deleteRow(group, rowIndex, rowId, timestamp);
        return true;
    }

    /** Returns whether a read has found the file of {@code group} corrupt or missing. */
    public boolean isDamaged(RowGroup group) {
        RangeObject object = group.getObject();
        return object != null && context.objects().getDamageByName().containsKey(object.name());
    }

    /**
     * Marks the table as unreadable if {@code error} concerns one of its data files in the object store, and throws it
     * otherwise. A local file or an index run must fail the store instead, because a restore rebuilds it.
     */
    public void markUnreadableOrThrow(UnreadableFileException error) {
        ObjectName name = context.objects().parseKey(error.getFileName());
        if (name == null || name.kind() == ObjectName.Kind.INDEX) {
            throw error;
        }
        markUnreadable(new TableCorruption(error.getMessage(), name, true));
    }

    /** An operation that reads the table's files. */
    public interface FileOperation {
        void runOperation() throws IOException;
    }

    /** Runs {@code operation}, and passes its error to {@link #markUnreadableOrThrow} if a file is unreadable. */
    public void runUnlessCorrupt(FileOperation operation) throws IOException {
        try {
            operation.runOperation();
        } catch (UnreadableFileException e) {
            markUnreadableOrThrow(e);
        }
    }

    /**
     * Stops serving and storing the table on this replica, so that the source's other tables can continue. While
     * {@code corruption} is repairable, the replica writes only checkpoints that keep the table's files and its later changes.
     */
    public void markUnreadable(TableCorruption corruption) {
        context.snapshots().getCorruptions().put(id, corruption);
        sealBuffer();
        recentKeys.close();
        skipRows(0, getCurrentEpoch().loading());
    }

    /** Consumes the row ids of changes to a lost table, which keeps later ids equal on all replicas. */
    public void skipRows(int rowCount, boolean loading) {
        timeline.setNextRowId(getNextRowId() + rowCount);
        setEpochs(List.of(TableEpoch.createUnreadable(getNextRowId(), loading)));
    }

    void changeState(long timestamp, boolean loading, boolean missingData) {
        TableEpoch current = getCurrentEpoch();
        if (loading != current.loading() || missingData != current.missingData()) {
            appendEpoch(new TableEpoch(timestamp, current.floorRowId(), loading, missingData));
        }
    }

    private void appendEpoch(TableEpoch epoch) {
        setEpochs(EpochList.copyEpochs(version.epochs()).appendEpoch(epoch));
    }

    private long publishVersion(TableVersion next) {
        version = next;
        return context.snapshots().publishTable(id, next);
    }

    public TableCounters getCounters() {
        return counters;
    }

    /** Thread-safe; on another thread than the replay thread the counts can be slightly out of date. */
    public TableStatistics computeStatistics(boolean withColumnRanges) {
        return counters.computeStatistics(schema, version, tracker, withColumnRanges);
    }

    /** Retires all parts. New pins must already be unable to see the table. */
    void close(long endVersionNumber) {
        accountMetadata(-metadataBytes);
        accountEpochs(1 - version.epochs().size());
        isClosed = true;
        changes.cancelRequests();
        deadVersions.clearEntries();
        incompleteRuns.discardRuns(_ -> true);
        context.snapshots().endCorruption(id);
        List<RowGroup> groups = version.groups().listGroups();
        sourceFileBytes.addAndGet(-sumFileBytes(groups));
        sealBuffer();
        recentKeys.close();
        long nowNanos = context.clock().getMonotonicNanos();
        for (RowGroup group : groups) {
            context.snapshots().getRetiredParts().retireGroup(id, group, endVersionNumber, nowNanos);
        }
        for (IndexRun run : version.runs()) {
            context.snapshots().getRetiredParts().retireRun(id, run, endVersionNumber);
        }
    }
}
