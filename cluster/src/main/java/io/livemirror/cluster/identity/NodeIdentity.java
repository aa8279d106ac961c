package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ClusterIdentity.NodeDisk;
import io.livemirror.catalog.NodeDefinition;

/**
 * What a starting node knows about itself.
 *
 * @param diskId changes when the data directory is erased or copied
 * @param hasLog whether the data directory has a write-ahead log
 */
public record NodeIdentity(NodeDefinition node, String diskId, boolean hasLog, StoreLocation storeLocation) {
    /** Earlier releases registered no disks. */
    boolean hasRegisteredDisk(Catalog catalog) {
        NodeDisk disk = catalog.identity().disks().get(node.id());
        return disk == null ? hasLog : disk.id().equals(diskId);
    }
}
