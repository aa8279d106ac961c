package io.livemirror.storage;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One source's objects in the object store, whether or not a store is open. All methods block and are thread-safe. */
public interface ObjectInventory {
    /**
     * Objects that no retained checkpoint needs, and whether such a checkpoint keeps others from being listed.
     *
     * @param otherObjectCount the stored objects that are not in {@code names}
     */
    record DeletionCandidates(List<ObjectName> names, boolean hasRetainedObjects, int otherObjectCount) {}

    /** Returns the time between listings of a source. A request returns 1,000 keys, so their cost per second is constant. */
    static Duration computeListingInterval(int objectCount) {
        return Duration.ofSeconds(10L * (objectCount / 1000));
    }

    List<ObjectName> listObjects() throws IOException;

    /** Overwrites a small object that nothing reads, which shows whether the store completes writes. */
    void writeProbe() throws IOException;

    /** Lists {@code garbage}, except each checkpoint with one of {@code pinnedTimestamps}. The caller spares what snapshots and backups reference. */
    default DeletionCandidates listCandidates(GarbageObjects garbage, long[] pinnedTimestamps) throws IOException {
        NavigableMap<Long, TableSet> tablesByTimestamp = new TreeMap<>();
        for (long timestamp : pinnedTimestamps) {
            tablesByTimestamp.put(timestamp, TableSet.ALL);
        }
        return listCandidates(garbage, tablesByTimestamp);
    }

    /** Like the above, but such a checkpoint keeps only the files of the pinned tables. */
    DeletionCandidates listCandidates(GarbageObjects garbage, NavigableMap<Long, TableSet> tablesByTimestamp)
            throws IOException;

    /** Deletes objects that every node has released, the manifests first. */
    void deleteObjects(Collection<ObjectName> names) throws IOException;

    /** Frees this node's cached copies of objects that another node deletes. */
    void discardCachedCopies(Collection<ObjectName> names) throws IOException;

    /** Verifies the stored object, not a cached copy, and returns its size. */
    long verifyObject(ObjectName name) throws IOException, UnreadableFileException;

    /** Replaces a corrupt or missing object with this node's copy, if that is valid. Returns whether the stored object is now valid. */
    boolean repairObject(ObjectName name) throws IOException;

    /** Like {@link io.livemirror.storage.StorageEngine#describeCheckpoint}, with the objects of the earlier checkpoints that have the snapshots at {@code timestamps}. */
    CheckpointContents describeCheckpoint(String checkpointName, long[] timestamps) throws IOException;

    /**
     * Returns the newest checkpoint that has its own log position, from which replay can continue, or null.
     *
     * @param commitTimestampReader returns the timestamp of the last transaction at a position
     * @param endName if it is not null, only earlier checkpoints count
     */
    @Nullable
    StoredCheckpoint findResumableCheckpoint(ToLongFunction<byte[]> commitTimestampReader, @Nullable ObjectName endName)
            throws IOException;
}
