package io.livemirror.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.catalog.Catalog;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects {@code holds/SOURCE_ID/NODE_ID-BACKUP_ID[.snapshots]}. Garbage collection spares the keys that they list. */
record CheckpointHolds(ObjectStore objectStore, int nodeId) {
    private static final String KEY_PREFIX = "holds/";
    private static final Pattern KEY_PATTERN = Pattern.compile(KEY_PREFIX + "\\d+/(\\d+)-(.+)");

    void writeHold(UUID backupId, int sourceId, List<String> keys) throws IOException {
        writeObject(backupId.toString(), sourceId, keys);
    }

    /** Holds a source's objects in the backup's named snapshots, whose own holds end with DROP SNAPSHOT. */
    void writeSnapshotHold(UUID backupId, int sourceId, List<String> keys) throws IOException {
        writeObject(backupId + ".snapshots", sourceId, keys);
    }

    private void writeObject(String name, int sourceId, List<String> keys) throws IOException {
        String content = "format_version=1\n" + String.join("\n", keys);
        objectStore.put(
                KEY_PREFIX + "%d/%d-%s".formatted(sourceId, nodeId, name),
                MemorySegment.ofArray(content.getBytes(UTF_8)));
    }

    /** Deletes the holds of this node's ended backups, and those of nodes that have left {@code catalog}. */
    void deleteUnusedHolds(Catalog catalog, Set<UUID> runningBackupIds) throws IOException {
        for (String key : objectStore.list(KEY_PREFIX)) {
            Matcher matcher = KEY_PATTERN.matcher(key);
            if (matcher.matches()) {
                int ownerId = Integer.parseInt(matcher.group(1));
                boolean isUsed = ownerId == nodeId
                        ? runningBackupIds.stream().map(UUID::toString).anyMatch(matcher.group(2)::startsWith)
                        : catalog.nodes().containsKey(ownerId);
                if (!isUsed) {
                    objectStore.delete(key);
                }
            }
        }
    }
}
