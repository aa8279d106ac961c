package io.livemirror.cluster.source.entry;

import java.nio.ByteBuffer;

/** The logged fragments of an incomplete transaction, which all have {@code commitTimestamp}. */
public record Fragments(int count, long commitTimestamp, long changeCount) {
    public static final Fragments NONE = new Fragments(0, 0, 0);
    static final int MAX_ENCODED_BYTES = Integer.BYTES + 2 * Long.BYTES;

    void encode(ByteBuffer target) {
        target.putInt(count);
        if (count > 0) {
            target.putLong(commitTimestamp).putLong(changeCount);
        }
    }

    static Fragments decode(ByteBuffer source) {
        int count = source.getInt();
        return count == 0 ? NONE : new Fragments(count, source.getLong(), source.getLong());
    }
}
