package io.livemirror.connector.postgres.schema;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores a source's {@link MappingState} as immutable JSON objects. An object counts only once a saved log entry has its
 * id, so the state always matches the rows. An id is a counter followed by the CRC-32C of the content.
 */
public final class MappingStore {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    private final ObjectStore objectStore;
    private final String keyPrefix;

    public MappingStore(ObjectStore objectStore, int sourceId) {
        this.objectStore = objectStore;
        this.keyPrefix = "postgres/" + sourceId + "/";
    }

    /** Writes the state that follows {@code previousId}, and returns its id. */
    public long writeState(MappingState state, long previousId) throws IOException {
        byte[] content = MAPPER.writeValueAsBytes(state);
        long stateId = ((previousId >>> 32) + 1) << 32 | computeChecksum(content);
        objectStore.putIfAbsent(formatKey(stateId), MemorySegment.ofArray(content));
        return stateId;
    }

    public MappingState readState(long stateId) throws IOException {
        byte[] content = objectStore.get(formatKey(stateId));
        if (computeChecksum(content) != (stateId & 0xFFFF_FFFFL)) {
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED, "the checksum of object " + formatKey(stateId) + " is wrong");
        }
        int formatVersion = MAPPER.readTree(content).path("formatVersion").asInt();
        if (formatVersion < 1 || formatVersion > MappingState.FORMAT_VERSION) {
            throw LivemirrorException.createUnsupported(
                    "format version " + formatVersion + " of object " + formatKey(stateId));
        }
        return MAPPER.readValue(content, MappingState.class);
    }

    /** Returns the newest state, which may not be saved yet, or null if the source has never connected. */
    public @Nullable MappingState findNewestState() throws IOException {
        List<String> keys = objectStore.list(keyPrefix);
        return keys.isEmpty() ? null : readState(Long.parseLong(keys.getLast().substring(keyPrefix.length()), 16));
    }

    /** Deletes the states whose counter is below that of {@code savedId}. */
    public void deleteStatesBefore(long savedId) throws IOException {
        String firstKeptKey = formatKey(savedId >>> 32 << 32);
        for (String key : objectStore.list(keyPrefix)) {
            if (key.compareTo(firstKeptKey) < 0) {
                objectStore.delete(key);
            }
        }
    }

    private String formatKey(long stateId) {
        return keyPrefix + "%016x".formatted(stateId);
    }

    private static long computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }
}
