package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.SourceOrigin;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.connector.postgres.schema.MappingStore;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceServer;
import java.nio.file.Path;

/** One source with one connection URL, and the services of the node that follows it. */
public record ConnectorContext(
        int sourceId,
        String sourceName,
        SessionConnections connections,

        PostgresSourceOptions options,
        ReplicationSlot slot,
        CatalogService catalogs,
        IngestService log,
        MirrorReader mirror,
        MappingStore store,
        Path spoolDirectory) {
    public SourceServer getServer() {
        return connections.getServer();
    }

    /** Returns the context of a new session, which chooses its server anew and ends if a connection reaches another. */
    ConnectorContext createForSession(SessionScope scope) {
        return new ConnectorContext(
                sourceId,
                sourceName,
                new SessionConnections(getServer(), scope::endScope),
                options,
                slot,
                catalogs,
                log,
                mirror,
                store,
                spoolDirectory);
    }

    boolean hasFeatureLevel2() {
        return catalogs.getCatalog().features().hasLevel2();
    }

    int getReloadCount(int tableId) {
        SourceDefinition source = catalogs.getCatalog().sources().get(sourceId);
        SourceOrigin origin = source == null ? null : source.origin();
        // The stored mappings have this sum.
        return slot.generation() + (origin == null ? 0 : origin.reloadCounts().getOrDefault(tableId, 0));
    }

    String formatThreadName(String role) {
        return "postgres-" + role + "-" + sourceName;
    }
}
