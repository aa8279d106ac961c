package io.livemirror.log.wal;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the records of all groups durable with group commit: one write is in progress at a time, and the next takes
 * every record that arrived meanwhile. Only the log thread calls it. A write waits while the disk is full. Any other
 * failure is fatal, because the state of the file is then unknown.
 */
public final class WriteAheadLog implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

    /** Each read thread keeps a buffer of this size, however large the bodies are. */
    private static final int READ_CHUNK_BYTES = 256 << 10;

    private static final ThreadLocal<BlockBuffer> READ_BUFFER = ThreadLocal.withInitial(BlockBuffer::new);

    private final WalEnvironment environment;
    private final int segmentBytes;
    private final SegmentWriter writer;
    private boolean isIncomplete;
    private final SortedMap<Integer, RecoveredGroup> recoveredGroups;
    private List<WalRecord> queuedRecords = new ArrayList<>();
    private long appendedRecordCount;
    private long durableRecordCount;
    private long unsyncedBytes;
    private long writtenBytes;
    private long endPosition;
    private long releasedPosition;
    private long erasureCount;
    private boolean writing;
    private long writeStartNanos;
    private boolean endsWithEntry;
    private boolean needsTerminator;

    /** Receives the results of writes on the log thread. */
    public interface Listener {
        /** Reports that the body of {@code record} can be read at {@code position}. */
        void onEntryDurable(WalRecord.Entry record, long position);

        void onStateDurable(int groupId);

        /** Reports the time from the start of a write until the log thread learned of its completion. */
        default void onWriteCompleted(long durationNanos) {}
    }

    /**
     * Recovers the log in the environment's directory, or creates an empty one.
     *
     * @param discardsCorruptSuffix whether to continue with the records before a corrupt frame, or to fail
     */
    public WriteAheadLog(WalEnvironment environment, int segmentBytes, boolean discardsCorruptSuffix)
            throws IOException {
        this.environment = environment;
        this.segmentBytes = segmentBytes;
        environment.disk().createDirectories(environment.directory());
        WalRecovery recovery = new WalRecovery(environment.disk(), environment.directory());
        recoveredGroups = recovery.groups;
        if (recovery.corruption != null && !discardsCorruptSuffix) {
            for (Segment segment : recovery.openedSegments) {
                segment.file.close();
            }
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED, "the only copy of the log is corrupt: " + recovery.corruption);
        }
        // The next segment's header omits the corrupt suffix, so no later start would find the damage.
        if (recovery.corruption != null) {
            IncompleteLogMarker.createMarker(environment.disk(), environment.directory());
        }
        isIncomplete = IncompleteLogMarker.hasMarker(environment.disk(), environment.directory());
        writer = new SegmentWriter(
                environment.disk(),
                environment.directory(),
                segmentBytes,
                new SplittableRandom(environment.random().nextLong()),
                recovery);
        endPosition = writer.getEndPosition();
        releasedPosition = recovery.liveSegments.isEmpty()
                ? endPosition
                : recovery.liveSegments.getFirst().computePosition(0);
    }

    /** Returns the recovered groups that have not been taken. */
    public List<Integer> getRecoveredGroupIds() {
        return List.copyOf(recoveredGroups.keySet());
    }

    public @Nullable RecoveredGroup takeRecoveredGroup(int groupId) {
        return recoveredGroups.remove(groupId);
    }

    /** Queues a record and returns its number, for {@link #isDurable}. */
    public long append(WalRecord record) {
        queuedRecords.add(record);
        unsyncedBytes += WalFormat.computeRecordBytes(record);
        return ++appendedRecordCount;
    }

    /**
     * Makes the queued records count as durable only once an empty frame follows them, which takes a second sync. Recovery can
     * then tell damage to them from a torn write. That matters for an entry that no other node has.
     */
    public void requireTerminator() {
        needsTerminator = true;
    }

    public boolean isDurable(long recordNumber) {
        return recordNumber <= durableRecordCount;
    }

    /** Returns whether the recovered groups may lack synced records. They must save that before the first flush, after which it is false. */
    public boolean isIncomplete() {
        return isIncomplete;
    }

    /** Starts writing the queued records, unless a write is in progress. */
    public void flush(Listener listener) {
        if (writing || queuedRecords.isEmpty()) {
            return;
        }
        List<WalRecord> records = queuedRecords;
        long byteCount = unsyncedBytes;
        List<WalRecord> terminator = needsTerminator ? List.of(new WalRecord.Release(releasedPosition)) : List.of();
        queuedRecords = new ArrayList<>();
        needsTerminator = false;
        writing = true;
        boolean deletesMarker = isIncomplete;
        isIncomplete = false;
        writeStartNanos = environment.clock().getMonotonicNanos();
        environment.writeExecutor().execute(() -> {
            try {
                long[] positions = writer.write(records);
                if (!terminator.isEmpty()) {
                    writer.write(terminator);
                }
                if (deletesMarker) {
                    IncompleteLogMarker.deleteMarker(environment.disk(), environment.directory());
                }
                long newEndPosition = writer.getEndPosition();
                environment.logExecutor().execute(() -> {
                    endPosition = newEndPosition;
                    unsyncedBytes -= byteCount;
                    writtenBytes += byteCount;
                    completeWrite(records, positions, listener);
                    endsWithEntry &= terminator.isEmpty();
                });
            } catch (IOException e) {
                environment.logExecutor().execute(() -> {
                    throw new LivemirrorException(
                            SqlState.IO_ERROR,
                            "cannot write the log in directory=%s: %s".formatted(environment.directory(), e),
                            e);
                });
            }
        });
    }

    /**
     * Queues an empty frame if the last one has an entry and is {@code idleNanos} old. Recovery takes damage to the last frame
     * for a torn write, and so would discard saved entries without an error.
     */
    public void terminateIdleLog(long idleNanos) {
        if (endsWithEntry
                && !writing
                && queuedRecords.isEmpty()
                && environment.clock().getMonotonicNanos() - writeStartNanos >= idleNanos) {
            append(new WalRecord.Release(releasedPosition));
        }
    }

    /** Like {@link #terminateIdleLog}, but blocks, and is called once the executors have stopped. */
    public void terminateStoppedLog() {
        // After a failed write, the state of the file is unknown.
        if (endsWithEntry && !writing) {
            endsWithEntry = false;
            try {
                writer.stopWaiting();
                writer.write(List.of(new WalRecord.Release(releasedPosition)));
            } catch (IOException e) {
                LOGGER.warn(
                        "Cannot write the last, empty frame in directory={}: {}",
                        environment.directory(),
                        e.toString());
            }
        }
    }

    /** Allows the reuse of the segments before {@code position}, once the queued records are durable. */
    public void release(long position) {
        if (Segment.extractGeneration(position) > Segment.extractGeneration(releasedPosition)) {
            releasedPosition = position;
            append(new WalRecord.Release(position));
        }
    }

    /**
     * Reads bodies and passes them to {@code consumer} on the log thread. A body is null if its segment was reused or
     * its checksum is wrong.
     */
    public void readBodies(long[] positions, int[] lengths, Consumer<byte[] @Nullable []> consumer) {
        environment.readExecutor().execute(() -> {
            byte[] @Nullable [] bodies = new byte[positions.length][];
            for (int index = 0; index < positions.length; index++) {
                bodies[index] = lengths[index] == 0 ? LogEntry.NO_BYTES : readBody(positions[index], lengths[index]);
            }
            environment.logExecutor().execute(() -> consumer.accept(bodies));
        });
    }

    /** Returns the position after the last durable record. */
    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the size of the complete segments from the one that holds {@code position} to the newest. */
    public long countBytesSince(long position) {
        return (Segment.extractGeneration(endPosition) - Segment.extractGeneration(position)) * segmentBytes;
    }

    public long getLiveBytes() {
        return countBytesSince(releasedPosition);
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    /** Returns how long the write in progress has taken, or 0. */
    public long getWriteAgeNanos() {
        return writing ? environment.clock().getMonotonicNanos() - writeStartNanos : 0;
    }

    /** Starts to delete all present files, as their entries are released, and returns a number for {@link #continueErasure}. */
    public long startErasure() {
        writer.requestErasure(++erasureCount);
        return erasureCount;
    }

    /** Returns whether the files are deleted. Only a write deletes one, so this queues an empty frame. */
    public boolean continueErasure(long erasureNumber) {
        if (writer.hasErased(erasureNumber)) {
            return true;
        }
        append(new WalRecord.Release(releasedPosition));
        return false;
    }

    /** Returns whether an erasure waits for the release of the entry at {@code position}. */
    public boolean awaitsRelease(long position) {
        return writer.awaitsRelease(position);
    }

    /** While {@code isLow}, each write also deletes the files that are kept for reuse. */
    public void setDiskLow(boolean isLow) {
        writer.setDiskLow(isLow);
    }

    /** Makes a write that waits for disk space fail, so that the executors can stop. Any thread may call it. */
    public void stopWaitingForSpace() {
        writer.stopWaiting();
    }

    /** Closes the files. The executors must have stopped. */
    @Override
    public void close() throws IOException {
        writer.close();
    }

    private void completeWrite(List<WalRecord> records, long[] positions, Listener listener) {
        listener.onWriteCompleted(getWriteAgeNanos());
        writing = false;
        durableRecordCount += records.size();
        endsWithEntry = false;
        for (int index = 0; index < records.size(); index++) {
            if (records.get(index) instanceof WalRecord.Entry entry) {
                endsWithEntry = true;
                listener.onEntryDurable(entry, positions[index]);
            } else if (records.get(index) instanceof WalRecord.State state) {
                listener.onStateDurable(state.groupId());
            }
        }
    }

    private byte @Nullable [] readBody(long position, int length) {
        Segment segment = writer.findSegment(position);
        if (segment == null) {
            return null;
        }
        int offset = Segment.extractOffset(position);
        try {
            byte[] body = new byte[length];
            int checksum = 0;
            for (int start = 0, end = 0; end < length; start = end) {
                end = Math.min(length, start + READ_CHUNK_BYTES);
                int offsetInBlock = (offset + start) % Disk.BLOCK_BYTES;
                // The 4 bytes after the last chunk are the checksum.
                checksum = READ_BUFFER
                        .get()
                        .read(segment.file, offset + start - offsetInBlock, offsetInBlock + end - start + Integer.BYTES)
                        .position(offsetInBlock)
                        .get(body, start, end - start)
                        .getInt();
            }
            return checksum == WalFormat.computeBodyChecksum(body, position) ? body : null;
        } catch (IOException e) {
            // The file of a released segment may have been deleted. The caller knows whether the body is still live.
            return null;
        }
    }
}
