package io.livemirror.server.backup;

import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.catalog.CatalogStore;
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
    /** The backups of one incarnation. {@code cutMicros} is that of the newest. */
    private record Series(
            String clusterId, String incarnationId, String oldestName, String newestName, long cutMicros) {
        /** A restored cluster has replaced {@code other} only if it is not behind, and they were not backed up side by side. */
        boolean supersedes(Series other) {
            return clusterId.equals(other.clusterId)
                    && cutMicros >= other.cutMicros
                    && (incarnationId.equals(clusterId) || oldestName.compareTo(other.newestName) > 0);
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
                                manifest.cutMicros()));
            }
        }
        List<Series> series = List.copyOf(seriesById.values());
        if (series.size() > 1
                && !series.subList(0, series.size() - 1).stream().allMatch(series.getLast()::supersedes)) {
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
