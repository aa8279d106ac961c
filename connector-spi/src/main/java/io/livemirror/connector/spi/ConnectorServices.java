package io.livemirror.connector.spi;

import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.query.QueryGateway;
import java.nio.file.Path;

/**
 * The components of a node that its connectors use.
 *
 * @param log saves each batch of changes with a position that only the connector interprets
 * @param queries reads the mirrored tables
 * @param cipher decrypts the URL of a source's origin
 * @param spoolDirectory holds the temporary files of all connectors, and is emptied when the node starts
 */
public record ConnectorServices(
        CatalogService catalogs,
        IngestService log,
        QueryGateway queries,
        ObjectStore objectStore,
        UrlCipher cipher,
        Path spoolDirectory) {}
