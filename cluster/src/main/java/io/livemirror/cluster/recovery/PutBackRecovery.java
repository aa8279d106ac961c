package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.ReplacedCatalogs;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.StoredUrls;
import io.livemirror.catalog.TableFile;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.time.Clock;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconciles the nodes' catalog with an older copy of the object store, so that it references only objects that exist. That is a new catalog
 * version, so it must follow the wait for the nodes that may have a newer one. Any node can do it, also repeatedly or at the same time.
 */
public record PutBackRecovery(CatalogService catalogs, ObjectRoots roots) {
    private static final Logger LOGGER = LoggerFactory.getLogger(PutBackRecovery.class);
    private static final String REPORT_PREFIX = "put-back/report-";

    private record Report(List<String> lines) {}

    /** Does nothing unless a node has {@linkplain ReplacedCatalogs replaced} an older catalog. */
    public void reconcileCatalog() throws IOException {
        List<String> keys = new ReplacedCatalogs(getObjectStore()).listKeys();
        if (keys.isEmpty()) {
            // Another node can have finished since this one read the catalog.
            catalogs.refresh();
            return;
        }
        List<String> lines = new ArrayList<>();
        Catalog reconciled;
        try {
            reconciled = catalogs.update(editor -> {
                try {
                    lines.clear();
                    reconcileVersion(editor, keys, lines);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        lines.forEach(line -> LOGGER.warn("object_store was put back, so {}", line));
        for (String key : keys) {
            deleteDiscardedUrls(key, reconciled);
            getObjectStore().delete(key);
        }
    }

    /** Repeats the cleanup of the sources of the replaced catalog {@code key} that have since been dropped, or given another URL. */
    private void deleteDiscardedUrls(String key, Catalog current) throws IOException {
        Catalog replaced;
        try {
            replaced = new ReplacedCatalogs(getObjectStore()).readCatalog(key);
        } catch (NoSuchFileException | LivemirrorException _) {
            // Another node has finished, or selectCopy has logged the damage.
            return;
        }
        Set<String> discardedKeys = new TreeSet<>(StoredUrls.listSaltKeys(replaced));
        discardedKeys.removeAll(StoredUrls.listSaltKeys(current));
        for (SourceDefinition source : replaced.sources().values()) {
            SourceOrigin origin = source.origin();
            if (origin != null && !current.sources().containsKey(source.id())) {
                discardedKeys.addAll(getObjectStore().list(origin.connectorName() + "/" + source.id() + "/"));
            }
        }
        for (String discardedKey : discardedKeys) {
            getObjectStore().delete(discardedKey);
        }
    }

    /** Returns what the put-backs since the last {@link #deleteReports} have changed. */
    public List<String> readReports() throws IOException {
        List<String> lines = new ArrayList<>();
        for (String key : getObjectStore().list(REPORT_PREFIX)) {
            try {
                lines.addAll(ObjectEnvelope.decodeJson(getObjectStore().get(key), Report.class, key).lines);
            } catch (UnreadableFileException e) {
                lines.add("see the nodes' logs for the tables and snapshots that a put-back has changed: "
                        + e.getMessage());
            }
        }
        return lines.stream().distinct().toList();
    }

    public void deleteReports() throws IOException {
        for (String key : getObjectStore().list(REPORT_PREFIX)) {
            getObjectStore().delete(key);
        }
    }

    private void reconcileVersion(CatalogEditor editor, List<String> keys, List<String> lines) throws IOException {
        Catalog current = editor.getCatalog();
        Set<String> storedKeys = new HashSet<>(getObjectStore().list(TableFile.KEY_PREFIX));
        if (!current.snapshots().isEmpty()) {
            storedKeys.addAll(getObjectStore().list("snapshots/"));
            storedKeys.addAll(getObjectStore().list("sources/"));
        }
        Catalog copy = selectCopy(keys, storedKeys);
        if (copy == null) {
            return;
        }
        new TableRollback(editor, copy, storedKeys, lines::add).rollBackTables();
        for (NamedSnapshot snapshot : current.snapshots()) {
            if (hasLostObjects(snapshot, current, copy, storedKeys)) {
                NamedSnapshot earlier = NamedSnapshot.findByName(copy, snapshot.name());
                if (earlier != null && isReady(earlier) && isComplete(earlier, storedKeys)) {
                    editor.putSnapshot(earlier);
                    lines.add("snapshot \"%s\" is again the copy's snapshot of that name.".formatted(snapshot.name()));
                } else {
                    editor.putSnapshot(snapshot.withFailure("it followed the copy of object_store that was put back"));
                    lines.add("snapshot \"%s\" followed the copy, and has failed.".formatted(snapshot.name()));
                }
            }
        }
        if (!lines.isEmpty()) {
            // It precedes the commit, after which no node could tell what was lost.
            getObjectStore()
                    .put(
                            REPORT_PREFIX + "%012d".formatted(current.version()),
                            MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Report(lines))));
        }
    }

    /** Nodes with different versions have also replaced each other's, so this returns the newest that lacks the fewest objects. */
    private @Nullable Catalog selectCopy(List<String> keys, Set<String> storedKeys) throws IOException {
        Catalog copy = null;
        long minMissingCount = Long.MAX_VALUE;
        for (String key : keys) {
            try {
                Catalog candidate = new ReplacedCatalogs(getObjectStore()).readCatalog(key);
                long missingCount = candidate.getWorkspaces().listFileKeys().stream()
                                .filter(fileKey -> !storedKeys.contains(fileKey))
                                .count()
                        + candidate.snapshots().stream()
                                .filter(snapshot -> isReady(snapshot)
                                        && !storedKeys.contains(SnapshotObjects.formatDefinitionsKey(snapshot.id())))
                                .count();
                if (missingCount <= minMissingCount) {
                    copy = candidate;
                    minMissingCount = missingCount;
                }
            } catch (NoSuchFileException _) {
                // Another node has finished, so this edit is repeated on its version.
                return null;
            } catch (LivemirrorException e) {
                LOGGER.warn("Ignoring a replaced catalog: {}", e.getMessage());
            }
        }
        return copy;
    }

    private boolean hasLostObjects(NamedSnapshot snapshot, Catalog current, Catalog copy, Set<String> storedKeys)
            throws IOException {
        return switch (snapshot.state()) {
            case READY -> !isReady(NamedSnapshot.findById(copy, snapshot.id())) && !isComplete(snapshot, storedKeys);
            // DDL after its timestamp has stored the definitions that it replaced, and the copy lacks those.
            case PENDING ->
                snapshot.timestampMicros() <= Clock.SYSTEM.getWallMicros()
                        && current.definitionVersion() > copy.version()
                        && !storedKeys.contains(SnapshotObjects.formatDefinitionsKey(snapshot.id()));
            case FAILED -> false;
        };
    }

    private static boolean isReady(@Nullable NamedSnapshot snapshot) {
        return snapshot != null && snapshot.state() == NamedSnapshot.State.READY;
    }

    private boolean isComplete(NamedSnapshot snapshot, Set<String> storedKeys) throws IOException {
        try {
            return storedKeys.containsAll(roots.createRoot(snapshot).listKeys());
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    private ObjectStore getObjectStore() {
        return roots.getObjectStore();
    }
}
