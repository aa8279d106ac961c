package io.livemirror.core.file;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.Checksums;
import io.livemirror.core.LargeJson;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The trailer of announcements and of all objects but data files and the catalog: CRC-32C of the payload, version, magic. */
public final class ObjectEnvelope {
    /** The version of every object that release 0.3.0 can read. */
    public static final int BASE_VERSION = 2;
    /** The version of a listing or an index run with keys that are compared by value, which exist only at feature level 2. */
    public static final int VALUE_KEYS_VERSION = 3;
    /** The version of a manifest with deferred tables and of a change object. */
    public static final int DEFERRAL_VERSION = 3;
    /** The version of a manifest that names its committed predecessors. */
    public static final int PREDECESSORS_VERSION = 4;

    /** The version of an index run with checksums of its pages. */
    public static final int PAGED_RUN_VERSION = 4;

    public static final int TRAILER_BYTES = 3 * Integer.BYTES;

    private static final int MAGIC = 0x4F534D4C;
    private static final int VERSION = PREDECESSORS_VERSION;
    private static final int OLDEST_VERSION = 1;

    private static final ObjectMapper MAPPER = LargeJson.createBuilder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    private ObjectEnvelope() {}

    public static byte[] createTrailer(int payloadChecksum, int version) {
        return ByteBuffer.allocate(TRAILER_BYTES)
                .order(Layouts.ORDER)
                .putInt(payloadChecksum)
                .putInt(version)
                .putInt(MAGIC)
                .array();
    }

    /** Verifies {@code content} and returns its payload. {@code description} names it in errors. */
    public static byte[] readPayload(byte[] content, String description) {
        verifyPayload(new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(content)), description));
        return Arrays.copyOf(content, content.length - TRAILER_BYTES);
    }

    public static void verifyPayload(CheckedFile file) {
        file.verifyRange(0, file.file().getByteSize() - TRAILER_BYTES, readChecksum(file), "its content");
    }

    /** Verifies the payload, and opens it for reads through {@code pool}. */
    public static PagedRange openPayload(CheckedFile file, BufferPool pool) {
        return new PagedRange(
                file, pool, 0, file.file().getByteSize() - TRAILER_BYTES, false, readChecksum(file), "its content");
    }

    /** Returns the unverified last {@code byteCount} bytes of the payload, or null unless the object has {@code version}. */
    public static @Nullable ByteBuffer findFooter(CheckedFile file, int version, int byteCount) {
        ByteBuffer tail = file.readTrailer(byteCount + TRAILER_BYTES, MAGIC);
        return tail.getInt(byteCount + Integer.BYTES) == version ? tail.limit(byteCount) : null;
    }

    private static int readChecksum(CheckedFile file) {
        ByteBuffer trailer = file.readTrailer(TRAILER_BYTES, MAGIC);
        int checksum = trailer.getInt();
        int version = trailer.getInt();
        if (version < OLDEST_VERSION || version > VERSION) {
            throw file.createVersionError(version, VERSION);
        }
        return checksum;
    }

    /** Returns a record as JSON in an envelope. */
    public static byte[] encodeJson(Record value) {
        return encodeJson(value, BASE_VERSION);
    }

    public static byte[] encodeJson(Record value, int version) {
        try {
            byte[] json = MAPPER.writeValueAsBytes(value);

            return ByteBuffer.allocate(json.length + TRAILER_BYTES)
                    .put(json)
                    .put(createTrailer(Checksums.computeChecksum(json), version))
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T extends Record> T decodeJson(byte[] content, Class<T> type, String description) {
        byte[] payload = readPayload(content, description);
        try {
            return MAPPER.readValue(payload, type);
        } catch (IOException e) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED, description, description + " is not valid: " + e.getMessage());
        }
    }
}
