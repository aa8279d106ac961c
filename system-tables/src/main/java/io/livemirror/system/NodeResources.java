package io.livemirror.system;

import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.storage.memory.MemoryUsage;
import java.util.List;
import java.util.function.Supplier;

/**
 * Where a node reads the figures of its system tables.
 *
 * @param sourceStatuses covers every source of the cluster; the other components cover this node
 */
public record NodeResources(
        ServingStores stores,
        Supplier<List<SourceStatus>> sourceStatuses,
        Supplier<MemoryUsage> storageMemory,
        Supplier<Usage> usage) {
    /** The state of a node's disk, and its memory outside the storage budget. It is {@code failing} while it cannot save. */
    public record Usage(boolean failing, long diskFreeBytes, long bufferPoolBytes, long queryMemoryBytes) {}
}
