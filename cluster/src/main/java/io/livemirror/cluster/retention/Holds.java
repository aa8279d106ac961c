package io.livemirror.cluster.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The objects {@code holds/SOURCE_ID/NAME}, each of which lists keys that must not be deleted. All methods block. */
public record Holds(ObjectStore objectStore) {
    public static final String KEY_PREFIX = "holds/";

    /** No source has this id. Its holds list objects under {@code snapshots/}. */
    public static final int NO_SOURCE_ID = 0;

    /** Starts format version 1, which has a key on each further line and no checksum. */
    private static final String TEXT_HEADER = "format_version=1";

    private record Content(List<String> keys) {}

    public static String formatPrefix(int sourceId) {
        return KEY_PREFIX + sourceId + "/";
    }

    /** Groups the keys of sources' and snapshots' objects by the source id under which a hold lists them, and keeps their order. */
    public static Map<Integer, List<String>> groupBySourceId(Collection<String> keys) {
        return keys.stream().collect(Collectors.groupingBy(Holds::getSourceId));
    }

    public static byte[] encodeHold(List<String> keys) {
        return ObjectEnvelope.encodeJson(new Content(keys));
    }

    /** Throws {@link UnreadableFileException} if {@code content}, that of the object {@code holdKey}, is damaged. */
    public static List<String> decodeHold(byte[] content, String holdKey) {
        List<String> lines = new String(content, UTF_8).lines().toList();
        if (lines.isEmpty() || !lines.getFirst().equals(TEXT_HEADER)) {
            return ObjectEnvelope.decodeJson(content, Content.class, holdKey).keys;
        }
        int sourceId = parseSourceId(holdKey);
        List<String> keys = lines.subList(1, lines.size());
        if (sourceId != NO_SOURCE_ID && keys.stream().anyMatch(key -> ObjectName.parseKey(sourceId, key) == null)) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED, holdKey, holdKey + " has a line that is not a key of its source");
        }
        return keys;
    }

    public void writeHold(String holdKey, List<String> keys) throws IOException {
        objectStore.put(holdKey, MemorySegment.ofArray(encodeHold(keys)));
    }

    public List<String> listHoldKeys(int sourceId) throws IOException {
        return objectStore.list(formatPrefix(sourceId));
    }

    /** Returns the keys that the objects {@code holdKeys} list. */
    public List<String> readHolds(List<String> holdKeys) throws IOException {
        List<String> keys = new ArrayList<>();
        for (String holdKey : holdKeys) {
            try {
                keys.addAll(decodeHold(objectStore.get(holdKey), holdKey));
            } catch (NoSuchFileException _) {
                // It has ended since the listing.
            }
        }
        return keys;
    }

    /** Returns the source of an object, or {@link #NO_SOURCE_ID}. */
    public static int getSourceId(String key) {
        return key.startsWith("sources/") ? parseSourceId(key) : NO_SOURCE_ID;
    }

    private static int parseSourceId(String key) {
        return Integer.parseInt(key.split("/", -1)[1]);
    }
}
