package io.livemirror.storage.engine;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.storage.BatchReplay;
import io.livemirror.storage.IndexProgress;
import io.livemirror.storage.IndexResources;
import io.livemirror.storage.IndexedColumns;
import io.livemirror.storage.LeasedRange;
import io.livemirror.storage.Prefetch;
import io.livemirror.storage.PurgeProgress;
import io.livemirror.storage.PurgeRequest;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.checkpoint.CheckpointCoordinator;
import io.livemirror.storage.checkpoint.DeferredChanges;
import io.livemirror.storage.maintenance.Announcement;
import io.livemirror.storage.maintenance.IndexLoader;
import io.livemirror.storage.maintenance.JobRunner;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.MaintenanceScheduler;
import io.livemirror.storage.maintenance.Purges;
import io.livemirror.storage.maintenance.SecondaryIndexes;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.memory.MemoryBudget.Pressure;
import io.livemirror.storage.memory.MetadataReservation;
import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.prefetch.BatchPrefetcher;
import io.livemirror.storage.prefetch.DiskActivity;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the tables, the maintenance and the checkpoints of one source. */
final class LocalSourceStore implements SourceStore {
    /** Observing a batch costs two system calls. */
    private static final int OBSERVED_BATCH_INTERVAL = 4;

    /** A source whose watermark is further above the horizon does not hold it back. */
    private static final long MAX_HORIZON_DISTANCE_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final int MAX_UNRESERVED_EPOCH_COUNT = 16;

    private final SourceContext context;
    private final StoreListener listener;
    private final SourceTables tables;
    private final UploaderRole role;
    private final DamageMonitor damage;
    private final DeferredChanges deferredChanges;
    /** Passes corruptions by table id to the source's next store. */
    private final Consumer<Map<Integer, TableCorruption>> corruptionRecorder;

    private final JobRunner jobs;
    private final MaintenanceScheduler scheduler;
    private final CheckpointCoordinator checkpoints;
    private final Purges purges;
    private final DiskActivity diskActivity;
    private final BatchPrefetcher prefetcher;
    private final MetadataReservation reservation;
    private final SecondaryIndexes secondaryIndexes;
    private int batchCount;

    LocalSourceStore(
            SourceContext context,
            StoreListener listener,
            Executor background,
            Semaphore rewritePermits,
            DiskActivity diskActivity,
            Consumer<Map<Integer, TableCorruption>> corruptionRecorder) {
        this.corruptionRecorder = corruptionRecorder;
        this.context = context;
        this.listener = listener;
        deferredChanges = new DeferredChanges(context);
        tables = new SourceTables(context, deferredChanges);
        reservation = new MetadataReservation(
                context.budget().getMetadataBudget(),
                tableId -> tables.findTable(tableId) != null,
                this::hasManyEpochs,
                this::isAheadOfHorizon);
        role = new UploaderRole(context.snapshots(), deferredChanges::coversUnreadableTables);
        this.diskActivity = diskActivity;
        prefetcher = new BatchPrefetcher(context, tables);
        jobs = new JobRunner(context, background, listener::onWorkAvailable, role);
        MaintenanceContext maintenance = new MaintenanceContext(context, jobs, role, rewritePermits);
        scheduler = new MaintenanceScheduler(maintenance, tables);
        checkpoints = new CheckpointCoordinator(maintenance, tables, scheduler, deferredChanges, listener);
        purges = new Purges(maintenance, tables, new PurgeCheckpoints(checkpoints), scheduler);
        damage = new DamageMonitor(context, tables, checkpoints);
        secondaryIndexes = new SecondaryIndexes(context);
    }

    void restoreCheckpoint(String checkpointName, boolean withIndex, Map<Integer, TableCorruption> knownCorruptions)
            throws IOException {
        IoClass.MAINTENANCE.runAction(() -> checkpoints.restoreCheckpoint(checkpointName, withIndex, knownCorruptions));
    }

    CommittedCheckpoints getCommittedCheckpoints() {
        return checkpoints.getCommittedCheckpoints();
    }

    SourceTables getTables() {
        return tables;
    }

    @Override
    public void defineTable(TableSchema schema) {
        IndexLoader.defineTable(context, tables, schema);
    }

    @Override
    public @Nullable TableSchema findSchema(int tableId) {
        return tables.findSchema(tableId);
    }

