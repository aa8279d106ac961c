package io.livemirror.storage.object;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.memory.NativeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The trailer of index runs, deletion objects, manifests and announcements: CRC-32C of the payload, version, magic. */
public final class Envelope {
    private static final int MAGIC = 0x4F534D4C;
    private static final int VERSION = 1;
    private static final int TRAILER_BYTES = 3 * Integer.BYTES;
    private static final int CHECKSUM_CHUNK_BYTES = 1 << 20;
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    private Envelope() {}

    static byte[] createTrailer(CRC32C payloadChecksum) {
        return ByteBuffer.allocate(TRAILER_BYTES)
                .order(Layouts.ORDER)
                .putInt((int) payloadChecksum.getValue())
                .putInt(VERSION)
                .putInt(MAGIC)
                .array();
    }

    static void updateChecksum(CRC32C checksum, MemorySegment content) {
        updateChecksum(checksum, content, _ -> {});
    }

    private static void updateChecksum(CRC32C checksum, MemorySegment content, Consumer<MemorySegment> chunkLoader) {
        for (long offset = 0; offset < content.byteSize(); offset += CHECKSUM_CHUNK_BYTES) {
            MemorySegment chunk = content.asSlice(offset, Math.min(CHECKSUM_CHUNK_BYTES, content.byteSize() - offset));
            chunkLoader.accept(chunk);
            checksum.update(chunk.asByteBuffer());
        }
    }

    /** Verifies {@code content} and returns its payload. {@code description} names it in errors. */
    public static MemorySegment readPayload(MemorySegment content, String description) {
        long payloadSize = content.byteSize() - TRAILER_BYTES;
        if (payloadSize < 0 || content.get(Layouts.INT, payloadSize + 2 * Integer.BYTES) != MAGIC) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED,
                    description,
                    "%s is corrupt: its %d bytes do not end with a trailer".formatted(description, content.byteSize()));
        }
        int version = content.get(Layouts.INT, payloadSize + Integer.BYTES);
        if (version != VERSION) {
            throw new UnreadableFileException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    description,
                    "%s has format version %d, but this release reads version %d"
                            .formatted(description, version, VERSION));
        }
        MemorySegment payload = content.asSlice(0, payloadSize);
        CRC32C checksum = new CRC32C();
        // A file can be larger than the page cache, so each chunk is loaded just before it is read.
        updateChecksum(checksum, payload, payload.isNative() ? NativeMemory::loadSegment : _ -> {});
        int expected = content.get(Layouts.INT, payloadSize);
        if ((int) checksum.getValue() != expected) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED,
                    description,
                    "%s is corrupt: checksum=%08x, expected %08x"
                            .formatted(description, checksum.getValue(), expected));
        }
        return payload;
    }

    /** Returns a record as JSON in an envelope. */
    public static byte[] encodeJson(Record value) {
        try {
            byte[] json = MAPPER.writeValueAsBytes(value);
            CRC32C checksum = new CRC32C();
            checksum.update(json);
            return ByteBuffer.allocate(json.length + TRAILER_BYTES)
                    .put(json)
                    .put(createTrailer(checksum))
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T extends Record> T decodeJson(byte[] content, Class<T> type, String description) {
        int payloadSize =
                (int) readPayload(MemorySegment.ofArray(content), description).byteSize();
        try {
            return MAPPER.readValue(content, 0, payloadSize, type);
        } catch (IOException e) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED, description, description + " is not valid: " + e.getMessage());
        }
    }
}
