package io.livemirror.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.ClusterIdentity;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableFile;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.recovery.StoredSnapshots;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.snapshot.SnapshotDefinitions;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.storage.object.DroppedSources;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the object store of an independent cluster from a backup. The catalog is written last. */
public record BackupRestorer(BackupStore backups, ObjectStore target) {
    private static final String MARKER_PREFIX = "restored/from-";

    /** A backup reads its catalog at most this long after its start and its newest checkpoint. By default it waits 2 minutes. */
    private static final long MAX_CATALOG_DELAY_MICROS = TimeUnit.HOURS.toMicros(1);

    /** The key prefixes of all that a restore writes before the catalog. */
    private static final List<String> RESTORED_PREFIXES = Stream.concat(
                    Stream.of(
                            "sources/",
                            "dropped/",
                            "restored/",
                            SnapshotObjects.PREFIX,
                            Holds.KEY_PREFIX,
                            TableFile.KEY_PREFIX),
                    BackupManifest.CONNECTOR_PREFIXES.stream())
            .toList();

    /** Restores the backup {@code requestedName}, or the newest if that is null. Returns a summary for the operator. */
    public String restoreBackup(@Nullable String requestedName)
            throws IOException, InterruptedException, ExecutionException {
        String name = new BackupChooser(backups).chooseBackup(requestedName);
        StoredBackup backup = backups.readManifest(name);
        BackupManifest manifest = backup.manifest();
        Catalog catalog =
                createIndependentCatalog(CatalogStore.decodeCatalog(manifest.catalog(), name), manifest, name);
        Set<String> presentKeys = claimTarget(name);
        List<String> keys = manifest.listKeys();
        List<String> missingKeys =
                keys.stream().filter(key -> !presentKeys.contains(key)).toList();
        long byteCount = ObjectCopier.runInParallel(missingKeys, key -> copyObject(backup, key)).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        Map<String, byte[]> smallObjects = new TreeMap<>(manifest.smallObjects());
        catalog.snapshots()
                .forEach(snapshot -> smallObjects.remove(SnapshotDefinitions.formatBackupMarkerKey(snapshot)));
        for (Map.Entry<String, byte[]> object : smallObjects.entrySet()) {
            target.put(object.getKey(), MemorySegment.ofArray(object.getValue()));
        }
        for (int sourceId : Holds.groupBySourceId(keys).keySet()) {
            if (sourceId != Holds.NO_SOURCE_ID && !catalog.sources().containsKey(sourceId)) {
                new DroppedSources(target).addSource(sourceId);
            }
        }
        StringBuilder summary = new StringBuilder(
                "Restored backup %s, with %s (%,d bytes).".formatted(name, manifest.describeCut(), byteCount));
        for (BackupManifest.SourceCut cut : manifest.sources()) {
            StoredSnapshots.writeRestoredCut(target, cut.sourceId(), cut.snapshot());
            summary.append('\n')
                    .append(describeNextStep(
                            Objects.requireNonNull(catalog.sources().get(cut.sourceId())), cut));
        }
        backups.readCompleteness(backup)
                .incompleteTables()
                .forEach(table -> summary.append('\n')
                        .append(table.formatWarning())
                        .append(" Resume the source, or restore another backup with --backup."));
        CatalogStore catalogs = new CatalogStore(target);
        if (catalogs.findNewestVersion() > 0 || !catalogs.create(catalog)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE,
                    "a node or another restore has created a catalog in --to meanwhile; stop it, empty --to and run the command again");
        }
        catalogs.writeTombstone(catalog.version() - 1);
        return summary.toString();
    }

    private long copyObject(StoredBackup backup, String key) throws IOException, InterruptedException {
        return ObjectCopier.readObject(backups::readChunk, backup.getStoredKey(key), content -> {
            backup.checkObject(key, content);
            ObjectCopier.writeObject(target, key, content);
            return content.byteSize();
        });
    }

    /** Accepts an empty target or an interrupted restore, and returns the keys that it has of backup {@code name}. */
    private Set<String> claimTarget(String name) throws IOException {
        String markerKey = MARKER_PREFIX + name;
        List<String> keys = target.list("");
        List<String> markerKeys =
                keys.stream().filter(key -> key.startsWith(MARKER_PREFIX)).toList();
        // The owner shows that a cluster has run here, even if its catalog is lost.
        if (!keys.isEmpty()
                && (markerKeys.isEmpty()
                        || keys.stream().anyMatch(key -> key.startsWith(CatalogStore.OWNER_PREFIX))
                        || new CatalogStore(target).findNewestVersion() > 0)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE, "--to is not empty, and a restore overwrites nothing");
        }
        if (markerKeys.equals(List.of(markerKey))) {
            return Set.copyOf(keys);
        }
        // Another backup's objects can have the same names. Its marker goes last, in case this is interrupted too.
        for (String key : keys) {
            if (!markerKeys.contains(key) && RESTORED_PREFIXES.stream().anyMatch(key::startsWith)) {
                target.delete(key);
            }
        }
        target.put(markerKey, MemorySegment.ofArray(name.getBytes(UTF_8)));
        for (String key : markerKeys) {
            if (!key.equals(markerKey)) {
                target.delete(key);
            }
        }
        return Set.of();
    }

    /** Its versions continue the original's, which the checkpoints refer to. */
    private static Catalog createIndependentCatalog(Catalog original, BackupManifest manifest, String name) {
        CatalogEditor editor = new CatalogEditor(original);
        for (NamedSnapshot snapshot : original.snapshots()) {
            String key = SnapshotObjects.formatDefinitionsKey(snapshot.id());
            if (snapshot.state() == NamedSnapshot.State.READY
                    && !manifest.smallObjects().containsKey(key)
                    && !manifest.snapshotKeys().contains(key)) {
                editor.putSnapshot(snapshot.withFailure("it became ready after the start of the restored backup"));
            } else if (mayLackDefinitions(snapshot, manifest, name)) {
                editor.putSnapshot(snapshot.withFailure(
                        "it was pending in the restored backup, and release 0.5.0 did not record the DDL since its timestamp."
                                + " If there was none, `livemirror restore` of that release keeps the snapshot"));
            } else if (snapshot.damage() != null) {
                editor.putSnapshot(snapshot.withDamage(null));
            }
        }
        editor.updateIdentity(
                _ -> ClusterIdentity.createInitial(UUID.randomUUID().toString()).withRestorePending(true));
        original.nodes().keySet().forEach(editor::removeNode);
        if (!manifest.snapshotKeys().isEmpty()) {
            // These snapshots have no holds, so release 0.5.0 would delete their objects.
            editor.registerFeatures(1, FeatureRange.SUPPORTED);
        }
        original.sources()
                .values()
                .forEach(source ->
                        editor.putSource(source.withPlacement(source.placement().withInitialNodeIds(List.of()))));
        return editor.build();
    }

    /** Returns whether the catalog of backup {@code name} can have unrecorded DDL that followed the timestamp of {@code snapshot}. */
    private static boolean mayLackDefinitions(NamedSnapshot snapshot, BackupManifest manifest, String name) {
        if (snapshot.state() != NamedSnapshot.State.PENDING
                || manifest.smallObjects().containsKey(SnapshotDefinitions.formatBackupMarkerKey(snapshot))) {
            return false;
        }
        long backupMicros = manifest.sources().stream()
                .map(cut -> SourceEntryCodec.decodeSnapshot(cut.snapshot()).state())
                .filter(state -> !state.finished())
                .mapToLong(state -> state.progress().watermarkMicros())
                .reduce(ChronoUnit.MICROS.between(Instant.EPOCH, BackupStore.parseStartTime(name)), Math::max);
        return snapshot.timestampMicros() <= backupMicros + MAX_CATALOG_DELAY_MICROS;
    }

    private static String describeNextStep(SourceDefinition source, BackupManifest.SourceCut cut) {
        if (source.finished()) {
            return "Source %s is finished.".formatted(source.name());
        }
        return source.origin() != null
                ? "Source %s waits for ALTER SOURCE ... RESUME.".formatted(source.name())
                : "Source %s continues with sequence %d."
                        .formatted(
                                source.name(),
                                SourceEntryCodec.decodeSnapshot(cut.snapshot())
                                                .state()
                                                .progress()
                                                .sequence()
                                        + 1);
    }
}
