package io.livemirror.server.backup;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the backup to restore from a store, which several clusters can share. */
record BackupChooser(BackupStore backups) {
    /** The backups of one incarnation. {@code manifest} is that of the newest. */
    private record Series(
            String clusterId, String incarnationId, String oldestName, String newestName, BackupManifest manifest) {
        /** A restored cluster has replaced {@code other} only if it is not behind, and they were not backed up side by side. */
        boolean supersedes(Series other) throws IOException {
            return clusterId.equals(other.clusterId)
                    && manifest.cutMicros() >= other.manifest.cutMicros()
                    && (isOriginal() || oldestName.compareTo(other.newestName) > 0)
                    && containsChanges(other);
        }

        private boolean isOriginal() {
            return incarnationId.equals(clusterId);
        }

        /** A silent source fixes the cut, while the definitions and the other sources' checkpoints advance. */
        private boolean containsChanges(Series other) throws IOException {
            Catalog catalog = CatalogStore.decodeCatalog(manifest.catalog(), newestName);
            Catalog otherCatalog = CatalogStore.decodeCatalog(other.manifest.catalog(), other.newestName);
            for (SourceDefinition otherSource : otherCatalog.sources().values()) {
                SourceProgress otherProgress = other.getProgress(otherSource);
                // After the restore, each cluster can give an id or a name to another source.
                SourceDefinition source = catalog.findSource(otherSource.name());
                boolean isContained = (source == null || source.id() != otherSource.id())
                        ? manifest.cutMicros() >= otherProgress.commitMicros()
                        : containsTransactions(source, otherProgress);
                if (!isContained) {
                    return false;
                }
            }
            return isOriginal()
                    || manifest.cutMicros() > other.manifest.cutMicros()
                    || catalog.definitionVersion() >= otherCatalog.definitionVersion();
        }

        private boolean containsTransactions(SourceDefinition source, SourceProgress otherProgress) {
            SourceProgress progress = getProgress(source);
            boolean hasLaterWatermark = progress.watermarkMicros() >= otherProgress.commitMicros();
            if (progress.sequence() >= otherProgress.sequence()) {
                return hasLaterWatermark || progress.commitMicros() >= otherProgress.commitMicros();
            }
            // A drill can add transactions of its own, and each cluster's connector assigns its own sequences.
            return hasLaterWatermark && (isOriginal() || source.origin() != null);
        }

        private SourceProgress getProgress(SourceDefinition source) {
            return manifest.sources().stream()
                    .filter(cut -> cut.sourceId() == source.id())
                    .map(cut -> SourceEntryCodec.decodeSnapshot(cut.snapshot())
                            .state()
                            .progress())
                    .findFirst()
                    .orElse(SourceProgress.INITIAL);
        }
    }

    /** Returns {@code requestedName}, or if that is null the newest backup, unless it is unclear which cluster is meant. */
    String chooseBackup(@Nullable String requestedName) throws IOException {
        List<String> names = backups.listNames();
        if (names.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT, "--from has no complete backup made by `livemirror backup`");
        }
        if (requestedName == null) {
            requireOneSuccession(names);
            return names.getLast();
        }
        if (!names.contains(requestedName)) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT,
                    "backup \"%s\" does not exist; --from has %s".formatted(requestedName, String.join(", ", names)));
        }
        return requestedName;
    }

    private void requireOneSuccession(List<String> names) throws IOException {
        SequencedMap<String, Series> seriesById = new LinkedHashMap<>();
        for (String name : names) {
            StoredBackup backup = backups.findManifest(name);
            if (backup != null) {
                BackupManifest manifest = backup.manifest();
                Series earlier = seriesById.get(manifest.incarnationId());
                seriesById.putLast(
                        manifest.incarnationId(),
                        new Series(
                                earlier == null
                                        ? CatalogStore.decodeCatalog(manifest.catalog(), name)
                                                .clusterId()
                                        : earlier.clusterId,
                                manifest.incarnationId(),
                                earlier == null ? name : earlier.oldestName,
                                name,
                                manifest));
            }
        }
        List<Series> series = List.copyOf(seriesById.values());
        boolean isAmbiguous = false;
        for (int index = 0; index < series.size() - 1; index++) {
            isAmbiguous |= !series.getLast().supersedes(series.get(index));
        }
        if (isAmbiguous) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    series.stream()
                            .map(item -> item.newestName + " of cluster " + item.incarnationId
                                    + (item.incarnationId.equals(item.clusterId) ? "" : " (restored or copied)"))
                            .collect(Collectors.joining(
                                    ", ",
                                    "--from has backups of several clusters, so choose one with --backup; the newest are ",
                                    "")));
        }
    }
}
