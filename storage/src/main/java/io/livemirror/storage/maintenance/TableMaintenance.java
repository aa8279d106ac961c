package io.livemirror.storage.maintenance;

import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.memory.MemoryBudget.Pressure;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts the background jobs of one table: at most one flush or adoption, one rewrite and two index jobs at a time. */
final class TableMaintenance {
    /** Sealed buffers wait for the next checkpoint while the node's write buffers take less than this fraction of its budget. */
    private static final int RETAINED_BUFFERS_DIVISOR = 8;
    /** They wait no longer than the default checkpoint interval. */
    private static final long MAX_BUFFER_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Buffers whose live rows are below this fraction are cheap to flush, and their dead rows slow the scans of a hot table. */
    private static final int HOT_BUFFERS_DIVISOR = 8;
    /** How long other sealed buffers wait for their rows to be deleted before a flush, at low memory pressure. */
    private static final long BUFFER_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** After this long, buffers are flushed although the horizon has not passed them. */
    private static final long STALLED_HORIZON_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long REWRITE_PLANNING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MIN_SEALED_BUFFER_BYTES = 1 << 16;
    private static final int SMALL_FLUSH_DIVISOR = 8;
    private static final int MAX_PACKED_FLUSH_COUNT = 64;
    private static final int SHRINK_STEP_PAGE_COUNT = 16;
    private static final int MAX_HASH_BYTES_PER_RUN_ROW = 80;

    /** A rewrite is chosen among this many of the newest files, and as many at a cursor that cycles through the others. */
    private static final int REWRITE_WINDOW_SIZE = 96;

    private final MaintenanceContext context;
    private final SourceContext source;
    private final StorageConfiguration configuration;
    private final TableStore table;
    private final AdoptionQueue adoptions;
    private final JobSlot flushSlot;
    private final JobSlot localFlushSlot;
    private final JobSlot rewriteSlot;
    private final JobSlot indexSlot;
    private final JobSlot runAdoptionSlot;
    private final JobSlot localIndexSlot;
    private final JobSlot indexMergeSlot;
    private final JobSlot rowCopySlot;
    private final RowCopyPlanner rowCopyPlanner;
    private final Set<RangeObject> salvagedFiles = new HashSet<>();
    private boolean hasWaitingBuffers;
    private boolean lacksRewritePermit;
    private long waitingSinceNanos;
    private long nextRewritePlanningNanos;
    private int rewriteCursor;

    /** How many files the cursor has yet to pass since the last rewrite or deletion. */
    private int unplannedFileCount;

    private long plannedDeadRowCount = -1;

    TableMaintenance(MaintenanceContext context, TableStore table, Runnable onJobFinished) {
        this.context = context;
        this.table = table;
        source = context.source();
        configuration = source.configuration();
        adoptions = new AdoptionQueue(source, table);
        flushSlot = new JobSlot(context, onJobFinished);
        localFlushSlot = new JobSlot(context, onJobFinished);
        rewriteSlot = new JobSlot(context, onJobFinished);
        indexSlot = new JobSlot(context, onJobFinished);
        runAdoptionSlot = new JobSlot(context, onJobFinished);
        localIndexSlot = new JobSlot(context, onJobFinished);
        indexMergeSlot = new JobSlot(context, onJobFinished);
        rowCopySlot = new JobSlot(context, onJobFinished);
        rowCopyPlanner = new RowCopyPlanner(source, table);
        nextRewritePlanningNanos = source.clock().getMonotonicNanos();
    }

    void addAdoption(RangeObject object) {
        adoptions.addObject(object);
    }

    boolean hasAdoptions() {
        return !adoptions.isEmpty();
    }

    /** Returns whether a job waits for time to pass, for the horizon or for a permit. */
    boolean hasPostponedJobs() {
        return hasWaitingBuffers
                || lacksRewritePermit
                || unplannedFileCount > 0
                || hasAdoptions()
                || !table.getIncompleteRuns().isEmpty();
    }

