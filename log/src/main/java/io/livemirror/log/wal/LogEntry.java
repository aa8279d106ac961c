package io.livemirror.log.wal;

import java.nio.ByteBuffer;

/**
 * One entry of a group's log. Its arrays are never modified.
 *
 * @param membership whether {@code header} lists the group's voters instead of application data
 * @param header a small part that stays in memory
 * @param body a large part that is read back from the write-ahead log when it is not cached
 */
public record LogEntry(long term, boolean membership, byte[] header, byte[] body) {
    public static final byte[] NO_BYTES = new byte[0];

    /** The encoded size of an entry with an empty header and body. */
    public static final int FIXED_BYTES = Long.BYTES + 1 + 2 * Integer.BYTES;

    public int getEncodedBytes() {
        return FIXED_BYTES + header.length + body.length;
    }

    public LogEntry withBody(byte[] newBody) {
        return new LogEntry(term, membership, header, newBody);
    }

    /** Writes the entry. The body comes last, after its length. */
    public void encode(ByteBuffer target) {
        target.putLong(term);
        Fields.putBoolean(target, membership);
        Fields.putBytes(target, header);
        Fields.putBytes(target, body);
    }

    public static LogEntry decode(ByteBuffer source) {
        return new LogEntry(
                source.getLong(), Fields.getBoolean(source), Fields.getBytes(source), Fields.getBytes(source));
    }
}
