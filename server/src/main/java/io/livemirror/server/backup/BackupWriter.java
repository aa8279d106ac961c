package io.livemirror.server.backup;

import io.livemirror.catalog.CatalogStore;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.backup.BackupProgress;
import io.livemirror.cluster.backup.BackupService;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.http.AdministrationClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Copies one cut of a running cluster, through a node's HTTP port, to a {@link BackupStore}. */
public final class BackupWriter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
    /** How long after its start a backup looks for a cut at which no table is loading or precedes its definition. */
    private static final Duration COMPLETE_CUT_TIMEOUT = Duration.ofSeconds(45);

    /** A cut whose objects the node holds under {@code backupId}. */
    private record Cut(UUID backupId, BackupManifest manifest, BackupCompleteness completeness) {}

    private final AdministrationClient node;
    private final BackupStore backups;
    /** The ids of the cuts that the node may hold for this command. */
    private final Set<UUID> openBackupIds = new HashSet<>();

    public BackupWriter(AdministrationClient node, BackupStore backups) {
        this.node = node;
        this.backups = backups;
    }

    /** Passes a summary to {@code output}, and then deletes all but {@code keptCount} of this cluster's backups, if that is set. */
    public void writeBackup(Duration cutTimeout, @Nullable Integer keptCount, Consumer<String> output)
            throws IOException, InterruptedException, ExecutionException {
        if (new CatalogStore(backups.store()).findNewestVersion() > 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "--to is the object store of a cluster; choose another directory or prefix");
        }
        BackupManifest manifest;
        try {
            // A backup has everything that was saved before it began, so that time orders overlapping ones.
            Instant startTime = backups.chooseStartTime(Instant.now());
            Cut cut = chooseCut(cutTimeout);
            manifest = cut.manifest();
            output.accept(new BackupUpload(backups, manifest, (key, offset) -> readChunk(cut.backupId(), key, offset))
                    .uploadBackup(startTime));
            cut.completeness().incompleteTables().forEach(table -> output.accept(table.formatWarning()));
        } finally {
            for (UUID backupId : List.copyOf(openBackupIds)) {
                endBackup(backupId);
            }
        }
        if (keptCount != null) {
            backups.deleteOldBackups(manifest.incarnationId(), keptCount).forEach(output);
        }
    }

    /** Returns the cut with the fewest incomplete tables. The node holds the best one so far, so a retry cannot fail the backup. */
    private Cut chooseCut(Duration cutTimeout) throws IOException, InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + Math.min(cutTimeout.toNanos(), COMPLETE_CUT_TIMEOUT.toNanos());
        Cut bestCut = openCut(cutTimeout);
        while (bestCut.completeness().hasTransientCause()
                && deadlineNanos - System.nanoTime() > RETRY_INTERVAL.toNanos()) {
            Thread.sleep(RETRY_INTERVAL);
            Cut laterCut;
            try {
                laterCut = openCut(Duration.ofNanos(deadlineNanos - System.nanoTime()));
            } catch (IOException | ExecutionException | LivemirrorException e) {
                LoggerFactory.getLogger(BackupWriter.class).debug("Found no later cut", e);
                break;
            }
            if (laterCut.completeness().incompleteTables().size()
                    <= bestCut.completeness().incompleteTables().size()) {
                endBackup(bestCut.backupId());
                bestCut = laterCut;
            } else {
                endBackup(laterCut.backupId());
            }
        }
        return bestCut;
    }

    private Cut openCut(Duration timeout) throws IOException, InterruptedException, ExecutionException {
        UUID backupId = UUID.randomUUID();
        openBackupIds.add(backupId);
        BackupManifest manifest = waitForCut(backupId, timeout);
        return new Cut(
                backupId,
                manifest,
                BackupCompleteness.readCompleteness(manifest, (key, offset) -> readChunk(backupId, key, offset)));
    }

    private BackupManifest waitForCut(UUID backupId, Duration timeout) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            BackupProgress progress =
                    node.performAction("backup-cut", Map.of("backup_id", backupId), BackupProgress.class);
            BackupManifest manifest = progress.manifest();
            if (manifest != null) {
                return manifest.catalog().length > 0 ? manifest : manifest.withCatalog(readCatalog(backupId));
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "no backup was made: after %d s, %s; see system.sources.error and --cut-timeout"
                                .formatted(timeout.toSeconds(), progress.obstacle()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private byte[] readCatalog(UUID backupId) throws IOException, InterruptedException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        byte[] chunk;
        do {
            chunk = readChunk(backupId, BackupManifest.CATALOG_KEY, content.size());
            content.writeBytes(chunk);
        } while (chunk.length == BackupService.CHUNK_BYTES);
        return content.toByteArray();
    }

    private byte[] readChunk(UUID backupId, String key, long offset) throws IOException, InterruptedException {
        return node.sendAction("backup-read", Map.of("backup_id", backupId, "key", key, "offset", offset));
    }

    private void endBackup(UUID backupId) throws InterruptedException {
        openBackupIds.remove(backupId);
        try {
            node.sendAction("backup-end", Map.of("backup_id", backupId));
        } catch (IOException | LivemirrorException _) {
            // The node ends an idle backup by itself, and this failure must not hide the backup's result.
        }
    }
}
