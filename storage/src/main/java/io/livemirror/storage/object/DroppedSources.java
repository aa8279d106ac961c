package io.livemirror.storage.object;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * The dropped sources that still have objects, each marked by an object {@code dropped/SOURCE_ID}, so that their deletion
 * continues after a restart, also on a node of release 0.5.0. All methods block.
 */
public record DroppedSources(ObjectStore objectStore) {
    private static final String PREFIX = "dropped/";

    /** Returns the sources that have a marker or an object, of which the caller selects the dropped ones. A crash can follow a drop before its marker exists. */
    public List<Integer> listSourceIds() throws IOException {
        return Stream.concat(
                        objectStore.list(PREFIX).stream().map(key -> key.substring(PREFIX.length())),
                        objectStore.listDirectories("sources/").stream())
                .distinct()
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
