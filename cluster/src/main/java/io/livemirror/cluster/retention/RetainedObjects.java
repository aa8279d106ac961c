package io.livemirror.cluster.retention;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.ObjectInventory.DeletionCandidates;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects of one source that its {@linkplain ObjectRoots#listSourceRoots roots} reference. It reads each ready snapshot once. Thread-safe. */
public final class RetainedObjects {
    private final ObjectRoots roots;
    private final int sourceId;
    private final Set<Long> snapshotIds = new HashSet<>();

    /** The objects of all of {@link #snapshotIds}, which share most of them. */
    private final Set<ObjectName> snapshotObjectNames = new HashSet<>();

    public RetainedObjects(ObjectRoots roots, int sourceId) {
        this.roots = roots;
        this.sourceId = sourceId;
    }

    /** Returns those of {@code candidates} that no root references. Blocks, and throws if a root is unreadable. */
    public synchronized DeletionCandidates selectUnreferenced(CatalogService catalogs, DeletionCandidates candidates)
            throws IOException {
        while (true) {
            Catalog catalog = catalogs.getCatalog();
            try {
                return selectUnreferenced(catalog, candidates);
            } catch (UnreadableFileException e) {
                // The objects of a dropped snapshot are deleted, so only the newest catalog shows that one is damaged.
                if (catalogs.refresh().snapshots().containsAll(catalog.snapshots())) {
                    throw e;
                }
            }
        }
    }

    private DeletionCandidates selectUnreferenced(Catalog catalog, DeletionCandidates candidates) throws IOException {
        if (candidates.names().isEmpty()) {
            return candidates;
        }
        List<ObjectRoot> sourceRoots = roots.listSourceRoots(catalog, sourceId);
        if (!sourceRoots.stream()
                .map(ObjectRoot::id)
                .collect(Collectors.toSet())
                .containsAll(snapshotIds)) {
            snapshotIds.clear();
            snapshotObjectNames.clear();
        }
        List<ObjectName> names = new ArrayList<>(candidates.names());
        for (ObjectRoot root : sourceRoots) {
            if (root.kind() != ObjectRoot.Kind.READY_SNAPSHOT) {
                names.removeAll(listNames(root));
            } else if (!snapshotIds.contains(root.id())) {
                snapshotObjectNames.addAll(listNames(root));
                snapshotIds.add(root.id());
            }
        }
        names.removeAll(snapshotObjectNames);
        int retainedCount = candidates.names().size() - names.size();
        return new DeletionCandidates(
                names,
                candidates.hasRetainedObjects() || retainedCount > 0,
                candidates.otherObjectCount() + retainedCount);
    }

    private Set<ObjectName> listNames(ObjectRoot root) throws IOException {
        return root.listKeys().stream()
                .flatMap(key -> Stream.ofNullable(ObjectName.parseKey(sourceId, key)))
                .collect(Collectors.toSet());
    }
}