    /**
     * Returns whether a job is replacing row groups that a checkpoint would flush, or is adopting an object. That object
     * would be garbage by a checkpoint cut now, and referenced by the next one.
     */
    boolean blocksCheckpoint() {
        return flushSlot.isRunning() || localFlushSlot.isRunning() || runAdoptionSlot.isRunning();
    }

    /** Returns whether the last flush has failed, and will be repeated. */
    boolean isRetryingFlush() {
        return flushSlot.hasFailed()
                && (flushSlot.isRunning()
                        || context.role().listUnreferenceableGroups(table).stream()
                                .anyMatch(group -> !group.isInMemory()));
    }

    /** A follower's running job is an adoption, which replaces the buffers. An upload that has failed before probably frees none. */
    private boolean permitsLocalFlush(boolean isFollower) {
        return isFollower ? !flushSlot.isRunning() : flushSlot.hasFailed();
    }

    /** Returns whether {@link #startJobs} might start a flush or a spill now. The end of a running one causes a visit anyway. */
    boolean canFreeBuffers(Pressure pressure, long nowNanos) {
        RowGroupList localGroups = table.getTracker().getTotals().localGroups();
        RowGroup last = localGroups.getLast();
        return last != null
                && (!flushSlot.isRunning() || flushSlot.hasFailed())
                && (flushSlot.isReady(nowNanos) || localFlushSlot.isReady(nowNanos))
                && !last.isReserved()
                && (mustSeal(last, pressure)
                        || table.isSealed(last)
                        || (localGroups.getSize() > 1
                                && localGroups
                                        .getGroup(localGroups.getSize() - 2)
                                        .isInMemory()));
    }

    /** Returns whether it should be called again at once. */
    boolean startJobs(long nowNanos, boolean isCheckpointWaiting) {
        Pressure pressure = source.budget().getPressure();
        UploadTerm term = context.role().findActiveTerm();
        lacksRewritePermit = false;
        long floorRowId = table.getVersion().epochs().getFirst().floorRowId();
        table.getIncompleteRuns()
                .discardRuns(segment ->
                        segment.endRowId() <= floorRowId || context.role().isAbandoned(segment));
        if (context.role().getTermNumber() != 0) {
            adoptions.clear();
        }
        if (term == null) {
            unplannedFileCount = 0;
            plannedDeadRowCount = -1;
            startAdoptions(nowNanos);
        }
        // Spills precede the retry of a failed flush, which would reserve their buffers until it fails again.
        if (pressure.isAtLeast(Pressure.HIGH)) {
            startLocalSpills(term == null, pressure, nowNanos);
        }
        if (term != null) {
            if (!isCheckpointWaiting && flushSlot.isReady(nowNanos)) {
                startFlush(term, pressure, nowNanos);
            }
            startIndexJobs(new IndexRunTask.Destination(context.role(), term), nowNanos);
            startRewrite(term, nowNanos);
        }
        Task rowCopyTask = rowCopyPlanner.planNextCopies(nowNanos);
        if (rowCopyTask != null && rowCopySlot.isReady(nowNanos) && tryAcquireRewritePermit()) {
            rowCopySlot.submitRewrite(rowCopyTask);
        }
        RecentKeyTable recentKeys = table.getRecentKeys();
        recentKeys.relocatePages(SHRINK_STEP_PAGE_COUNT);
        boolean isOversized =
                recentKeys.getByteSize() > (long) MAX_HASH_BYTES_PER_RUN_ROW * configuration.indexRunRowCount();
        return (isOversized || pressure.isAtLeast(Pressure.MEDIUM)) && recentKeys.shrinkPages(SHRINK_STEP_PAGE_COUNT);
    }

