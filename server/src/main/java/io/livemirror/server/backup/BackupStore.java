package io.livemirror.server.backup;

import io.livemirror.cluster.backup.BackupService;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.server.backup.BackupCompleteness.IncompleteTable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The backups in a directory or an S3 prefix. {@code backups/NAME} is a manifest, which is written after its objects.
 * Backups share the objects under {@code objects/} that they have found to be equal.
 *
 * <p>Commands need no lock. A deletion stores its keys as {@code deletions/NAME} and then reads the manifests. A backup stores
 * its manifest and then reads the deletions. So at least one of them sees the other, and gives way.
 */
public record BackupStore(ObjectStore store) {
    private static final String MANIFEST_PREFIX = "backups/";
    private static final String DELETION_PREFIX = "deletions/";
    private static final String UNREFERENCED_PREFIX = "unreferenced/";
    /** A deletion that began this long ago was interrupted. */
    private static final Duration DELETION_TIMEOUT = Duration.ofDays(7);

    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
    private static final Pattern NAME_PATTERN = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z");

    private record Deletion(Set<String> storedKeys) {}

    /** Returns the names of the complete backups, in the order in which they began. */
    public List<String> listNames() throws IOException {
        return store.list(MANIFEST_PREFIX).stream()
                .map(key -> key.substring(MANIFEST_PREFIX.length()))
                .filter(NAME_PATTERN.asMatchPredicate())
                .toList();
    }

    /**
     * Deletes all but the newest {@code keptCount} backups of {@code incarnationId}, with the objects that only they use. It
     * also deletes each damaged manifest that is older than the kept ones. If a table is incomplete in all kept backups, the
     * newest backup with a complete copy remains too. Returns a message for each such backup.
     */
    List<String> deleteOldBackups(String incarnationId, int keptCount)
            throws IOException, InterruptedException, ExecutionException {
        return deleteOldBackups(incarnationId, keptCount, Instant.now());
    }

