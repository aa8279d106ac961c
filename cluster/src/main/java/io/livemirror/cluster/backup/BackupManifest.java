package io.livemirror.cluster.backup;

import io.livemirror.catalog.CatalogStore;
import io.livemirror.cluster.snapshot.SnapshotObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One backup: a catalog version and a checkpoint of each of its sources.
 *
 * @param catalog the encoded catalog
 * @param cutMicros the snapshot timestamp at which a restored cluster answers, or {@link Long#MIN_VALUE} if no source has one
 * @param smallObjects the objects of the connectors and the named snapshots, by key. They are embedded because no hold retains them.
 */
public record BackupManifest(
        String incarnationId,
        byte[] catalog,
        long cutMicros,
        List<SourceCut> sources,
        Map<String, byte[]> smallObjects) {
    /** The encoded snapshot from which a source continues, and the keys of its checkpoint's objects. */
    public record SourceCut(int sourceId, byte[] snapshot, List<String> keys) {}

    /** Returns the keys of the checkpoints' objects and of the writable tables' files. */
    public List<String> listKeys() {
        try {
            return Stream.of(
                            sources.stream().flatMap(source -> source.keys().stream()),
                            SnapshotObjects.streamHeldKeys(smallObjects),
                            CatalogStore.decodeCatalog(catalog, "catalog").getWorkspaces().listFileKeys().stream())
                    .flatMap(keys -> keys)
                    .distinct()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String describeCut() {
        return "%d sources%s"
                .formatted(
                        sources.size(),
                        cutMicros == Long.MIN_VALUE
                                ? ""
                                : " at snapshot timestamp " + Instant.EPOCH.plus(cutMicros, ChronoUnit.MICROS));
    }
}