    private void startAdoptions(long nowNanos) {
        if (flushSlot.isReady(nowNanos)) {
            flushSlot.submitTask(adoptions.pollFileAdoption());
        }
        if (runAdoptionSlot.isReady(nowNanos)) {
            runAdoptionSlot.submitTask(adoptions.pollRunAdoption());
        }
    }

    private void startFlush(UploadTerm term, Pressure pressure, long nowNanos) {
        sealBufferIfNeeded(pressure);
        List<RowGroup> pending = context.role().listUnreferenceableGroups(table);
        pending.removeIf(group -> !table.isSealed(group) || group.isReserved());
        if (!pressure.isAtLeast(Pressure.HIGH) && isLeftToCheckpoint(pending)) {
            pending.clear();
        }
        if (!hasWaitingBuffers) {
            waitingSinceNanos = nowNanos;
        }
        hasWaitingBuffers = !pending.isEmpty();
        long flushEndRowId = hasWaitingBuffers ? chooseFlushEnd(pending, pressure, nowNanos - waitingSinceNanos) : 0;
        if (flushEndRowId > 0) {
            hasWaitingBuffers = false;
            pending.removeIf(group -> group.getEndRowId() > flushEndRowId);
            submitUpload(pending, term, pressure);
        }
    }

    /** After a failed checkpoint or a takeover, every table has a few rows to upload. The next checkpoint packs them. */
    private boolean isLeftToCheckpoint(List<RowGroup> pending) {
        long rowCount = 0;
        long byteCount = 0;
        for (RowGroup group : pending) {
            rowCount += group.getStoredRowCount();
            byteCount += group.getData().getByteSize();
        }
        return rowCount < configuration.maxBufferRowCount() / SMALL_FLUSH_DIVISOR
                && byteCount < MIN_SEALED_BUFFER_BYTES;
    }

    /** Returns the row id below which pending row groups are flushed now, or 0. */
    private long chooseFlushEnd(List<RowGroup> pending, Pressure pressure, long waitedNanos) {
        long liveRowCount =
                pending.stream().mapToLong(RowGroup::getLiveRowCount).sum();
        if (pressure.isAtLeast(Pressure.HIGH)
                || liveRowCount >= configuration.maxFileRowCount() * 3L / 4
                || !pending.getFirst().isInMemory()) {
            return Long.MAX_VALUE;
        }
        if (pressure == Pressure.LOW
                && waitedNanos < MAX_BUFFER_RETENTION_NANOS
                && canWaitForCheckpoint(pending, liveRowCount)) {
            return 0;
        }
        if (waitedNanos >= STALLED_HORIZON_NANOS) {
            return Long.MAX_VALUE;
        }
        // A flush drops only what is dead at the horizon, so rows that are newer than it would all be written.
        long settledEndRowId =
                table.getTimeline().findEndRowId(source.snapshots().getHorizon());
        boolean isDue = pressure.isAtLeast(Pressure.MEDIUM) || waitedNanos >= BUFFER_RETENTION_NANOS;
        return isDue && pending.getFirst().getEndRowId() <= settledEndRowId ? settledEndRowId : 0;
    }

    /** One file per checkpoint omits more dead rows than several, and needs one level of merges less. */
    private boolean canWaitForCheckpoint(List<RowGroup> pending, long liveRowCount) {
        long storedRowCount =
                pending.stream().mapToLong(RowGroup::getStoredRowCount).sum();
        long byteCount = pending.stream()
                .mapToLong(group -> group.getData().getByteSize())
                .sum();
        RowGroup last = Objects.requireNonNull(table.getVersion().groups().getLast());
        boolean canShareFile = !table.isSealed(last)
                && table.getVersion().findNextFloor(pending.getFirst().getFirstRowId()) > last.getFirstRowId();
        return canShareFile
                && liveRowCount > storedRowCount / HOT_BUFFERS_DIVISOR
                && byteCount < FilePlanner.MAX_FILE_BYTES * 3 / 4
                && source.budget().getUsage().writeBufferBytes()
                        < configuration.memoryLimitBytes() / RETAINED_BUFFERS_DIVISOR;
    }

