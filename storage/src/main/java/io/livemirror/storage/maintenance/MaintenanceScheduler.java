package io.livemirror.storage.maintenance;

import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.memory.MemoryBudget.Pressure;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.snapshot.PinSet;
import io.livemirror.storage.snapshot.RecentChanges;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Visits the tables of one store on the replay thread, one per step, to collect garbage and to start jobs. A round visits
 * the tables with recent changes or jobs and one other, so its cost does not grow with the number of idle tables.
 */
public final class MaintenanceScheduler {
    /** A visit takes several cache misses for each row group. */
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MEDIUM_PRESSURE_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final long HIGH_PRESSURE_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Among many tables, the rounds that a shortage asks for would take the processor from the flushes that end it. */
    private static final long MIN_ROUND_NANOS_PER_TABLE = TimeUnit.MICROSECONDS.toNanos(300);
    /** A table without changes or jobs for this long is idle, and so is one that has never had a row. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** An idle table that still has history or postponed jobs is visited once in this many rounds. */
    private static final int IDLE_ROUND_INTERVAL = 12;

    /** Among more watched tables than this, one with few changes is visited only as often as an idle one. */
    private static final int MAX_ROUND_TABLE_COUNT = 32;

    private static final int MIN_BUSY_HISTORY_BYTES = 1 << 13;
    private static final int MIN_BUSY_ROW_COUNT = 256;

    /** How far below the horizon changes are kept for the first, long scan of a cached aggregate. */
    private static final long MAX_RETENTION_MICROS = TimeUnit.SECONDS.toMicros(60);

    /** A source spills its history only if it has this fraction of the node's, so that idle ones write no tiny files. */
    private static final int MIN_HISTORY_SHARE_DIVISOR = 256;

    private final MaintenanceContext context;
    private final SourceContext source;
    private final SourceTables tables;
    private final Map<TableStore, TableEntry> entries = new LinkedHashMap<>();
    /** The tables that are not idle, or still have history or postponed jobs. */
    private final Set<TableEntry> watchedEntries = new LinkedHashSet<>();

    private final SequencedSet<TableEntry> dueEntries = new LinkedHashSet<>();
    private final JobSlot historySpillSlot;
    private final PinnedBufferReleaser pinnedBuffers;

    private long checkpointTimestamp = Long.MAX_VALUE;
    private long lastRoundNanos;
    private long lastBufferRoundNanos;
    private @Nullable PinSet sharedPins;
    private long sharedPinsHorizon;
    private long roundCount;
    private long accountedHistoryBytes;
    private long accountedRetiredBytes;
    private long reservedRetiredBytes;

    private final class TableEntry {
        final TableStore table;
        final TableMaintenance maintenance;
        long lastActiveNanos;
        long lastVisitNanos;
        long visitedNextRowId;
        long historyBytes;
        int dueGroupCount;

        TableEntry(TableStore table) {
            this.table = table;
            maintenance = new TableMaintenance(context, table, this::requestVisit);
        }

        boolean hasRemainingWork() {
            return historyBytes > 0
                    || table.getVersion().changes().hasReplacedGroups()
                    || table.getTracker().getWatchedCount() > 0
                    || maintenance.hasPostponedJobs();
        }

        boolean isBusy() {
            return watchedEntries.size() <= MAX_ROUND_TABLE_COUNT
                    || historyBytes >= MIN_BUSY_HISTORY_BYTES
                    || maintenance.hasPostponedJobs();
        }

        void recordChange() {
            markActive();
            if (table.getNextRowId() - visitedNextRowId >= MIN_BUSY_ROW_COUNT || isBusy()) {
                dueEntries.add(this);
            }
        }

        void requestVisit() {
            markActive();
            dueEntries.add(this);
        }

        private void markActive() {
            lastActiveNanos = source.clock().getMonotonicNanos();
            watchedEntries.add(this);
        }
    }

    public MaintenanceScheduler(MaintenanceContext context, SourceTables tables) {
        this.context = context;
        this.tables = tables;
        source = context.source();
        historySpillSlot = new JobSlot(context, this::requestRound);
        pinnedBuffers = new PinnedBufferReleaser(context, tables);

        lastRoundNanos = source.clock().getMonotonicNanos();
        lastBufferRoundNanos = lastRoundNanos;
    }

    /** Makes tables keep the ids of the rows that are deleted after {@code timestamp}, for the next incremental checkpoint. */
    public void setCheckpointTimestamp(long timestamp) {
        checkpointTimestamp = timestamp;
    }

    public void addAdoption(int tableId, RangeObject object) {
        TableStore table = tables.findTable(tableId);
        if (table != null) {
            TableEntry entry = getEntry(table);
            entry.maintenance.addAdoption(object);
            if (entry.maintenance.hasAdoptions()) {
                entry.requestVisit();
            }
        }
    }

