package io.livemirror.connector.postgres.session;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary file of the changes that arrive for a table while it is being copied. One thread at a time uses it. */
final class ChangeSpool implements AutoCloseable {
    /** The type of a change whose shape is not the one that the load reads. */
    static final byte OTHER_SHAPE = 0;

    private static final int BUFFER_BYTES = 64 << 10;

    /** A message's transaction, its type, and its part after the relation's OID. */
    record Change(int xid, byte type, ByteBuffer body) {}

    private final Path file;
    private final DataOutputStream output;
    private final DataInputStream input;
    private long writtenCount;
    private long flushedCount;
    private long readCount;

    ChangeSpool(Path directory) throws IOException {
        file = Files.createTempFile(directory, "load", ".spool");
        output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
        input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
    }

    long getWrittenCount() {
        return writtenCount;
    }

    boolean isEmpty() {
        return readCount == writtenCount;
    }

    void writeChange(int xid, byte type, ByteBuffer body) throws IOException {
        output.writeInt(xid);
        output.writeByte(type);
        output.writeInt(body.remaining());
        output.write(body.array(), body.arrayOffset() + body.position(), body.remaining());
        writtenCount++;
    }

    Change readChange() throws IOException {
        if (readCount == flushedCount) {
            output.flush();
            flushedCount = writtenCount;
        }
        readCount++;
        return new Change(input.readInt(), input.readByte(), ByteBuffer.wrap(input.readNBytes(input.readInt())));
    }

    @Override
    public void close() throws IOException {
        try (output;
                input) {
            Files.deleteIfExists(file);
        }
    }
}
