package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.ClusterIdentity.NodeDisk;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** {@code livemirror admin replace-node}: fences a silent node's disk, so that another disk can take its id. */
public record NodeReplacement(CatalogService catalogs, ObjectStore objectStore, Duration probeTimeout) {
    public NodeReplacement(CatalogService catalogs, ObjectStore objectStore) {
        this(catalogs, objectStore, NodeRegistration.PROBE_TIMEOUT);
    }

    /**
     * Returns a message for the operator. Fences only the disk that was registered when the call began, and only if its node
     * answers no probe, so a repeated or delayed command leaves a running replacement alone.
     */
    public String replaceNode(int nodeId) throws IOException {
        Catalog catalog = catalogs.refresh();
        NodeDisk disk = catalog.identity().disks().get(nodeId);
        if (disk == null && !catalog.nodes().containsKey(nodeId)) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "node %d does not exist".formatted(nodeId));
        }
        if (!catalog.identity().hasLostDisk(nodeId)) {
            if (new StoreProbe(objectStore, catalogs.getEnvironment())
                    .isAnyNodeRunning(List.of(nodeId), probeTimeout)) {
                throw createRunningException(nodeId);
            }
            catalogs.update(editor -> {
                Catalog current = editor.getCatalog();
                if (Objects.equals(disk, current.identity().disks().get(nodeId))) {
                    editor.updateIdentity(identity -> identity.withLostDisk(nodeId, current.nextId()));
                } else if (!current.identity().hasLostDisk(nodeId)) {
                    throw createRunningException(nodeId);
                }
            });
        }
        return ("the disk of node %d is fenced, and a node with another disk can take that id. If a source then waits,"
                        + " run `livemirror admin recover`")
                .formatted(nodeId);
    }

    public static LivemirrorException createRunningException(int nodeId) {
        return new LivemirrorException(
                SqlState.OBJECT_IN_USE,
                "node %d is running, so nothing was changed; stop it to replace it".formatted(nodeId));
    }
}