    @Override
    public void dropTable(int tableId) {
        tables.dropTable(tableId);
    }

    @Override
    public void dropTablesExcept(Set<Integer> tableIds) {
        listTableIds().stream().filter(tableId -> !tableIds.contains(tableId)).forEach(tables::dropTable);
    }

    /** Thread-safe. It lists the empty tables first, because a table can get its store meanwhile. */
    private Set<Integer> listTableIds() {
        Set<Integer> tableIds = new TreeSet<>();
        tables.listEmptyTables().forEach(schema -> tableIds.add(schema.id()));
        tables.getTables().forEach(table -> tableIds.add(table.getId()));
        return tableIds;
    }

    @Override
    public void setLeasedRange(@Nullable LeasedRange range) {
        tables.setLeasedRange(range);
    }

    @Override
    public BatchReplay startBatch(ChangeBatch batch) {
        BatchReplay replay = tables.startBatch(batch);
        if (++batchCount % OBSERVED_BATCH_INTERVAL != 0) {
            return replay;
        }
        return () -> {
            long transferCount = diskActivity.beginStep();
            boolean hasRemainingChanges = replay.applyStep();
            diskActivity.endStep(transferCount);
            return hasRemainingChanges;
        };
    }

    @Override
    public BatchReplay continueBatch(ChangeBatch batch) {
        return tables.continueBatch(batch);
    }

    @Override
    public void setForkExecutor(Executor executor) {
        tables.setForkExecutor(executor);
    }

    @Override
    public boolean isDiskBound() {
        return diskActivity.isDiskBound();
    }

    @Override
    public List<Prefetch> prefetchBatches(List<ChangeBatch> batches) {
        long transferCount = diskActivity.beginStep();
        List<Prefetch> prefetches = prefetcher.prefetchBatches(batches);
        diskActivity.endStep(transferCount);

        return prefetches;
    }

    @Override
    public void advanceWatermark(long watermark) {
        context.snapshots().advanceWatermark(watermark);
    }

    @Override
    public void advanceHorizon(long horizon) {
        context.snapshots().advanceHorizon(horizon);
    }

    @Override
    public void setUploadTerm(long uploadTerm) {
        checkpoints.setUploadTerm(uploadTerm);
    }

    @Override
    public boolean startCheckpoint() {
        return checkpoints.startCheckpoint();
    }

    @Override
    public void onCheckpointCommitted(String checkpointName) {
        checkpoints.recordCommit(checkpointName);
    }

    @Override
    public void applyAnnouncement(byte[] announcement) {
        if (role.getTermNumber() == 0) {
            String description = "an announcement of sourceId=" + context.sourceId();
            for (Announcement.Upload upload : ObjectEnvelope.decodeJson(announcement, Announcement.class, description)
                    .uploads()) {
                scheduler.addAdoption(upload.tableId(), upload.object());
            }
            listener.onWorkAvailable();
        }
    }

    @Override
    public boolean doWork() {
        if (!tables.getTables().isEmpty()) {
            context.budget().getMetadataBudget().checkRoomForReplay();
        }
        if (jobs.finishNextJob()) {
            return true;
        }
        if (tables.expireDefinitions()) {
            role.requestCheckpoint();
        }
        damage.checkDamage();
        checkDeferral();
        context.budget().balancePools();
        purges.advancePurges();
        role.announceUploads(listener);
        checkpoints.startJobs();
        return scheduler.doStep(checkpoints.isCheckpointWaiting());
    }

    /** Changes are recorded from a checkpoint's cut, so a table that replay has found unreadable needs another restore. */
    private void checkDeferral() {
        if (deferredChanges.updateDueState()
                && role.getTermNumber() != 0
                && !deferredChanges.coversUnreadableTables()) {
            corruptionRecorder.accept(Map.copyOf(context.snapshots().getCorruptions()));
            throw new UncheckedIOException(
                    new IOException(damage.findError() + "; a restore defers the changes of its table"));
        }
    }

    @Override
    public PurgeProgress requestPurge(PurgeRequest request) {
        return purges.renewRequest(request);
    }

    @Override
    public void enableFeatureLevel5() {
        context.hasFeatureLevel5().set(true);
    }