    public boolean blocksCheckpoint() {
        return entries.values().stream().anyMatch(entry -> entry.maintenance.blocksCheckpoint());
    }

    public boolean isRetryingFlush() {
        return entries.values().stream().anyMatch(entry -> entry.maintenance.isRetryingFlush());
    }

    /** Does one bounded step, and returns whether more is due. */
    public boolean doStep(boolean isCheckpointWaiting) {
        long nowNanos = source.clock().getMonotonicNanos();
        Pressure pressure = source.budget().getPressure();
        long intervalNanos = switch (pressure) {
            case LOW -> ROUND_INTERVAL_NANOS;
            case MEDIUM -> MEDIUM_PRESSURE_ROUND_INTERVAL_NANOS;
            case HIGH, EXHAUSTED -> HIGH_PRESSURE_ROUND_INTERVAL_NANOS;
        };
        if (nowNanos - lastRoundNanos
                >= extendInterval(intervalNanos, tables.getTables().size())) {
            lastRoundNanos = nowNanos;
            startRound(nowNanos);
        }
        if (pressure.isAtLeast(Pressure.HIGH)
                && nowNanos - lastBufferRoundNanos
                        >= extendInterval(
                                intervalNanos, tables.getBufferedTables().size())) {
            lastBufferRoundNanos = nowNanos;
            for (TableStore table : tables.getBufferedTables()) {
                TableEntry entry = getEntry(table);
                if (entry.maintenance.canFreeBuffers(pressure, nowNanos)) {
                    dueEntries.add(entry);
                }
            }
        }
        if (!dueEntries.isEmpty()) {
            visitTable(dueEntries.removeFirst(), nowNanos, isCheckpointWaiting);
        }
        if (dueEntries.isEmpty()) {
            context.jobs().startBatch();
        }
        return source.snapshots().getRetiredParts().freeReleasedGroups() || !dueEntries.isEmpty();
    }

    private static long extendInterval(long intervalNanos, int tableCount) {
        return Math.clamp(tableCount * MIN_ROUND_NANOS_PER_TABLE, intervalNanos, ROUND_INTERVAL_NANOS);
    }

    /** Makes every table due. */
    public void requestRound() {
        tables.getTables().forEach(table -> getEntry(table).requestVisit());
    }

    private TableEntry getEntry(TableStore table) {
        return entries.computeIfAbsent(table, TableEntry::new);
    }

    private void startRound(long nowNanos) {
        roundCount++;
        source.budget().getSpillCache().startEviction(nowNanos);
        sharedPins = null;
        context.jobs().startBatch();
        tables.drainChangedTables(this::recordChange);
        queueWatchedTables(nowNanos);
        List<TableStore> allTables = tables.getTables();
        if (source.budget().getIndexPressure().isAtLeast(Pressure.HIGH)) {
            allTables.forEach(table -> dueEntries.add(getEntry(table)));
        } else if (!allTables.isEmpty()) {
            dueEntries.add(getEntry(allTables.get((int) (roundCount % allTables.size()))));
        }
        long historyBytes = 0;
        for (TableEntry entry : watchedEntries) {
            historyBytes += entry.historyBytes;
        }
        source.snapshots().releaseUnpinnedParts();
        source.snapshots().pruneDroppedTables();
        List<RetiredGroup> retiredGroups = source.snapshots().getRetiredParts().listGroups();
        if (!retiredGroups.isEmpty()) {
            historyBytes +=
                    new HistoryCollector(source, source.snapshots().capturePins()).collectRetiredGroups(retiredGroups);
            pinnedBuffers.startJobs();
        }

        accountRetiredGroups(retiredGroups);
        accountHistory(historyBytes);
        startHistorySpill(nowNanos);
    }

    private void recordChange(TableStore table) {
        if (table.isClosed()) {
            watchedEntries.remove(entries.remove(table));
        } else {
            getEntry(table).recordChange();
        }
    }

    private void queueWatchedTables(long nowNanos) {
        for (Iterator<TableEntry> iterator = watchedEntries.iterator(); iterator.hasNext(); ) {
            TableEntry entry = iterator.next();
            boolean isIdle = nowNanos - entry.lastActiveNanos >= IDLE_NANOS || entry.table.getNextRowId() == 0;
            if (entry.table.isClosed() || (isIdle && !entry.hasRemainingWork())) {
                iterator.remove();
            } else if ((!isIdle && entry.isBusy())
                    || nowNanos - entry.lastVisitNanos >= IDLE_ROUND_INTERVAL * ROUND_INTERVAL_NANOS) {
                dueEntries.add(entry);
            }
        }
    }

