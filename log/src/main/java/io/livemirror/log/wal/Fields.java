package io.livemirror.log.wal;

import java.nio.ByteBuffer;
import java.util.Objects;

/** Encodes the field types that {@link ByteBuffer} lacks. */
public final class Fields {
    private Fields() {}

    public static void putBoolean(ByteBuffer target, boolean value) {
        target.put((byte) (value ? 1 : 0));
    }

    public static boolean getBoolean(ByteBuffer source) {
        return source.get() != 0;
    }

    /** Writes the length as an int, then the bytes. */
    public static void putBytes(ByteBuffer target, byte[] value) {
        target.putInt(value.length).put(value);
    }

    public static byte[] getBytes(ByteBuffer source) {
        int length = source.getInt();
        if (length == 0) {
            return LogEntry.NO_BYTES;
        }
        Objects.checkFromIndexSize(source.position(), length, source.limit());
        byte[] value = new byte[length];
        source.get(value);
        return value;
    }
}
