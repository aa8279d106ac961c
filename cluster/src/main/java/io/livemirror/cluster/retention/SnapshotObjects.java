package io.livemirror.cluster.retention;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The objects that describe named snapshots. Those under {@code snapshots/ID/} are written with put-if-absent, so that any node can take
 * each step. A {@linkplain Holds hold} keeps a checkpoint until its cut exists. All methods block.
 */
public record SnapshotObjects(ObjectStore store) {
    public static final String PREFIX = "snapshots/";
    private static final Pattern KEY_PATTERN = Pattern.compile("(?:snapshots/|holds/\\d+/snapshot-)(\\d{1,19})[/-].+");

    /** The sources that queries read when the clock reached the snapshot's timestamp. */
    record Sources(Set<Integer> ids) {}

    /** The held checkpoint of one source. {@code checkpointName} is null if the source had no changes. */
    public record Cut(@Nullable String checkpointName, long byteCount) {}

    /** Returns the sources of a snapshot that has its definitions. */
    public Set<Integer> readSourceIds(long snapshotId) throws IOException {
        String key = formatSourcesKey(snapshotId);
        try {
            return ObjectEnvelope.decodeJson(store.get(key), Sources.class, key).ids;
        } catch (NoSuchFileException | UnreadableFileException _) {
            // No backup has that object, and the definitions are only slower to read.
            return readDefinitions(snapshotId).sources().keySet();
        }
    }

    /** Returns null if the source had no changes. */
    public @Nullable String readCheckpointName(long snapshotId, int sourceId) throws IOException {
        return readCut(snapshotId, sourceId).checkpointName;
    }

    public static String formatDefinitionsKey(long snapshotId) {
        return PREFIX + snapshotId + "/definitions";
    }

    /** Returns the ids that the first caller has passed. */
    public Set<Integer> proposeSources(long snapshotId, Set<Integer> sourceIds) throws IOException {
        String key = formatSourcesKey(snapshotId);
        store.putIfAbsent(key, MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Sources(sourceIds))));
        return ObjectEnvelope.decodeJson(store.get(key), Sources.class, key).ids;
    }

    public void proposeDefinitions(long snapshotId, Catalog catalog) throws IOException {
        store.putIfAbsent(formatDefinitionsKey(snapshotId), MemorySegment.ofArray(CatalogStore.encodeCatalog(catalog)));
    }

    public Catalog readDefinitions(long snapshotId) throws IOException {
        return CatalogStore.decodeCatalog(
                store.get(formatDefinitionsKey(snapshotId)), formatDefinitionsKey(snapshotId));
    }

    public void writeHold(long snapshotId, int sourceId, String checkpointName, List<String> keys) throws IOException {
        new Holds(store).writeHold(formatHoldKey(snapshotId, sourceId, checkpointName), keys);
    }

    public void proposeCut(long snapshotId, int sourceId, Cut cut) throws IOException {
        store.putIfAbsent(formatCutKey(snapshotId, sourceId), MemorySegment.ofArray(ObjectEnvelope.encodeJson(cut)));
    }

    public Cut readCut(long snapshotId, int sourceId) throws IOException {
        String key = formatCutKey(snapshotId, sourceId);
        return ObjectEnvelope.decodeJson(store.get(key), Cut.class, key);
    }

    public Set<Integer> findSourcesWithoutCut(long snapshotId, Set<Integer> sourceIds) throws IOException {
        Set<String> keys = Set.copyOf(store.list(PREFIX + snapshotId + "/"));
        return sourceIds.stream()
                .filter(sourceId -> !keys.contains(formatCutKey(snapshotId, sourceId)))
                .collect(Collectors.toSet());
    }

    /** Returns the snapshot id of each stored key. */
    public Map<String, Long> listKeys() throws IOException {
        Map<String, Long> snapshotIds = new TreeMap<>();
        for (String prefix : List.of(Holds.KEY_PREFIX, PREFIX)) {
            store.list(prefix).stream()
                    .map(KEY_PATTERN::matcher)
                    .filter(Matcher::matches)
                    .forEach(matcher -> snapshotIds.put(matcher.group(), Long.parseUnsignedLong(matcher.group(1))));
        }
        return snapshotIds;
    }

    private static String formatSourcesKey(long snapshotId) {
        return PREFIX + snapshotId + "/sources";
    }

    public static String formatCutKey(long snapshotId, int sourceId) {
        return PREFIX + snapshotId + "/source-" + sourceId;
    }

    public static String formatHoldKey(long snapshotId, int sourceId, String checkpointName) {
        return Holds.formatPrefix(sourceId) + "snapshot-" + snapshotId + "-" + checkpointName;
    }
}
