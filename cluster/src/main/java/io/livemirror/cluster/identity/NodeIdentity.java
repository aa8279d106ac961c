package io.livemirror.cluster.identity;

import io.livemirror.cluster.catalog.NodeDefinition;

/**
 * What a starting node knows about itself.
 *
 * @param diskId changes when the data directory is erased or copied
 * @param hasLog whether the data directory has a write-ahead log
 */
public record NodeIdentity(NodeDefinition node, String diskId, boolean hasLog, StoreLocation storeLocation) {}
