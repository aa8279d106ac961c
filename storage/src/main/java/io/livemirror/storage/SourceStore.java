package io.livemirror.storage;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.storage.memory.MetadataReservation;
import io.livemirror.storage.object.ObjectName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * All tables of one source on one serving replica. One replay thread at a time calls every method that is not marked
 * thread-safe, in log order, and none of them blocks. An exception from one of them is fatal: close the store and
 * restore it.
 *
 * <p>One replica at a time is the <em>uploader</em>: it writes data files, index runs and checkpoints to the object
 * store, and the others adopt them. The log fences uploaders by term. The uploader need not be the log's leader.
 */
public interface SourceStore extends AutoCloseable {
    /** The watermark and the horizon of a store that has none yet. */
    long NO_TIMESTAMP = Long.MIN_VALUE;

    /** Creates a table, or replaces its schema with a later version. An earlier or equal version is ignored. */
    void defineTable(TableSchema schema);

    /** Drops a table. Pins and checkpoints keep it while a lease may need it; see {@link #setLeasedRange}. */
    void dropTable(int tableId);

    /** Drops every table that is not in {@code tableIds}, as a restored checkpoint can have some. */
    void dropTablesExcept(Set<Integer> tableIds);

    /**
     * States which snapshots are leased, or with null that this is unknown. A new store has none. The store keeps a dropped
     * table, and the stored values of a dropped or retyped column, for the leases that began before the change. Thread-safe.
     */
    void setLeasedRange(@Nullable LeasedRange range);

    /** Returns a table's current definition, or null if it has none. Thread-safe. */
    @Nullable
    TableSchema findSchema(int tableId);

    /**
     * Starts to apply saved changes, whose timestamps have been raised: they never decrease and are above the watermark. The
     * fragments of a transaction are passed only once its commit is saved. Heartbeats in the batch are ignored, and
     * nothing becomes visible until {@link #advanceWatermark}. Between its steps, only the horizon, the upload term
     * and {@link #doWork} may change the store.
     */
    BatchReplay startBatch(ChangeBatch batch);

    /** Like {@link #startBatch}, for more tables of the last batch, once the earlier ones have been applied. */
    BatchReplay continueBatch(ChangeBatch batch);

    /**
     * Lets each step apply the tables of a large batch in parallel. A step waits only for those of its tasks that {@code
     * executor} has started.
     */
    void setForkExecutor(Executor executor);

    /** Applies a whole batch without a pause. */
    default void applyBatch(ChangeBatch batch) {
        BatchReplay replay = startBatch(batch);
        while (replay.applyStep()) {
            // Each call is one bounded step.
        }
    }

    /** Returns whether key lookups often wait for the disk, so that batches should be prefetched. Thread-safe. */
    boolean isDiskBound();

    /**
     * Reads, in parallel, the index pages and old values that applying {@code batches} will need, and returns one result
     * per batch. They need not be saved, nor ever be applied. Blocks; thread-safe. An exception is not fatal.
     */
    List<Prefetch> prefetchBatches(List<ChangeBatch> batches);

    /**
     * States that all transactions at or below {@code watermark} have been applied. A lower value than the current one
     * is ignored. A finished source passes {@link Long#MAX_VALUE}.
     */
    void advanceWatermark(long watermark);

    /**
     * States that new pins need no timestamp below {@code horizon}: the cluster watermark minus a grace period. The
     * store's horizon never decreases and never passes its watermark. Call it every 10 to 100 ms.
     */
    void advanceHorizon(long horizon);

    /**
     * Makes this replica the uploader for {@code uploadTerm}, or a follower if it is 0, and abandons any checkpoint in
     * progress. A positive term is used by one store only, is above all earlier ones, and is set only after this store
     * has received {@link #onCheckpointCommitted} for every checkpoint that an earlier term can still commit.
     */
    void setUploadTerm(long uploadTerm);