    private void sealBufferIfNeeded(Pressure pressure) {
        RowGroup last = table.getVersion().groups().getLast();
        if (last != null && mustSeal(last, pressure)) {
            table.sealBuffer();
        }
    }

    private static boolean mustSeal(RowGroup buffer, Pressure pressure) {
        return pressure == Pressure.EXHAUSTED
                || (pressure == Pressure.HIGH && buffer.getData().getByteSize() >= MIN_SEALED_BUFFER_BYTES);
    }

    /** When memory is short because of many small buffers, one request for each would limit replay. */
    private void submitUpload(List<RowGroup> pending, UploadTerm term, Pressure pressure) {
        List<List<RowGroup>> smallPlans = createPlanner().planFlushes(pending, MAX_PACKED_FLUSH_COUNT).stream()
                .takeWhile(this::fitsPack)
                .toList();
        if (smallPlans.size() > 1) {
            flushSlot.submitTask(new PackedFlushTask(
                    source.objects(),
                    term,
                    smallPlans.stream()
                            .map(groups -> new FileWriteTask(source, table, groups, context.role(), term))
                            .toList()));
        } else if (smallPlans.size() == 1 && pressure.isAtLeast(Pressure.HIGH)) {
            flushSlot.submitBatchedFlush(new FileWriteTask(source, table, smallPlans.getFirst(), context.role(), term));
        } else {
            flushSlot.submitTask(planFlush(pending, term));
        }
    }

    /** A follower adopts a packed file only after the next checkpoint, so a full write buffer is never packed. */
    private boolean fitsPack(List<RowGroup> groups) {
        return groups.stream().mapToLong(RowGroup::getStoredRowCount).sum() < configuration.maxBufferRowCount()
                && groups.stream()
                                .mapToLong(group -> group.getData().getByteSize())
                                .sum()
                        <= PackWriter.MAX_FILE_BYTES;
    }

    private @Nullable Task planFlush(List<RowGroup> pending, @Nullable UploadTerm term) {
        List<List<RowGroup>> plans =
                FilePlanner.createPlanner(source, table, term == null).planFlushes(pending, 1);
        return plans.isEmpty() ? null : new FileWriteTask(source, table, plans.getFirst(), context.role(), term);
    }

    private FilePlanner createPlanner() {
        return FilePlanner.createPlanner(source, table, false);
    }

    /** Frees memory without the object store: on a follower whose uploader is behind, or while uploads fail. */
    private void startLocalSpills(boolean isFollower, Pressure pressure, long nowNanos) {
        if (permitsLocalFlush(isFollower) && localFlushSlot.isReady(nowNanos)) {
            sealBufferIfNeeded(pressure);
            List<RowGroup> buffers = table.getTracker().listLocalGroups();
            buffers.removeIf(group -> !group.isInMemory());
            localFlushSlot.submitTask(planFlush(buffers, null));
        }
        if ((isFollower || indexSlot.hasFailed()) && !indexSlot.isRunning() && localIndexSlot.isReady(nowNanos)) {
            localIndexSlot.submitTask(planIndexBuild(IndexRunTask.Destination.LOCAL));
        }
    }

    private @Nullable Task planIndexBuild(IndexRunTask.Destination destination) {
        int minRowCount = IndexPlanner.computeMinRowCount(
                configuration.indexRunRowCount(), source.budget().getIndexPressure());
        long endRowId = IndexPlanner.planBuild(table.getVersion(), minRowCount);
        return endRowId == IndexPlanner.NO_BUILD
                ? null
                : IndexRunTask.createBuild(source, table, endRowId, destination);
    }

