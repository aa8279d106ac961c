package io.livemirror.system;

import io.livemirror.catalog.CatalogPropagator;
import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.erasure.ErasureService;
import io.livemirror.cluster.snapshot.OpenSnapshots;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.workspace.TableFileStore;
import io.livemirror.connector.spi.ConnectorHost;
import io.livemirror.core.time.Clock;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.query.QueryGateway;

/**
 * The components of a node that SQL sessions use.
 *
 * @param transport the sessions take over its STATUS channel
 * @param requiresPassword whether a role without a password cannot log in
 */
public record SqlEnvironment(
        CatalogService catalogService,
        CatalogPropagator propagator,
        QueryGateway gateway,
        ClusterWatermarks watermarks,
        Transport transport,
        NodeResources resources,
        ConnectorHost connectors,
        TableFileStore tableFiles,
        QueryHistory history,
        OpenSnapshots namedSnapshots,
        ErasureService erasures,
        Clock clock,
        boolean requiresPassword) {}
