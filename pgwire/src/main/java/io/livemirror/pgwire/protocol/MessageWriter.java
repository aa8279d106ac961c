package io.livemirror.pgwire.protocol;

import io.livemirror.session.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Frames messages to a client. They are sent on {@link #flush}, or when 64 KiB have accumulated; a slow client then
 * blocks the caller, which is the backpressure on its query.
 */
public final class MessageWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 64 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 16 << 10;

    private final OutputStream output;
    private final OutputBuffer buffer = new OutputBuffer();
    private final ReentrantLock outputLock = new ReentrantLock();
    private int completeLength;

    public MessageWriter(OutputStream output) {
        this.output = output;
    }

    /** Returns the buffer for the message's fields. A message that an error left unfinished is discarded. */
    public OutputBuffer startMessage(char type) {
        buffer.truncate(completeLength);
        buffer.putByte(type);
        buffer.putInt(0);
        return buffer;
    }

    public void finishMessage() {
        int lengthIndex = completeLength + 1;
        buffer.setInt(lengthIndex, buffer.getLength() - lengthIndex);
        completeLength = buffer.getLength();
        if (completeLength >= FLUSH_THRESHOLD_BYTES) {
            sendMessages();
        }
    }

    public void writeEmptyMessage(char type) {
        startMessage(type);
        finishMessage();
    }

    public void flush() {
        sendMessages();
        buffer.clear(MAX_IDLE_BUFFER_BYTES);
    }

    /** Repeats a constant ParameterStatus, which is valid at any time, unless a write is in progress. Any thread may call it. */
    public void sendProbe() throws IOException {
        if (outputLock.tryLock()) {
            try {
                byte[] fields = "server_encoding\0UTF8\0".getBytes(StandardCharsets.US_ASCII);
                output.write(ByteBuffer.allocate(1 + Integer.BYTES + fields.length)
                        .put((byte) 'S')
                        .putInt(Integer.BYTES + fields.length)
                        .put(fields)
                        .array());
            } finally {
                outputLock.unlock();
            }
        }
    }

    private void sendMessages() {
        buffer.truncate(completeLength);
        completeLength = 0;
        outputLock.lock();
        try {
            buffer.transferTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            outputLock.unlock();
        }
    }
}
