package io.livemirror.cluster.backup;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects {@code holds/SOURCE_ID/NODE_ID-BACKUP_ID[.snapshots]}, the {@linkplain Holds holds} of a node's backups. */
record CheckpointHolds(ObjectStore objectStore, int nodeId) {
    private static final Pattern KEY_PATTERN = Pattern.compile(Holds.KEY_PREFIX + "\\d+/(\\d+)-(.+)");

    void writeHold(UUID backupId, int sourceId, List<String> keys) throws IOException {
        writeObject(backupId.toString(), sourceId, keys);
    }

    /** Holds objects of the backup's named snapshots, which can be dropped meanwhile. */
    void writeSnapshotHold(UUID backupId, int sourceId, List<String> keys) throws IOException {
        writeObject(backupId + ".snapshots", sourceId, keys);
    }

    private void writeObject(String name, int sourceId, List<String> keys) throws IOException {
        new Holds(objectStore).writeHold(Holds.formatPrefix(sourceId) + nodeId + "-" + name, keys);
    }

    /** Deletes the holds of this node's ended backups, and those of nodes that have left {@code catalog}. */
    void deleteUnusedHolds(Catalog catalog, Set<UUID> runningBackupIds) throws IOException {
        for (String key : objectStore.list(Holds.KEY_PREFIX)) {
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
