package io.livemirror.log.wal;

import io.livemirror.core.Checksums;
import io.livemirror.core.io.Disk;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;

/**
 * The layout of a segment file: block-aligned frames, of which the first is the segment's header. A synced block is
 * never rewritten within a generation, so a torn write damages only the frame that was being written.
 *
 * <pre>
 * frame  = checksum:4 length:4 generation:8 salt:8 payload padding   (the checksum covers length to payload)
 * header = formatVersion:4 count:4 (generation:8 endOffset:4)* state*   (the earlier live segments; all groups)
 * entry  = 1 groupId:4 index:8 term:8 membership:1 length:4 header length:4 body bodyChecksum:4
 * state  = 2 groupId:4 discardsEntries:1 length:4 bytes
 * drop   = 3 groupId:4
 * copy   = 4, then as an entry   (since version 2; unlike an entry, it does not remove the later entries)
 * </pre>
 */
final class WalFormat {
    private static final byte[] ZERO_PADDING = new byte[Disk.BLOCK_BYTES];

    static final int VERSION = 2;
    static final int FRAME_HEADER_BYTES = 24;
    static final int GENERATION_OFFSET = 8;
    static final int SALT_OFFSET = 16;
    static final String FILE_SUFFIX = ".wal";
    static final byte ENTRY = 1;
    static final byte STATE = 2;
    static final byte DROP = 3;
    static final byte COPY = 4;

    private static final int LENGTH_OFFSET = 4;
    private static final int RECORD_PREFIX_BYTES = 1 + Integer.BYTES;

    private WalFormat() {}

    static int computeRecordBytes(WalRecord record) {
        return switch (record) {
            case WalRecord.Entry entry ->
                RECORD_PREFIX_BYTES + Long.BYTES + entry.entry().getEncodedBytes() + Integer.BYTES;
            case WalRecord.State state -> RECORD_PREFIX_BYTES + 1 + Integer.BYTES + state.state().length;
            case WalRecord.Drop _ -> RECORD_PREFIX_BYTES;
            case WalRecord.Release _ -> 0;
        };
    }

    /** Writes an entry into the frame that starts at {@code framePosition}, and returns the position of its body. */
    static long putEntry(ByteBuffer frame, long framePosition, WalRecord.Entry record) {
        byte[] body = record.entry().body();
        frame.put(record.isCopy() ? COPY : ENTRY).putInt(record.groupId()).putLong(record.index());
        record.entry().encode(frame);
        long position = framePosition + frame.position() - body.length;
        frame.putInt(computeBodyChecksum(body, position));
        return position;
    }

    static void putState(ByteBuffer frame, WalRecord.State record) {
        frame.put(STATE).putInt(record.groupId());
        Fields.putBoolean(frame, record.discardsEntries());
        Fields.putBytes(frame, record.state());
    }

    /** Includes {@code position}, so that a body of another generation of the file does not match. */
    static int computeBodyChecksum(byte[] body, long position) {
        return Checksums.computeChecksum(body) ^ hashPosition(position);
    }

    static int hashPosition(long position) {
        return Long.hashCode(position * 0x9E3779B97F4A7C15L);
    }

    /** Completes the frame whose payload ends at the buffer's position, and prepares the buffer for writing. */
    static void sealFrame(ByteBuffer frame, Segment segment) {
        int length = frame.position();
        frame.putInt(LENGTH_OFFSET, length)
                .putLong(GENERATION_OFFSET, segment.generation)
                .putLong(SALT_OFFSET, segment.salt)
                .putInt(0, computeFrameChecksum(frame, 0, length));
        // The buffer is reused, so its padding would copy the rows of earlier frames to new files.
        frame.limit(alignToBlock(length))
                .put(ZERO_PADDING, 0, alignToBlock(length) - length)
                .position(0);
    }

    /** Returns the length that the frame at {@code offset} states, without checking it. */
    static int getFrameLength(ByteBuffer content, int offset) {
        return content.getInt(offset + LENGTH_OFFSET);
    }

    static boolean isValidFrame(ByteBuffer content, int offset, long generation, long salt) {
        int availableBytes = content.limit() - offset;
        if (availableBytes < FRAME_HEADER_BYTES) {
            return false;
        }
        int length = getFrameLength(content, offset);
        return content.getLong(offset + GENERATION_OFFSET) == generation
                && content.getLong(offset + SALT_OFFSET) == salt
                && length >= FRAME_HEADER_BYTES
                && length <= availableBytes
                && content.getInt(offset) == computeFrameChecksum(content, offset, length);
    }

    static int alignToBlock(int byteCount) {
        return BitUtil.align(byteCount, Disk.BLOCK_BYTES);
    }

    private static int computeFrameChecksum(ByteBuffer content, int offset, int length) {
        return Checksums.computeChecksum(content.slice(offset + LENGTH_OFFSET, length - LENGTH_OFFSET));
    }
}
