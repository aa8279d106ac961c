package io.livemirror.storage.object;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The dropped sources that still have objects, each marked by an object {@code dropped/SOURCE_ID}, so that their deletion
 * continues after a restart. All methods block.
 */
public record DroppedSources(ObjectStore objectStore) {
    private static final String PREFIX = "dropped/";

    public List<Integer> listSourceIds() throws IOException {
        return objectStore.list(PREFIX).stream()
                .map(key -> key.substring(PREFIX.length()))
                .filter(text -> text.matches("[0-9]{1,9}"))
                .map(Integer::valueOf)
                .toList();
    }

    public void addSource(int sourceId) throws IOException {
        objectStore.putIfAbsent(
                PREFIX + sourceId, MemorySegment.ofArray("format_version=1\n".getBytes(StandardCharsets.UTF_8)));
    }

    public void removeSource(int sourceId) throws IOException {
        objectStore.delete(PREFIX + sourceId);
    }
}
