package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.libc.SystemErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames and rotates segment files, on one thread at a time. Each segment's header repeats every group's state,
 * so only entries keep an old segment live. A file is reused only after a durable header has stopped listing it.
 */
final class SegmentWriter {
    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final int MIN_FREE_SEGMENT_COUNT = 4;
    private static final double PEAK_DECAY_PER_ROTATION = 0.5;
    private static final int LOW_DISK_FREE_SEGMENT_COUNT = 1;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Disk disk;
    private final Path directory;
    private final int segmentBytes;
    private final RandomGenerator random;
    private final BlockBuffer buffer = new BlockBuffer();
    private final SortedMap<Integer, WalRecord.State> states = new TreeMap<>();
    private final ConcurrentSkipListMap<Long, Segment> liveSegments = new ConcurrentSkipListMap<>();
    private final Deque<Segment> freeSegments;
    private Segment current;
    private long releasedGeneration;
    private double peakLiveCount;
    // Erasures are numbered. No file is reused while one is unfinished.
    private volatile long requestedErasure;

    private long startedErasure;
    private volatile long lastReusedGeneration;
    private volatile long finishedErasure;
    private volatile boolean isDiskLow;

    private volatile boolean isStopping;

    SegmentWriter(Disk disk, Path directory, int segmentBytes, RandomGenerator random, WalRecovery recovery)
            throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.random = random;
        recovery.groups.forEach((id, group) -> states.put(id, new WalRecord.State(id, group.getState(), false)));
        recovery.liveSegments.forEach(segment -> liveSegments.put(segment.generation, segment));
        freeSegments = new ArrayDeque<>(recovery.openedSegments);
        freeSegments.removeAll(recovery.liveSegments);
        current = startSegment(recovery.newestGeneration + 1);
    }

    /** Makes {@code records} durable, and returns the body position of each one that is an entry. */
    long[] write(List<WalRecord> records) throws IOException {
        long[] positions = new long[records.size()];
        int startIndex = 0;
        while (startIndex < records.size()) {
            int frameBytes = WalFormat.FRAME_HEADER_BYTES;
            int endIndex = startIndex;
            while (endIndex < records.size() && frameBytes < Math.min(MAX_FRAME_BYTES, segmentBytes)) {
                frameBytes += WalFormat.computeRecordBytes(records.get(endIndex++));
            }
            if (current.endOffset + frameBytes > segmentBytes) {
                current = startSegment(current.generation + 1);
            }
            ByteBuffer frame = buffer.prepare(frameBytes).position(WalFormat.FRAME_HEADER_BYTES);
            for (; startIndex < endIndex; startIndex++) {
                positions[startIndex] = putRecord(frame, records.get(startIndex));
            }
            writeFrame(frame, current);
        }
        if (isDiskLow) {
            deleteUnusedSegments();
        }
        if (finishedErasure < requestedErasure) {
            eraseSegments(requestedErasure);
        }
        return positions;
    }

    /** Any thread may call it. */
    void setDiskLow(boolean isLow) {
        if (isDiskLow != isLow) {
            isDiskLow = isLow;
        }
    }

    /** Makes later writes delete each present file once it is released. Any thread may call it. */
    void requestErasure(long erasureNumber) {
        requestedErasure = erasureNumber;
    }

    /** Any thread may call it. */
    boolean hasErased(long erasureNumber) {
        return finishedErasure >= erasureNumber;
    }

    /** Makes a write that waits for disk space fail. Any thread may call it. */
    void stopWaiting() {
        isStopping = true;
    }

    long getEndPosition() {
        return current.computePosition(current.endOffset);
    }

    /** Returns null if the segment has been released. Any thread may call it. */
    @Nullable
    Segment findSegment(long position) {
        return liveSegments.get(Segment.extractGeneration(position));
    }

    void close() throws IOException {
        for (Segment segment : liveSegments.values()) {
            segment.file.close();
        }
        for (Segment segment : freeSegments) {
            segment.file.close();
        }
    }

    private long putRecord(ByteBuffer frame, WalRecord record) {
        switch (record) {
            case WalRecord.Entry entry -> {
                return WalFormat.putEntry(frame, getEndPosition(), entry);
            }
            case WalRecord.State state -> {
                WalFormat.putState(frame, state);
                states.put(state.groupId(), new WalRecord.State(state.groupId(), state.state(), false));
            }
            case WalRecord.Drop drop -> {
                frame.put(WalFormat.DROP).putInt(drop.groupId());
                states.remove(drop.groupId());
            }
            case WalRecord.Release release -> releasedGeneration = Segment.extractGeneration(release.position());
        }
        return 0;
    }

    private void writeFrame(ByteBuffer frame, Segment segment) throws IOException {
        WalFormat.sealFrame(frame, segment);
        // Writes are synchronous, so repeating a whole frame is safe.
        runWhenSpaceIsFree(() -> segment.file.write(segment.endOffset, frame.duplicate()));
        segment.endOffset += frame.limit();
    }

    /** Repeats {@code action} for as long as it fails because the disk is full. */
    private void runWhenSpaceIsFree(IoClass.Action<IOException> action) throws IOException {
        while (true) {
            try {
                action.run();
                return;
            } catch (IOException e) {
                if (isStopping || !SystemErrors.isOutOfSpace(e)) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
    }

    /** While senders wait for disk space, no rotation would delete these files. */
    private void deleteUnusedSegments() throws IOException {
        int releasedCount = liveSegments.headMap(releasedGeneration).size();
        if (releasedCount + freeSegments.size() <= LOW_DISK_FREE_SEGMENT_COUNT) {
            return;
        }
        if (releasedCount > 0) {
            current = startSegment(current.generation + 1);
        }
        while (freeSegments.size() > LOW_DISK_FREE_SEGMENT_COUNT) {
            disk.deleteRecursively(removeFreeSegment());
        }
    }

    /** A reused file keeps its earlier frames beyond its end, so those that were reused before the request are deleted too. */
    private void eraseSegments(long erasureNumber) throws IOException {
        if (startedErasure < erasureNumber) {
            startedErasure = erasureNumber;
            lastReusedGeneration = current.generation;
        }
        if (current.generation <= lastReusedGeneration || liveSegments.firstKey() < releasedGeneration) {
            current = startSegment(current.generation + 1);
        }
        if (!freeSegments.isEmpty()) {
            disk.deleteGradually(removeFreeSegment());
        } else if (liveSegments.firstKey() > lastReusedGeneration) {
            disk.syncDirectory(directory);
            finishedErasure = erasureNumber;
        }
    }

    /** Any thread may call it. */
    boolean awaitsRelease(long position) {
        return finishedErasure < requestedErasure && Segment.extractGeneration(position) <= lastReusedGeneration;
    }

    private Path removeFreeSegment() throws IOException {
        Segment surplus = freeSegments.removeLast();
        surplus.file.close();
        return surplus.path;
    }

    private Segment startSegment(long generation) throws IOException {
        Segment free = freeSegments.isEmpty() || finishedErasure < requestedErasure
                ? createFile(generation)
                : freeSegments.removeFirst();
        Segment segment = new Segment(free.path, free.file, generation, random.nextLong());
        writeHeader(segment);
        liveSegments.put(generation, segment);
        SortedMap<Long, Segment> released = liveSegments.headMap(releasedGeneration);
        freeSegments.addAll(released.values());
        released.clear();
        // The directory shrinks slowly after a peak, so that checkpoints that coincide do not make it shrink and grow.
        peakLiveCount = Math.max(liveSegments.size(), peakLiveCount - PEAK_DECAY_PER_ROTATION);
        if (freeSegments.size() > Math.max(MIN_FREE_SEGMENT_COUNT, 2 * peakLiveCount)) {
            disk.deleteGradually(removeFreeSegment());
        }
        return segment;
    }

    private void writeHeader(Segment segment) throws IOException {
        List<Segment> retained =
                List.copyOf(liveSegments.tailMap(releasedGeneration).values());
        int frameBytes =
                WalFormat.FRAME_HEADER_BYTES + 2 * Integer.BYTES + retained.size() * (Long.BYTES + Integer.BYTES);
        for (WalRecord.State state : states.values()) {
            frameBytes += WalFormat.computeRecordBytes(state);
        }
        ByteBuffer frame = buffer.prepare(frameBytes).position(WalFormat.FRAME_HEADER_BYTES);
        frame.putInt(WalFormat.VERSION).putInt(retained.size());
        retained.forEach(earlier -> frame.putLong(earlier.generation).putInt(earlier.endOffset));
        states.values().forEach(state -> WalFormat.putState(frame, state));
        writeFrame(frame, segment);
    }

    private Segment createFile(long generation) throws IOException {
        Path path = directory.resolve("%010d%s".formatted(generation, WalFormat.FILE_SUFFIX));
        runWhenSpaceIsFree(() -> {
            disk.openFile(path).close();
            disk.syncDirectory(directory);
        });
        return new Segment(path, disk.openSynchronousFile(path), 0, 0);
    }
}
