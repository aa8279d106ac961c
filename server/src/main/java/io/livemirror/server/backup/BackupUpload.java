package io.livemirror.server.backup;

import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.server.backup.StoredBackup.StoredObject;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Puts the objects of one cut and then its manifest in a {@link BackupStore}. A stored object is reused only if its checksums
 * are right and it ends as the cluster's does, because a cluster that was rolled back uses its names again.
 */
final class BackupUpload {
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final BackupStore backups;
    private final BackupManifest manifest;
    private final ObjectCopier.ChunkReader cluster;
    private final Map<String, Long> copiedByteCounts = new ConcurrentHashMap<>();

    BackupUpload(BackupStore backups, BackupManifest manifest, ObjectCopier.ChunkReader cluster) {
        this.backups = backups;
        this.manifest = manifest;
        this.cluster = cluster;
    }

    /** Returns a summary for the operator. */
    String uploadBackup(Instant startTime) throws IOException, InterruptedException, ExecutionException {
        Map<String, StoredObject> objects = Map.of();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            objects = storeObjects(objects);
            String name =
                    backups.writeManifest(startTime, new StoredBackup(StoredBackup.FORMAT_VERSION, manifest, objects));
            if (name != null) {
                return "Backup %s has %s. Copied %d of its %d objects (%,d bytes)."
                        .formatted(
                                name,
                                manifest.describeCut(),
                                copiedByteCounts.size(),
                                objects.size(),
                                copiedByteCounts.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum());
            }
        }
        throw new IOException("another program keeps deleting objects from --to; run the command again");
    }

    /** Keeps each of {@code verifiedObjects} that no deletion has taken. */
    private Map<String, StoredObject> storeObjects(Map<String, StoredObject> verifiedObjects)
            throws IOException, InterruptedException, ExecutionException {
        Set<String> deletedKeys = backups.listPendingDeletions();
        String prefix = StoredBackup.formatPrefix(manifest);
        Map<String, List<String>> storedKeysByKey = backups.store().list(prefix).stream()
                .filter(storedKey -> !deletedKeys.contains(storedKey))
                .collect(Collectors.groupingBy(
                        storedKey -> storedKey.substring(storedKey.indexOf('/', prefix.length()) + 1)));
        String unusedPrefix = prefix + "-" + UUID.randomUUID();
        return ObjectCopier.runInParallel(manifest.listKeys(), key -> {
            List<String> storedKeys = storedKeysByKey.getOrDefault(key, List.of());
            StoredObject verified = verifiedObjects.get(key);
            if (verified != null && storedKeys.contains(verified.storedKey())) {
                return verified;
            }
            List<String> damagedKeys = new ArrayList<>();
            for (String storedKey : storedKeys) {
                try {
                    StoredObject equal = findEqualObject(key, storedKey);
                    if (equal != null) {
                        return equal;
                    }
                } catch (UnreadableFileException e) {
                    LoggerFactory.getLogger(BackupUpload.class).warn("Copying an object again: {}", e.getMessage());
                    damagedKeys.add(storedKey);
                }
            }
            String usualKey = prefix + "/" + key;
            boolean isTaken = storedKeys.contains(usualKey) || deletedKeys.contains(usualKey);
            return copyObject(key, damagedKeys, isTaken ? unusedPrefix + "/" + key : usualKey);
        });
    }

    /** Returns null if {@code storedKey} is another object than the cluster's {@code key}, and throws if it is damaged. */
    private @Nullable StoredObject findEqualObject(String key, String storedKey)
            throws IOException, InterruptedException {
        try {
            long byteCount = ObjectCopier.readObject(backups::readChunk, storedKey, MemorySegment::byteSize);
            long offset = StoredObject.computeTailOffset(byteCount);
            String fingerprint = StoredObject.computeFingerprint(offset, backups.readChunk(storedKey, offset));
            return fingerprint.equals(StoredObject.computeFingerprint(offset, cluster.readChunk(key, offset)))
                    ? new StoredObject(storedKey, fingerprint)
                    : null;
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Replaces the one of {@code damagedKeys} that was this object, which repairs earlier backups, or else uses {@code freeKey}. */
    private StoredObject copyObject(String key, List<String> damagedKeys, String freeKey)
            throws IOException, InterruptedException {
        return ObjectCopier.readObject(cluster, key, content -> {
            long offset = StoredObject.computeTailOffset(content.byteSize());
            String fingerprint = StoredObject.computeFingerprint(content);
            String storedKey = freeKey;
            for (String damagedKey : damagedKeys) {
                if (fingerprint.equals(
                        StoredObject.computeFingerprint(offset, backups.readChunk(damagedKey, offset)))) {
                    storedKey = damagedKey;
                }
            }
            ObjectCopier.writeObject(backups.store(), storedKey, content);
            copiedByteCounts.put(key, content.byteSize());
            return new StoredObject(storedKey, fingerprint);
        });
    }
}