    List<String> deleteOldBackups(String incarnationId, int keptCount, Instant now)
            throws IOException, InterruptedException, ExecutionException {
        List<String> messages = new ArrayList<>();
        // The incomplete tables of the newest backup, until another has a complete copy.
        List<IncompleteTable> missingTables = null;
        List<String> oldNames = new ArrayList<>();
        List<String> keptNames = new ArrayList<>();
        // This also completes the deletions that were interrupted.
        Set<String> unusedKeys = listPendingDeletions();
        int newerCount = 0;
        for (String name : listNames().reversed()) {
            StoredBackup backup = findManifest(name);
            if (backup == null) {
                (newerCount < keptCount ? keptNames : oldNames).addFirst(name);
                continue;
            }
            if (!backup.manifest().incarnationId().equals(incarnationId)) {
                keptNames.add(name);
                continue;
            }
            BackupCompleteness completeness =
                    missingTables == null || !missingTables.isEmpty() ? findCompleteness(name, backup) : null;
            List<IncompleteTable> foundTables = List.of();
            if (completeness != null && missingTables == null) {
                missingTables = new ArrayList<>(completeness.incompleteTables());
            } else if (completeness != null && missingTables != null) {
                foundTables = missingTables.stream()
                        .filter(completeness::hasCompleteCopy)
                        .toList();
                missingTables.removeIf(completeness::hasCompleteCopy);
            }
            if (newerCount++ < keptCount) {
                keptNames.add(name);
            } else if (foundTables.isEmpty()) {
                oldNames.addFirst(name);
                unusedKeys.addAll(backup.listStoredKeys());
            } else {
                keptNames.add(name);
                messages.add("Kept backup %s too, which has the newest complete copy of: %s."
                        .formatted(
                                name,
                                foundTables.stream()
                                        .map(table -> table.schema().formatName())
                                        .collect(Collectors.joining(", "))));
            }
        }
        Set<String> keptKeys = listStoredKeys(keptNames);
        unusedKeys.addAll(collectAbandonedKeys(incarnationId, keptKeys, unusedKeys, now));
        unusedKeys.removeAll(keptKeys);
        String deletionKey = DELETION_PREFIX + NAME_FORMAT.format(now) + "-" + UUID.randomUUID();
        store.put(deletionKey, MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Deletion(unusedKeys))));
        for (String name : oldNames) {
            deleteManifest(name);
        }
        unusedKeys.removeAll(listStoredKeys(listNames()));
        for (String key : unusedKeys) {
            store.delete(key);
        }
        String oldestKey = DELETION_PREFIX + NAME_FORMAT.format(now.minus(DELETION_TIMEOUT));
        for (String key : store.list(DELETION_PREFIX)) {
            if (key.equals(deletionKey) || key.compareTo(oldestKey) < 0) {
                store.delete(key);
            }
        }
        return messages;
    }

    BackupCompleteness readCompleteness(StoredBackup backup)
            throws IOException, InterruptedException, ExecutionException {
        return BackupCompleteness.readCompleteness(
                backup.manifest(), (key, offset) -> readChunk(backup.getStoredKey(key), offset));
    }

    /** Returns null if a checkpoint of {@code backup} is damaged, or another command has deleted it. */
    private @Nullable BackupCompleteness findCompleteness(String name, StoredBackup backup)
            throws IOException, InterruptedException, ExecutionException {
        try {
            return readCompleteness(backup);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof NoSuchFileException || e.getCause() instanceof UnreadableFileException) {
                LoggerFactory.getLogger(BackupStore.class).debug("Cannot read the checkpoints of backup {}", name, e);
                return null;
            }
            throw e;
        }
    }

    /**
     * Returns the objects of interrupted backups. A running backup's objects have no manifest either, so an object counts only
     * if it also had none in a listing that is older than {@link #DELETION_TIMEOUT}.
     */
    private Set<String> collectAbandonedKeys(
            String incarnationId, Set<String> keptKeys, Set<String> unusedKeys, Instant now) throws IOException {
        String prefix = UNREFERENCED_PREFIX + incarnationId + "/";
        Set<String> abandonedKeys = new HashSet<>();
        for (String key : store.list(prefix).reversed()) {
            if (key.compareTo(prefix + NAME_FORMAT.format(now.minus(DELETION_TIMEOUT))) >= 0) {
                return Set.of();
            }
            abandonedKeys.addAll(readKeys(key));
            store.delete(key);
        }
        Set<String> candidateKeys = new HashSet<>(store.list(StoredBackup.formatPrefix(incarnationId)));
        candidateKeys.removeIf(
                key -> keptKeys.contains(key) || unusedKeys.contains(key) || abandonedKeys.contains(key));
        if (!candidateKeys.isEmpty()) {
            store.put(
                    prefix + NAME_FORMAT.format(now),
                    MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Deletion(candidateKeys))));
        }
        return abandonedKeys;
    }

    /** Returns the time that names a backup which begins at {@code now}. It follows all others also if a clock was ahead. */
    Instant chooseStartTime(Instant now) throws IOException {
        List<String> names = listNames();
        Instant earliest =
                names.isEmpty() ? now : parseStartTime(names.getLast()).plusMillis(1);
        return earliest.isAfter(now) ? earliest : now;
    }

    static Instant parseStartTime(String name) {
        return NAME_FORMAT.parse(name, Instant::from);
    }

    StoredBackup readManifest(String name) throws IOException {
        return StoredBackup.decodeBackup(store.get(MANIFEST_PREFIX + name), MANIFEST_PREFIX + name);
    }

    /** Returns null if the manifest is damaged, or another command has deleted it. */
    @Nullable
    StoredBackup findManifest(String name) throws IOException {
        try {
            return readManifest(name);
        } catch (NoSuchFileException _) {
            return null;
        } catch (UnreadableFileException e) {
            LoggerFactory.getLogger(BackupStore.class)
                    .warn("Backup {} cannot be restored, and its objects are unknown: {}", name, e.getMessage());
            return null;
        }
    }

    /** Completes a backup, and returns its name. Returns null and stores nothing if a deletion takes one of its objects. */
    @Nullable
    String writeManifest(Instant startTime, StoredBackup backup) throws IOException {
        if (!hasAllObjects(backup)) {
            return null;
        }
        MemorySegment content = MemorySegment.ofArray(backup.encodeBackup());
        Instant time = startTime;
        while (!store.putIfAbsent(MANIFEST_PREFIX + NAME_FORMAT.format(time), content)) {
            time = time.plusMillis(1);
        }
        String name = NAME_FORMAT.format(time);
        if (hasAllObjects(backup)) {
            return name;
        }
        deleteManifest(name);
        return null;
    }

    /** Returns the stored keys that a running or interrupted deletion may remove at any time. */
    Set<String> listPendingDeletions() throws IOException {
        Set<String> keys = new HashSet<>();
        for (String key : store.list(DELETION_PREFIX)) {
            keys.addAll(readKeys(key));
        }
        return keys;
    }

    private Set<String> readKeys(String key) throws IOException {
        try {
            return ObjectEnvelope.decodeJson(store.get(key), Deletion.class, key)
                    .storedKeys();
        } catch (NoSuchFileException _) {
            // The deletion has ended since the listing.
            return Set.of();
        }
    }

    byte[] readChunk(String storedKey, long offset) throws IOException {
        return store.getRange(storedKey, offset, BackupService.CHUNK_BYTES);
    }

    private boolean hasAllObjects(StoredBackup backup) throws IOException {
        List<String> keys = backup.listStoredKeys();
        return Collections.disjoint(listPendingDeletions(), keys)
                && Set.copyOf(store.list(StoredBackup.formatPrefix(backup.manifest())))
                        .containsAll(keys);
    }

    private void deleteManifest(String name) throws IOException {
        store.delete(MANIFEST_PREFIX + name);
    }

    private Set<String> listStoredKeys(List<String> names) throws IOException {
        Set<String> keys = new HashSet<>();
        for (String name : names) {
            try {
                keys.addAll(readManifest(name).listStoredKeys());
            } catch (NoSuchFileException _) {
                // Another command has deleted the backup since the listing.
            }
        }
        return keys;
    }
}
