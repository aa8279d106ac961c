package io.livemirror.pgwire.protocol;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Utf8;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from a client, with a read position. Every read is checked against the length of the message. */
public final class FrontendMessage {
    private final char type;
    private final ByteBuffer payload;
    private final @Nullable LivemirrorException refusal;

    FrontendMessage(char type, byte[] payload, @Nullable LivemirrorException refusal) {
        this.refusal = refusal;
        this.type = type;
        this.payload = ByteBuffer.wrap(payload);
    }

    public char getType() {
        return type;
    }

    /** Throws the reason for which the content was skipped, if it was. */
    public void requireContent() {
        if (refusal != null) {
            throw refusal;
        }
    }

    public char readCharacter() {
        requireBytes(Byte.BYTES);
        return (char) Byte.toUnsignedInt(payload.get());
    }

    public int readUnsignedShort() {
        requireBytes(Short.BYTES);
        return Short.toUnsignedInt(payload.getShort());
    }

    public int readInt() {
        requireBytes(Integer.BYTES);
        return payload.getInt();
    }

    /** Reads a UTF-8 string that ends with a zero byte. */
    public String readString() {
        int start = payload.position();
        for (int end = start; end < payload.limit(); end++) {
            if (payload.get(end) == 0) {
                payload.position(end + 1);
                return Utf8.decodeText(payload.array(), start, end - start);
            }
        }
        throw createViolation("unterminated string");
    }

    /** Reads a length and that many bytes. The length -1 means null. */
    public byte @Nullable [] readValue() {
        int length = readInt();
        return length == -1 ? null : readBytes(length);
    }

    public byte[] readRemainingBytes() {
        return readBytes(payload.remaining());
    }

    public void requireEnd() {
        if (payload.hasRemaining()) {
            throw createViolation(payload.remaining() + " bytes follow the last field");
        }
    }

    private byte[] readBytes(int length) {
        requireBytes(length);
        byte[] bytes = new byte[length];
        payload.get(bytes);
        return bytes;
    }

    private void requireBytes(int length) {
        if (length < 0 || length > payload.remaining()) {
            throw createViolation("field length=%d, but %d bytes remain".formatted(length, payload.remaining()));
        }
    }

    private static LivemirrorException createViolation(String cause) {
        return new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "invalid message format: " + cause);
    }
}