    /**
     * Starts a checkpoint of the current state, which must be at a transaction boundary. The listener gets its result.
     * Returns false, and starts nothing, if this replica is not the uploader or is busy; try again after a later entry.
     */
    boolean startCheckpoint();

    /** States that a saved log entry names this checkpoint. Followers adopt its files; the uploader deletes old ones. */
    void onCheckpointCommitted(String checkpointName);

    /** Applies a logged announcement of {@link StoreListener#onFilesUploaded}. The uploader ignores its own. */
    void applyAnnouncement(byte[] announcement);

    /**
     * Installs finished background work and starts more, in a bounded step. Returns whether it should be called again at
     * once. Call it when the listener asks and at least every 100 ms, also while the store is overloaded.
     */
    boolean doWork();

    /** Returns whether replay should pause, until a later {@link #doWork}, because the node's memory budget is used up. */
    boolean isOverloaded();

    /** Thread-safe. */
    long getWatermark();

    /** Thread-safe. */
    long getHorizon();

    /** Returns the watermark of the newest committed checkpoint that this store has read. Thread-safe. */
    long getCheckpointWatermark();

    /**
     * Pins the snapshot at {@code timestamp}. Returns null if that is above the watermark or below the horizon, or if
     * the store is closed. Thread-safe, and does not involve the replay thread.
     */
    @Nullable
    SnapshotPin pinSnapshot(long timestamp);

    /** Returns the number of changes so far that found an unexpected or a missing key. Thread-safe. */
    long getAnomalyCount();

    /** Returns the error of a corrupt or missing object that this store needs, or of a discarded table, or null. Thread-safe. */
    @Nullable
    String findCorruption();

    /** Returns the corrupt or missing objects that this store needs. Thread-safe. */
    List<ObjectName> listDamagedObjects();

    /**
     * Returns whether one of those has made a table unreadable. Checkpoints then defer its changes, and only a restore
     * after the repair brings it back. Thread-safe.
     */
    boolean hasUnreadableTable();

    /** Lets data files have records, which release 0.6.0 cannot read. Thread-safe. */
    void enableFeatureLevel5();

    /** Reports damage that was found without this store. Thread-safe. */
    void recordDamage(UnreadableFileException error);

    /** States that an object is valid again. Thread-safe. */
    void recordRepair(ObjectName name);

    /** Makes the uploader replace the last checkpoint, if {@code damagedName} is its manifest or one of its deletion objects. */
    void replaceCheckpointMetadata(ObjectName damagedName);

    /** Lets checkpoints continue without the rows of the unreadable tables. Only an operator's command may call it. */
    void discardUnreadableRows();

    /** Returns the objects of the last committed checkpoint, oldest first. Thread-safe. */
    List<ObjectName> listCommittedObjects();

    /** Starts or continues a purge. Thread-safe. */
    PurgeProgress requestPurge(PurgeRequest request);

    /** Returns the statistics of all tables, without their column ranges. Thread-safe. */
    List<TableStatistics> getTableStatistics();

    /** Returns the statistics of those of {@code tableIds} that the store has. Thread-safe. */
    List<TableStatistics> getTableStatistics(Set<Integer> tableIds, boolean withColumnRanges);

    /** Returns where this source's batches reserve their heap before they are logged. Thread-safe. */
    MetadataReservation getMetadataReservation();

    /** Returns the size of all tables' data files, in constant time. Thread-safe. */
    long getFileBytes();

    /** Stops background work. Open pins stay readable until they are closed. */
    @Override
    void close();

    /**
     * Brings the secondary indexes closer to the newest rows, discards those that are not among {@code indexes}, and returns how many
     * exist. One thread at a time calls it, which need not be the replay thread.
     */
    default int maintainIndexes(List<IndexedColumns> indexes, IndexResources resources) {
        return 0;
    }

    /** Thread-safe. */
    default IndexProgress getIndexProgress(IndexedColumns index) {
        return IndexProgress.UNSTARTED;
    }
}