    private void visitTable(TableEntry entry, long nowNanos, boolean isCheckpointWaiting) {
        if (entry.table.isClosed()) {
            return;
        }
        expireRetention(entry.table, nowNanos);
        entry.lastVisitNanos = nowNanos;
        entry.visitedNextRowId = entry.table.getNextRowId();
        HistoryCollector collector =
                new HistoryCollector(source, capturePinsForVisit().selectTable(entry.table.getId()));
        boolean isContinuation = entry.dueGroupCount > 0;
        int dueGroupCount = isContinuation ? entry.dueGroupCount : HistoryCollector.countDueGroups(entry.table);
        entry.dueGroupCount = collector.collectTable(entry.table, dueGroupCount, checkpointTimestamp);
        entry.historyBytes = entry.table.getTimeline().getHeapBytes()
                + entry.table.getTracker().getHistoryBytes();
        if (collector.hasRemovedFile()) {
            context.role().requestCheckpoint();
        }
        if (entry.dueGroupCount > 0
                || entry.maintenance.startJobs(nowNanos, isCheckpointWaiting)
                || collector.isExhausted()) {
            dueEntries.add(entry);
        }
        if (entry.hasRemainingWork()) {
            watchedEntries.add(entry);
        }
    }

    /** The visits of many tables share one capture, which stays valid until the horizon advances. */
    private PinSet capturePinsForVisit() {
        long horizon = source.snapshots().getHorizon();
        PinSet pins = sharedPins == null || horizon != sharedPinsHorizon
                ? source.snapshots().capturePins()
                : sharedPins;
        sharedPins = dueEntries.size() > MAX_ROUND_TABLE_COUNT ? pins : null;
        sharedPinsHorizon = horizon;
        return pins;
    }

    private void expireRetention(TableStore table, long nowNanos) {
        RecentChanges changes = table.getVersion().changes();
        changes.setStoredRowCount(table.getTracker().getTotals().uploadedRowCount());
        Pressure pressure = source.budget().getPressure();
        // Deletions can spill, and a replaced file takes little memory.
        boolean isScanExpensive = changes.isScanExpensive();
        if (pressure.isAtLeast(Pressure.HIGH) && !isScanExpensive) {
            changes.cancelRequests();
            return;
        }
        // Retained write buffers take their memory from the buffer pool, which a cold table already exceeds.
        long bufferMicros =
                pressure == Pressure.LOW && !changes.getRowCopyDemand().isCold()
                        ? MAX_RETENTION_MICROS
                        : pressure.isAtLeast(Pressure.HIGH) ? 0 : MAX_RETENTION_MICROS / 20;
        long horizon = Math.max(source.snapshots().getHorizon(), Long.MIN_VALUE + MAX_RETENTION_MICROS);
        changes.expireRequests(
                nowNanos, horizon - (isScanExpensive ? MAX_RETENTION_MICROS : bufferMicros), horizon - bufferMicros);
        changes.updateReaderLag(horizon);
    }

    private void startHistorySpill(long nowNanos) {
        MemoryBudget budget = source.budget();
        if (budget.isHistoryOverLimit()
                && historySpillSlot.isReady(nowNanos)
                && accountedHistoryBytes > budget.getHistoryAccount().getUsedBytes() / MIN_HISTORY_SHARE_DIVISOR) {
            historySpillSlot.submitTask(new HistorySpillTask(source, tables.getTables(), accountedHistoryBytes));
            entries.values().forEach(entry -> entry.historyBytes = 0);
            accountHistory(0);
        }
    }

    private void accountHistory(long heapBytes) {
        source.budget().getHistoryAccount().addHeapBytes(heapBytes - accountedHistoryBytes);
        accountedHistoryBytes = heapBytes;
    }

    /** Revoking a snapshot frees nothing that only jobs keep, so those row groups delay new batches instead. */
    private void accountRetiredGroups(List<RetiredGroup> retiredGroups) {
        long heapBytes = source.snapshots().sumQueryPinnedBytes(retiredGroups);
        source.budget().getRetiredAccount().addHeapBytes(heapBytes - accountedRetiredBytes);
        accountedRetiredBytes = heapBytes;
        long jobBytes = retiredGroups.stream()
                        .mapToLong(retired -> retired.group().estimateHeapBytes())
                        .sum()
                - heapBytes;
        source.budget().getMetadataBudget().addReservedBytes(jobBytes - reservedRetiredBytes);
        reservedRetiredBytes = jobBytes;
    }

    public void close() {
        accountRetiredGroups(List.of());
        accountHistory(0);
        pinnedBuffers.close();
    }
}
