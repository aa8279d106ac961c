package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the segment files at start-up. An invalid last frame is a torn write. Any other invalid frame is corruption:
 * recovery then keeps the records before it, which is a state that the node really had earlier.
 */
final class WalRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalRecovery.class);

    final SortedMap<Integer, RecoveredGroup> groups = new TreeMap<>();
    final List<Segment> liveSegments = new ArrayList<>();
    final List<Segment> openedSegments = new ArrayList<>();
    long newestGeneration;

    @Nullable
    String corruption;

    private final BlockBuffer buffer = new BlockBuffer();
    private final HeaderPool headerPool = new HeaderPool();

    WalRecovery(Disk disk, Path directory) throws IOException {
        NavigableMap<Long, Segment> segments = new TreeMap<>();
        for (Path path : disk.listFiles(directory)) {
            if (path.toString().endsWith(WalFormat.FILE_SUFFIX)) {
                Segment segment = openSegment(disk, path);
                openedSegments.add(segment);
                if (segment.generation > 0) {
                    segments.put(segment.generation, segment);
                }
            }
        }
        if (!segments.isEmpty()) {
            readSegments(segments, directory);
        }
        for (Segment segment : openedSegments) {
            // A file whose first write was torn has only frames of its previous use, which is older than the newest
            // segment.
            long generation = segment.generation == 0 ? findFrameGeneration(segment.file) : 0;
            if (generation > newestGeneration) {
                newestGeneration = generation;
                corruption = "file=%s has an invalid frame at offset=0".formatted(segment.path);
            }
        }
        if (corruption != null) {
            LOGGER.error("The write-ahead log is corrupt: {}", corruption);
        }
    }

    private void readSegments(NavigableMap<Long, Segment> segments, Path directory) throws IOException {
        Segment newest = segments.lastEntry().getValue();
        newestGeneration = newest.generation;
        SortedMap<Long, Integer> endOffsets = readHeader(readFirstFrame(newest.file), newest.path);
        endOffsets.put(newest.generation, -1);
        for (Map.Entry<Long, Integer> expected : endOffsets.entrySet()) {
            Segment segment = segments.get(expected.getKey());
            if (segment == null) {
                corruption =
                        "directory=%s has no valid segment of generation=%d".formatted(directory, expected.getKey());
            } else {
                readSegment(segment, expected.getValue());
            }
            if (corruption != null) {
                break;
            }
        }
    }

    /** Returns a segment of generation 0 if the file has no valid header. */
    private Segment openSegment(Disk disk, Path path) throws IOException {
        DiskFile file = disk.openSynchronousFile(path);
        // A process that was killed may have left readable records that are not durable.
        file.sync();
        ByteBuffer frame = readFirstFrame(file);
        return frame.hasRemaining() && hasValidChecksum(frame, 0)
                ? new Segment(
                        path, file, frame.getLong(WalFormat.GENERATION_OFFSET), frame.getLong(WalFormat.SALT_OFFSET))
                : new Segment(path, file, 0, 0);
    }

    /** Returns the generation of the first frame after the header that has a valid checksum, or 0. */
    private long findFrameGeneration(DiskFile file) throws IOException {
        int fileBytes = countBlockBytes(file);
        ByteBuffer content = fileBytes == 0 ? ByteBuffer.allocate(0) : buffer.read(file, 0, fileBytes);
        for (int offset = Disk.BLOCK_BYTES; offset < fileBytes; offset += Disk.BLOCK_BYTES) {
            if (hasValidChecksum(content, offset)) {
                return content.getLong(offset + WalFormat.GENERATION_OFFSET);
            }
        }
        return 0;
    }

    private static boolean hasValidChecksum(ByteBuffer content, int offset) {
        return WalFormat.isValidFrame(
                content,
                offset,
                content.getLong(offset + WalFormat.GENERATION_OFFSET),
                content.getLong(offset + WalFormat.SALT_OFFSET));
    }

    private ByteBuffer readFirstFrame(DiskFile file) throws IOException {
        int fileBytes = countBlockBytes(file);
        if (fileBytes == 0) {
            return ByteBuffer.allocate(0);
        }
        int length = WalFormat.getFrameLength(buffer.read(file, 0, Disk.BLOCK_BYTES), 0);
        return buffer.read(file, 0, Math.clamp(length, Disk.BLOCK_BYTES, fileBytes));
    }

    /** Returns the end offset of each earlier live generation, and moves {@code frame} to the header's records. */
    private static SortedMap<Long, Integer> readHeader(ByteBuffer frame, Path path) throws IOException {
        int version = frame.position(WalFormat.FRAME_HEADER_BYTES).getInt();
        if (version < 1 || version > WalFormat.VERSION) {
            throw new IOException("file=%s has formatVersion=%d, and this release reads formatVersion=1 to %d"
                    .formatted(path, version, WalFormat.VERSION));
        }
        SortedMap<Long, Integer> endOffsets = new TreeMap<>();
        for (int remaining = frame.getInt(); remaining > 0; remaining--) {
            endOffsets.put(frame.getLong(), frame.getInt());
        }
        return endOffsets;
    }

    /** Applies the frames up to {@code expectedEndOffset}, or all valid frames if it is -1. */
    private void readSegment(Segment segment, int expectedEndOffset) throws IOException {
        int fileBytes = countBlockBytes(segment.file);
        ByteBuffer content = buffer.read(
                segment.file, 0, expectedEndOffset < 0 ? fileBytes : Math.min(fileBytes, expectedEndOffset));
        int offset = 0;
        while (WalFormat.isValidFrame(content, offset, segment.generation, segment.salt)) {
            ByteBuffer frame = content.slice(offset, WalFormat.getFrameLength(content, offset));
            if (offset == 0) {
                readHeader(frame, segment.path);
            } else {
                frame.position(WalFormat.FRAME_HEADER_BYTES);
            }
            applyRecords(frame, segment.computePosition(offset));
            offset += WalFormat.alignToBlock(frame.limit());
        }
        segment.endOffset = offset;
        liveSegments.add(segment);
        if (offset < expectedEndOffset || hasValidFrameAfter(content, offset, segment)) {
            corruption = "file=%s has an invalid frame at offset=%d".formatted(segment.path, offset);
        }
    }

    private static boolean hasValidFrameAfter(ByteBuffer content, int startOffset, Segment segment) {
        for (int offset = startOffset; offset < content.limit(); offset += Disk.BLOCK_BYTES) {
            if (WalFormat.isValidFrame(content, offset, segment.generation, segment.salt)) {
                return true;
            }
        }
        return false;
    }

    private void applyRecords(ByteBuffer frame, long framePosition) throws IOException {
        while (frame.hasRemaining()) {
            byte type = frame.get();
            int groupId = frame.getInt();
            switch (type) {
                case WalFormat.ENTRY, WalFormat.COPY ->
                    applyEntry(frame, framePosition, findOrCreateGroup(groupId), type == WalFormat.COPY);
                case WalFormat.STATE -> {
                    boolean discardsEntries = Fields.getBoolean(frame);
                    findOrCreateGroup(groupId).applyState(Fields.getBytes(frame), discardsEntries);
                }
                case WalFormat.DROP -> groups.remove(groupId);
                default -> throw new IOException("unknown recordType=%d for groupId=%d".formatted(type, groupId));
            }
        }
    }

    private void applyEntry(ByteBuffer frame, long framePosition, RecoveredGroup group, boolean isCopy) {
        long index = frame.getLong();
        LogEntry entry = new LogEntry(
                frame.getLong(),
                Fields.getBoolean(frame),
                headerPool.acquireHeader(Fields.getBytes(frame)),
                LogEntry.NO_BYTES);
        int bodyBytes = frame.getInt();
        long position = framePosition + frame.position();
        int bodyChecksum = frame.position(frame.position() + bodyBytes).getInt() ^ WalFormat.hashPosition(position);
        group.applyEntry(index, new RecoveredGroup.StoredEntry(entry, bodyBytes, position, bodyChecksum), isCopy);
    }

    private RecoveredGroup findOrCreateGroup(int groupId) {
        return groups.computeIfAbsent(groupId, _ -> new RecoveredGroup());
    }

    private static int countBlockBytes(DiskFile file) throws IOException {
        return Math.toIntExact(file.getSizeBytes() / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES);
    }
}
