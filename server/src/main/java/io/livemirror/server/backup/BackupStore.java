package io.livemirror.server.backup;

import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The backups in a directory or an S3 prefix. {@code backups/NAME} is a manifest, which is written after its objects.
 * Backups share the objects under {@code objects/INCARNATION_ID/}, because an incarnation never reuses a key.
 */
public record BackupStore(ObjectStore store) {
    private static final String MANIFEST_PREFIX = "backups/";
    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
    private static final Pattern NAME_PATTERN = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z");

    /** Returns the names of the complete backups, oldest first. */
    public List<String> listNames() throws IOException {
        return store.list(MANIFEST_PREFIX).stream()
                .map(key -> key.substring(MANIFEST_PREFIX.length()))
                .filter(NAME_PATTERN.asMatchPredicate())
                .toList();
    }

    /** Deletes all but the newest {@code keptCount} backups, with the objects that only they use. */
    public void deleteOldBackups(int keptCount) throws IOException {
        List<String> names = listNames();
        int oldCount = Math.max(0, names.size() - keptCount);
        Set<String> unusedKeys = listObjectKeys(names.subList(0, oldCount));
        unusedKeys.removeAll(listObjectKeys(names.subList(oldCount, names.size())));
        for (String name : names.subList(0, oldCount)) {
            store.delete(MANIFEST_PREFIX + name);
        }
        for (String key : unusedKeys) {
            store.delete(key);
        }
    }

    BackupManifest readManifest(String name) throws IOException {
        return ObjectEnvelope.decodeJson(
                store.get(MANIFEST_PREFIX + name), BackupManifest.class, MANIFEST_PREFIX + name);
    }

    /** Completes a backup, and returns its name. */
    String writeManifest(BackupManifest manifest) throws IOException {
        String name = NAME_FORMAT.format(Instant.now());
        store.put(MANIFEST_PREFIX + name, MemorySegment.ofArray(ObjectEnvelope.encodeJson(manifest)));
        return name;
    }

    /** Returns the keys, as they are in the cluster, of the objects of {@code manifest} that this store lacks. */
    List<String> listMissingKeys(BackupManifest manifest) throws IOException {
        String prefix = formatObjectPrefix(manifest);
        Set<String> storedKeys = Set.copyOf(store.list(prefix));
        return manifest.listKeys().stream()
                .filter(key -> !storedKeys.contains(prefix + key))
                .toList();
    }

    static String formatObjectPrefix(BackupManifest manifest) {
        return "objects/" + manifest.incarnationId() + "/";
    }

    private Set<String> listObjectKeys(List<String> names) throws IOException {
        Set<String> keys = new HashSet<>();
        for (String name : names) {
            BackupManifest manifest = readManifest(name);
            manifest.listKeys().forEach(key -> keys.add(formatObjectPrefix(manifest) + key));
        }
        return keys;
    }
}