    private void startIndexJobs(IndexRunTask.Destination destination, long nowNanos) {
        if (indexSlot.isReady(nowNanos) && !localIndexSlot.isRunning()) {
            indexSlot.submitTask(planIndexBuild(destination));
        }
        if (table.getVersion().runs().length == 0 || !indexMergeSlot.isReady(nowNanos)) {
            return;
        }
        long undeletedRowCount =
                table.getTracker().countUndeletedRows(source.snapshots().getHorizon());
        // The short merges of newer runs go between the steps of a long one.
        RangeObject lastSegment = table.getIncompleteRuns().findLastSegment();
        List<IndexRun> runs = IndexPlanner.planMerge(
                table.getVersion(),
                lastSegment == null ? 0 : lastSegment.endRowId(),
                undeletedRowCount,
                configuration,
                context.role());
        if ((!runs.isEmpty() || lastSegment != null) && tryAcquireRewritePermit()) {
            indexMergeSlot.submitRewrite(
                    runs.isEmpty() && lastSegment != null
                            ? IndexRunTask.continueMerge(source, table, lastSegment, destination)
                            : IndexRunTask.startMerge(source, table, runs, destination));
        }
    }

    private void startRewrite(UploadTerm term, long nowNanos) {
        if (!rewriteSlot.isReady(nowNanos) || nowNanos - nextRewritePlanningNanos < 0) {
            return;
        }
        int groupCount = table.getVersion().groups().getSize();
        int newestStart = Math.max(0, groupCount - REWRITE_WINDOW_SIZE);
        long deadRowCount =
                table.getTracker().countUploadedDeadRows(source.snapshots().getHorizon());
        if (deadRowCount != plannedDeadRowCount) {
            plannedDeadRowCount = deadRowCount;
            unplannedFileCount = newestStart;
        }
        int start = rewriteCursor < newestStart ? rewriteCursor : 0;
        int end = Math.min(newestStart, start + REWRITE_WINDOW_SIZE);
        FilePlanner.RewriteSearch search = createPlanner()
                .startRewriteSearch(
                        deadRowCount,
                        () -> source.snapshots().capturePins().selectTable(table.getId()),
                        group -> context.role().isReferenceable(group.getObject()));
        search.examineRanges(start, end);
        search.examineRanges(newestStart, groupCount);
        List<RowGroup> files = search.listBestFiles();
        if (files.isEmpty() && (startSalvage(start, end, term) || startSalvage(newestStart, groupCount, term))) {
            return;
        }
        if (files.isEmpty()) {
            nextRewritePlanningNanos = nowNanos + REWRITE_PLANNING_INTERVAL_NANOS;
        } else if (tryAcquireRewritePermit()) {
            plannedDeadRowCount = -1;
            rewriteSlot.submitRewrite(new FileWriteTask(source, table, files, context.role(), term));
        }
        if (!search.hasBestBefore(newestStart)) {
            rewriteCursor = end;
            unplannedFileCount = Math.min(unplannedFileCount, newestStart) - (end - start);
        }
    }

    /**
     * Tries once to copy each file of a damaged pack, so that the damage stays with the tables whose bytes it has hit.
     * Returns whether it has started a copy of a row group from {@code fromIndex} to {@code toIndex}.
     */
    private boolean startSalvage(int fromIndex, int toIndex, UploadTerm term) {
        if (source.objects().getDamageByName().isEmpty()) {
            salvagedFiles.clear();
            return false;
        }
        for (int index = fromIndex; index < toIndex; index++) {
            RowGroup group = table.getVersion().groups().getGroup(index);
            RangeObject file = group.getObject();
            if (file != null
                    && file.slice() != null
                    && table.isDamaged(group)
                    && !group.isReserved()
                    && salvagedFiles.add(file)) {
                rewriteSlot.submitTask(new FileWriteTask(source, table, List.of(group), context.role(), term));
                return true;
            }
        }
        return false;
    }

    private boolean tryAcquireRewritePermit() {
        boolean isAcquired = context.rewritePermits().tryAcquire();
        lacksRewritePermit |= !isAcquired;
        return isAcquired;
    }
}