    /**
     * A store without write buffers has nothing to free, and goes on: its log may hold what others wait for. One whose
     * sealed buffers take a quarter of the budget pauses first, so that the others need not.
     */
    @Override
    public boolean isOverloaded() {
        Pressure pressure = context.budget().getPressure();
        if (!pressure.isAtLeast(Pressure.HIGH)) {
            return false;
        }
        if (context.budget().isOverrun()) {
            // Each store that went on would add another step's rows, and the buffers' owners need no log to free them.
            return true;
        }
        long maxSealedBytes = context.configuration().memoryLimitBytes() / 4;
        if (pressure == Pressure.HIGH && context.budget().getUsage().writeBufferBytes() <= maxSealedBytes) {
            // Replay asks after each step of maintenance, so the usual answer must not visit every table.
            return false;
        }
        long sealedBytes = 0;
        for (TableStore table : tables.getBufferedTables()) {
            for (RowGroup group : table.getTracker().listLocalGroups()) {
                if (group.isInMemory() && pressure == Pressure.EXHAUSTED) {
                    return true;
                }
                sealedBytes += group.isInMemory() && table.isSealed(group)
                        ? group.getData().getByteSize()
                        : 0;
            }
        }
        return sealedBytes > maxSealedBytes;
    }

    @Override
    public long getWatermark() {
        return context.snapshots().getWatermark();
    }

    @Override
    public long getCheckpointWatermark() {
        return checkpoints.getCommittedWatermark();
    }

    @Override
    public long getHorizon() {
        return context.snapshots().getHorizon();
    }

    @Override
    public @Nullable SnapshotPin pinSnapshot(long timestamp) {
        return context.snapshots().pinSnapshot(timestamp);
    }

    @Override
    public long getAnomalyCount() {
        return tables.getAnomalyCount();
    }

    @Override
    public @Nullable String findCorruption() {
        return damage.findError();
    }

    @Override
    public List<ObjectName> listDamagedObjects() {
        return damage.listDamagedObjects();
    }

    @Override
    public boolean hasUnreadableTable() {
        return context.snapshots().hasRepairableTable();
    }

    @Override
    public void recordDamage(UnreadableFileException error) {
        context.objects().recordDamage(error);
    }

    @Override
    public void recordRepair(ObjectName name) {
        context.objects().getDamageByName().remove(name);
    }

    @Override
    public void replaceCheckpointMetadata(ObjectName damagedName) {
        checkpoints.replaceMetadata(damagedName);
    }

    @Override
    public void discardUnreadableRows() {
        context.snapshots()
                .getCorruptions()
                .replaceAll((_, corruption) -> TableCorruption.createDiscarded(context.objects(), corruption.object()));
        role.requestCheckpoint();
    }

    @Override
    public List<ObjectName> listCommittedObjects() {
        return checkpoints.listCommittedObjects();
    }

    @Override
    public List<TableStatistics> getTableStatistics() {
        return getTableStatistics(listTableIds(), false);
    }

    @Override
    public List<TableStatistics> getTableStatistics(Set<Integer> tableIds, boolean withColumnRanges) {
        return tableIds.stream()
                .filter(tableId -> tables.findSchema(tableId) != null)
                .map(tableId -> {
                    TableStore table = tables.findTable(tableId);
                    return table == null
                            ? TableStatistics.createEmpty(tableId)
                            : table.computeStatistics(withColumnRanges);
                })
                .toList();
    }

    @Override
    public MetadataReservation getMetadataReservation() {
        return reservation;
    }

    private boolean isAheadOfHorizon() {
        return getWatermark() > getHorizon() + MAX_HORIZON_DISTANCE_MICROS;
    }

    private boolean hasManyEpochs(int tableId) {
        TableStore table = tables.findTable(tableId);
        return table != null && table.getVersion().epochs().size() > MAX_UNRESERVED_EPOCH_COUNT;
    }

    @Override
    public long getFileBytes() {
        return tables.getFileBytes();
    }

    @Override
    public int maintainIndexes(List<IndexedColumns> indexes, IndexResources resources) {
        return secondaryIndexes.maintainIndexes(indexes, resources);
    }

    @Override
    public IndexProgress getIndexProgress(IndexedColumns index) {
        return secondaryIndexes.getProgress(index);
    }

    @Override
    public void close() {
        secondaryIndexes.close();
        reservation.close();
        tables.closeTables();
        deferredChanges.discardRecording();
        scheduler.close();
        jobs.close();
    }
}
