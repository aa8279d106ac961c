package io.livemirror.pgwire.protocol;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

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
        return new FrontendMessage('\0', readPayload(MAX_STARTUP_MESSAGE_BYTES));
    }

    public FrontendMessage readMessage(int maxMessageBytes) throws IOException {
        char type = (char) input.readUnsignedByte();
        return new FrontendMessage(type, readPayload(maxMessageBytes));
    }

    private byte[] readPayload(int maxMessageBytes) throws IOException {
        int length = input.readInt();
        if (length < Integer.BYTES || length > maxMessageBytes) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "message length=%d is outside [4, %d]".formatted(length, maxMessageBytes));
        }
        int payloadLength = length - Integer.BYTES;
        byte[] payload = input.readNBytes(payloadLength);
        if (payload.length < payloadLength) {
            throw new EOFException("received %d of %d message bytes".formatted(payload.length, payloadLength));
        }
        return payload;
    }
}
