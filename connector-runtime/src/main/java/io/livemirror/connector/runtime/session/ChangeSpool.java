package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A temporary file of the changes that arrive for a table while it is being copied. One thread at a time uses it. */
final class ChangeSpool implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;

    /** {@code decoder} is null if the load cannot apply the change; see {@link ChangeDecoder} for {@code type} and {@code body}. */
    record Change(long transactionId, @Nullable ChangeDecoder decoder, byte type, ByteBuffer body) {}

    private final Path file;
    private final DataOutputStream output;
    private final DataInputStream input;
    private final List<ChangeDecoder> decoders = new ArrayList<>();
    private final Map<ChangeDecoder, Integer> decoderIndexes = new HashMap<>();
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

    void writeChange(Change change) throws IOException {
        if (change.decoder != null && decoderIndexes.putIfAbsent(change.decoder, decoders.size()) == null) {
            decoders.add(change.decoder);
        }
        ByteBuffer body = change.body;
        output.writeInt(decoderIndexes.getOrDefault(change.decoder, -1));
        output.writeLong(change.transactionId);
        output.writeByte(change.type);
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
        int decoderIndex = input.readInt();
        return new Change(
                input.readLong(),
                decoderIndex < 0 ? null : decoders.get(decoderIndex),
                input.readByte(),
                ByteBuffer.wrap(input.readNBytes(input.readInt())));
    }

    @Override
    public void close() throws IOException {
        try (output;
                input) {
            Files.deleteIfExists(file);
        }
    }
}
