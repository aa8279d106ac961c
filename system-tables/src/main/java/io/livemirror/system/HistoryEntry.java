package io.livemirror.system;

import io.livemirror.execution.scheduler.QueryUsage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One finished statement or refused login.
 *
 * @param roleId that of the session's role, or {@link #NO_ROLE_ID}
 * @param snapshotMicros is {@link #NO_SNAPSHOT} unless the statement read a mirrored table
 * @param hasScannedHiddenRows whether {@code usage} counts rows that a policy or a view can hide from the role
 */
public record HistoryEntry(
        Kind kind,
        int processId,
        int roleId,
        String roleName,
        String applicationName,
        String clientAddress,
        String text,
        long startMicros,
        long durationNanos,
        long snapshotMicros,
        QueryUsage usage,
        boolean hasScannedHiddenRows,
        String sqlState) {
    public static final String SUCCESS_STATE = "00000";
    public static final int NO_ROLE_ID = -1;
    public static final long NO_SNAPSHOT = Long.MIN_VALUE;
    private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_FIXED_BYTES = 128;

    /** The names are stored. */
    public enum Kind {
        STATEMENT,
        DEFINITION,
        LOGIN
    }

    /** An entry with its position in the history of its node. */
    record Stored(long sequence, HistoryEntry entry) {}

    boolean hasSucceeded() {
        return sqlState.equals(SUCCESS_STATE);
    }

    int getMaxEncodedBytes() {
        return MAX_FIXED_BYTES
                + 3 * (roleName.length() + applicationName.length() + clientAddress.length() + text.length());
    }

    /** Appends the content's length, its CRC-32C and the content. */
    void encodeFrame(long sequence, ByteBuffer target) {
        int frameOffset = target.position();
        int contentOffset = frameOffset + FRAME_HEADER_BYTES;
        target.position(contentOffset).putLong(sequence);
        putText(target, kind.name());
        target.putInt(processId).putInt(roleId);
        putText(target, roleName);
        putText(target, applicationName);
        putText(target, clientAddress);
        putText(target, text);
        target.putLong(startMicros).putLong(durationNanos).putLong(snapshotMicros);
        target.putLong(usage.queuedNanos()).putLong(usage.cpuNanos()).putLong(usage.scannedRowCount());
        target.put((byte) (hasScannedHiddenRows ? 1 : 0));
        putText(target, sqlState);
        int length = target.position() - contentOffset;
        target.putInt(frameOffset, length)
                .putInt(frameOffset + Integer.BYTES, computeChecksum(target.slice(contentOffset, length)));
    }

    /** Leaves the position of {@code source} at its end, or at the first incomplete or corrupt frame. */
    static List<Stored> decodeFrames(ByteBuffer source) {
        List<Stored> entries = new ArrayList<>();
        while (source.remaining() > FRAME_HEADER_BYTES) {
            int length = source.getInt(source.position());
            if (length <= 0 || length > source.remaining() - FRAME_HEADER_BYTES) {
                break;
            }
            ByteBuffer content = source.slice(source.position() + FRAME_HEADER_BYTES, length);
            if (computeChecksum(content.duplicate()) != source.getInt(source.position() + Integer.BYTES)) {
                break;
            }
            entries.add(new Stored(
                    content.getLong(),
                    new HistoryEntry(
                            Kind.valueOf(getText(content)),
                            content.getInt(),
                            content.getInt(),
                            getText(content),
                            getText(content),
                            getText(content),
                            getText(content),
                            content.getLong(),
                            content.getLong(),
                            content.getLong(),
                            new QueryUsage(content.getLong(), content.getLong(), content.getLong()),
                            content.get() != 0,
                            getText(content))));
            source.position(source.position() + FRAME_HEADER_BYTES + length);
        }
        return entries;
    }

    private static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }

    private static void putText(ByteBuffer target, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        target.putInt(bytes.length).put(bytes);
    }

    private static String getText(ByteBuffer source) {
        byte[] bytes = new byte[source.getInt()];
        source.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
