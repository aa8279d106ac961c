package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One source with one connection URL, and the services of the node that follows it.
 *
 * @param generation the number of times that the whole source has been reloaded
 */
public record ConnectorContext(
        int sourceId,
        String sourceName,
        int generation,
        SourceOptions options,
        SourceDatabase database,
        CatalogService catalogs,
        IngestService log,
        MirrorReader mirror,
        MappingStore store,
        Path spoolDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectorContext.class);

    /** Returns the text of {@code failure} for {@code system.sources}. */
    public String describeFailure(Throwable failure) {
        return switch (failure) {
            case SQLException exception -> database.describeFailure(exception);
            case LivemirrorException exception -> exception.getMessage();
            case IOException _, CancellationException _ -> failure.toString();
            default -> {
                LOGGER.error("The connector of source {} failed", sourceName, failure);
                yield "internal error: " + failure;
            }
        };
    }

    public String formatThreadName(String role) {
        return "source-" + role + "-" + sourceName;
    }

    int getReloadCount(int tableId) {
        SourceDefinition source = catalogs.getCatalog().sources().get(sourceId);
        SourceOrigin origin = source == null ? null : source.origin();
        // The stored mappings have this sum.
        return generation + (origin == null ? 0 : origin.reloadCounts().getOrDefault(tableId, 0));
    }
}
