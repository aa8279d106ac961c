package io.livemirror.system;

import io.livemirror.core.vector.Batch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A directory of numbered segments, from which the oldest is deleted. A segment is a version byte and frames of {@link HistoryEntry}. */
final class HistoryLog {
    private static final byte FORMAT_VERSION = 1;
    private static final int MAX_SEGMENT_BYTES = 512 << 10;
    /** Further entries are discarded while the disk is stalled. */
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    private final Path directory;
    private final int maxSegmentCount;
    private final Queue<HistoryEntry> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedBytes = new AtomicInteger();
    private final NavigableSet<Long> segmentIds = new ConcurrentSkipListSet<>();
    // These describe the last segment. Its initial size makes the first entry start a new one.
    private int segmentBytes = MAX_SEGMENT_BYTES;
    private int segmentEntryCount;

    HistoryLog(Path directory, int maxSegmentCount) {
        this.directory = directory;
        this.maxSegmentCount = maxSegmentCount;
    }

    /** Continues after the last complete frame, and returns the highest stored sequence. */
    long recoverSegments() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("\\d{1,18}"))
                    .forEach(name -> segmentIds.add(Long.valueOf(name)));
        }
        if (segmentIds.isEmpty()) {
            return 0;
        }
        ByteBuffer content = ByteBuffer.wrap(readSegment(segmentIds.getLast()));
        List<HistoryEntry.Stored> entries = decodeSegment(content);
        if (entries.isEmpty()) {
            return segmentIds.getLast();
        }
        segmentBytes = content.hasRemaining() ? MAX_SEGMENT_BYTES : content.position();
        segmentEntryCount = entries.size();
        return entries.getLast().sequence();
    }

    /** Returns whether the queue should be written now. Thread-safe, and never blocks. */
    boolean enqueueEntry(HistoryEntry entry) {
        if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
            return false;
        }
        queue.add(entry);
        return queuedBytes.addAndGet(entry.getMaxEncodedBytes()) >= MAX_SEGMENT_BYTES;
    }

    /** One thread at a time calls this. A segment's id is its first sequence. */
    void writeQueue(LongSupplier sequences) throws IOException {
        for (int remainingBytes = queuedBytes.get(); remainingBytes > 0 && !queue.isEmpty(); ) {
            boolean isNewSegment = segmentBytes >= MAX_SEGMENT_BYTES || segmentEntryCount == Batch.TARGET_ROW_COUNT;
            int offset = isNewSegment ? 0 : segmentBytes;
            segmentEntryCount = isNewSegment ? 0 : segmentEntryCount;
            List<HistoryEntry.Stored> entries = new ArrayList<>();
            int maxBytes = 0;
            for (;
                    !queue.isEmpty()
                            && offset + maxBytes < MAX_SEGMENT_BYTES
                            && segmentEntryCount < Batch.TARGET_ROW_COUNT;
                    segmentEntryCount++) {
                entries.add(new HistoryEntry.Stored(sequences.getAsLong(), queue.remove()));
                maxBytes += entries.getLast().entry().getMaxEncodedBytes();
            }
            queuedBytes.addAndGet(-maxBytes);
            remainingBytes -= maxBytes;
            ByteBuffer content = ByteBuffer.allocate(1 + maxBytes).put(FORMAT_VERSION);
            entries.forEach(stored -> stored.entry().encodeFrame(stored.sequence(), content));
            writeFrames(
                    isNewSegment ? entries.getFirst().sequence() : segmentIds.getLast(),
                    offset,
                    content.flip().position(isNewSegment ? 0 : 1));
        }
    }

    List<Long> listSegmentIds() {
        return List.copyOf(segmentIds);
    }

    /** Returns no bytes if the segment has been deleted. Thread-safe. */
    byte[] readSegment(long segmentId) throws IOException {
        try {
            return Files.readAllBytes(getPath(segmentId));
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }

    static List<HistoryEntry.Stored> decodeSegment(ByteBuffer content) {
        return content.hasRemaining() && content.get() == FORMAT_VERSION
                ? HistoryEntry.decodeFrames(content)
                : List.of();
    }

    /** It does not sync, which would delay the write-ahead log. A failure deletes no earlier entry. */
    private void writeFrames(long segmentId, int offset, ByteBuffer content) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(getPath(segmentId).toFile(), "rw")) {
            file.seek(offset);
            file.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
        } catch (IOException e) {
            if (offset == 0) {
                segmentBytes = MAX_SEGMENT_BYTES;
                Files.deleteIfExists(getPath(segmentId));
            }
            throw e;
        }
        segmentBytes = offset + content.remaining();
        segmentIds.add(segmentId);
        while (segmentIds.size() > maxSegmentCount) {
            Files.deleteIfExists(getPath(segmentIds.removeFirst()));
        }
    }

    private Path getPath(long segmentId) {
        return directory.resolve(Long.toString(segmentId));
    }
}
