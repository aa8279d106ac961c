package io.livemirror.cluster.catalog;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL database that a source follows.
 *
 * @param connectionUrl is encrypted by the connector, and never appears in logs, errors or system tables
 * @param options the WITH clause of CREATE SOURCE
 * @param reloadCounts the number of RELOAD TABLE statements by table id; the connector reloads when one changes
 * @param slotOwnerId the cluster incarnation that owns the replication slot; null stands for the cluster's first
 * @param slotGeneration the number of times that the whole source has been reloaded, each time through a new slot
 */
public record PostgresOrigin(
        String connectionUrl,
        String publicationName,
        Map<String, String> options,
        Map<Integer, Integer> reloadCounts,
        @Nullable String slotOwnerId,
        int slotGeneration) {
    public PostgresOrigin {
        options = Map.copyOf(options);
        reloadCounts = Map.copyOf(reloadCounts);
    }

    public PostgresOrigin withConnectionUrl(String url) {
        return new PostgresOrigin(url, publicationName, options, reloadCounts, slotOwnerId, slotGeneration);
    }

    public PostgresOrigin withReload(int tableId) {
        Map<Integer, Integer> counts = new HashMap<>(reloadCounts);
        counts.merge(tableId, 1, Integer::sum);
        return new PostgresOrigin(connectionUrl, publicationName, options, counts, slotOwnerId, slotGeneration);
    }

    /** Returns the origin with a new slot, which the cluster of {@code catalog} owns. */
    public PostgresOrigin withNewSlot(Catalog catalog) {
        return new PostgresOrigin(
                connectionUrl,
                publicationName,
                options,
                reloadCounts,
                catalog.identity().incarnationId(),
                slotGeneration + 1);
    }

    public String getSlotOwnerId(Catalog catalog) {
        return slotOwnerId == null ? catalog.clusterId() : slotOwnerId;
    }

    /** Returns whether the slot is that of the cluster from which {@code catalog} was restored or copied. */
    public boolean isPaused(Catalog catalog) {
        return !getSlotOwnerId(catalog).equals(catalog.identity().incarnationId());
    }

    @Override
    public String toString() {
        return "PostgresOrigin[publicationName=" + publicationName + "]";
    }
}
