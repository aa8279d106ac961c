package io.livemirror.pgwire.protocol;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;

/** Splits a client's byte stream into messages. Memory grows with the bytes received, not with a declared length. */
public final class MessageReader {
    /** The limit for messages before authentication is complete, as in PostgreSQL. */
    public static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

    public static final int MAX_MESSAGE_BYTES = 16 << 20;

    private final DataInputStream input;

    public MessageReader(InputStream input) {
        this.input = new DataInputStream(input);
    }

    /** Reads a startup, SSL or cancel request, none of which has a type byte. */
    public FrontendMessage readStartupMessage() throws IOException {
        return new FrontendMessage('\0', readPayload(readPayloadLength(MAX_STARTUP_MESSAGE_BYTES)), null);
    }

    /** Reads a message. If {@code reserveMemory} refuses its length, the content is skipped and the message holds the error. */
    public FrontendMessage readMessage(int maxMessageBytes, IntConsumer reserveMemory) throws IOException {
        char type = (char) input.readUnsignedByte();
        int payloadLength = readPayloadLength(maxMessageBytes);
        try {
            reserveMemory.accept(payloadLength);
        } catch (LivemirrorException refusal) {
            input.skipNBytes(payloadLength);
            return new FrontendMessage(type, new byte[0], refusal);
        }
        return new FrontendMessage(type, readPayload(payloadLength), null);
    }

    private int readPayloadLength(int maxMessageBytes) throws IOException {
        int length = input.readInt();
        if (length < Integer.BYTES || length > maxMessageBytes) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "message length=%d is outside [4, %d]".formatted(length, maxMessageBytes));
        }
        return length - Integer.BYTES;
    }

    private byte[] readPayload(int payloadLength) throws IOException {
        byte[] payload = input.readNBytes(payloadLength);
        if (payload.length < payloadLength) {
            throw new EOFException("received %d of %d message bytes".formatted(payload.length, payloadLength));
        }
        return payload;
    }
}
