package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that describe named snapshots. Those under {@code snapshots/ID/} are written with put-if-absent, so that any node can take
 * each step. A hold spares the keys that it lists from garbage collection. All methods block.
 */
public record SnapshotObjects(ObjectStore store) {
    private static final String PREFIX = "snapshots/";
    private static final String HOLD_PREFIX = "holds/";
    private static final Pattern KEY_PATTERN = Pattern.compile("(?:snapshots/|holds/\\d+/snapshot-)(\\d{1,19})[/-].+");

    /** The sources that queries read when the clock reached the snapshot's timestamp. */
    record Sources(Set<Integer> ids) {}

    /** The held checkpoint of one source. {@code checkpointName} is null if the source had no changes. */
    record Cut(@Nullable String checkpointName, long byteCount) {}

    /** Returns the objects of a ready snapshot, with its holds, by key. */
    public Map<String, byte[]> readObjects(long snapshotId) throws IOException {
        List<String> keys = new ArrayList<>(List.of(formatDefinitionsKey(snapshotId)));
        for (int sourceId : readDefinitions(snapshotId).sources().keySet()) {
            keys.add(formatCutKey(snapshotId, sourceId));
            String checkpointName = readCut(snapshotId, sourceId).checkpointName;
            if (checkpointName != null) {
                keys.add(formatHoldKey(snapshotId, sourceId, checkpointName));
            }
        }
        Map<String, byte[]> objects = new TreeMap<>();
        for (String key : keys) {
            objects.put(key, store.get(key));
        }
        return objects;
    }

    /** Returns the keys that the holds among {@code objects} list. */
    public static Stream<String> streamHeldKeys(Map<String, byte[]> objects) {
        return objects.entrySet().stream()
                .filter(object -> object.getKey().startsWith(HOLD_PREFIX))
                .flatMap(hold -> new String(hold.getValue(), StandardCharsets.UTF_8)
                        .lines()
                        .skip(1));
    }

    /** Like {@link #streamHeldKeys}, for one source. */
    public static List<String> listHeldKeys(Map<String, byte[]> objects, int sourceId) {
        Map<String, byte[]> holds = new TreeMap<>(objects);
        holds.keySet().removeIf(key -> !key.startsWith(HOLD_PREFIX + sourceId + "/"));
        return streamHeldKeys(holds).distinct().toList();
    }

    /** Returns the sources that have a hold among {@code keys}. */
    public static Set<Integer> listHeldSourceIds(Set<String> keys) {
        return keys.stream()
                .filter(key -> key.startsWith(HOLD_PREFIX))
                .map(key -> Integer.valueOf(key.split("/", -1)[1]))
                .collect(Collectors.toSet());
    }

    public static String formatDefinitionsKey(long snapshotId) {
        return PREFIX + snapshotId + "/definitions";
    }

    /** Returns the ids that the first caller has passed. */
    Set<Integer> proposeSources(long snapshotId, Set<Integer> sourceIds) throws IOException {
        String key = PREFIX + snapshotId + "/sources";
        store.putIfAbsent(key, MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Sources(sourceIds))));
        return ObjectEnvelope.decodeJson(store.get(key), Sources.class, key).ids;
    }

    void proposeDefinitions(long snapshotId, Catalog catalog) throws IOException {
        store.putIfAbsent(formatDefinitionsKey(snapshotId), MemorySegment.ofArray(CatalogStore.encodeCatalog(catalog)));
    }

    Catalog readDefinitions(long snapshotId) throws IOException {
        return CatalogStore.decodeCatalog(
                store.get(formatDefinitionsKey(snapshotId)), formatDefinitionsKey(snapshotId));
    }

    void writeHold(long snapshotId, int sourceId, String checkpointName, List<String> keys) throws IOException {
        store.put(
                formatHoldKey(snapshotId, sourceId, checkpointName),
                MemorySegment.ofArray(
                        ("format_version=1\n" + String.join("\n", keys)).getBytes(StandardCharsets.UTF_8)));
    }

    void proposeCut(long snapshotId, int sourceId, Cut cut) throws IOException {
        store.putIfAbsent(formatCutKey(snapshotId, sourceId), MemorySegment.ofArray(ObjectEnvelope.encodeJson(cut)));
    }

    Cut readCut(long snapshotId, int sourceId) throws IOException {
        String key = formatCutKey(snapshotId, sourceId);
        return ObjectEnvelope.decodeJson(store.get(key), Cut.class, key);
    }

    Set<Integer> findSourcesWithoutCut(long snapshotId, Set<Integer> sourceIds) throws IOException {
        Set<String> keys = Set.copyOf(store.list(PREFIX + snapshotId + "/"));
        return sourceIds.stream()
                .filter(sourceId -> !keys.contains(formatCutKey(snapshotId, sourceId)))
                .collect(Collectors.toSet());
    }

    /** Returns the snapshot id of each stored key. */
    Map<String, Long> listKeys() throws IOException {
        Map<String, Long> snapshotIds = new TreeMap<>();
        for (String prefix : List.of(HOLD_PREFIX, PREFIX)) {
            store.list(prefix).stream()
                    .map(KEY_PATTERN::matcher)
                    .filter(Matcher::matches)
                    .forEach(matcher -> snapshotIds.put(matcher.group(), Long.parseUnsignedLong(matcher.group(1))));
        }
        return snapshotIds;
    }

    private static String formatCutKey(long snapshotId, int sourceId) {
        return PREFIX + snapshotId + "/source-" + sourceId;
    }

    private static String formatHoldKey(long snapshotId, int sourceId, String checkpointName) {
        return HOLD_PREFIX + sourceId + "/snapshot-" + snapshotId + "-" + checkpointName;
    }
}
