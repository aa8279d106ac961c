package io.livemirror.system;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.connector.SourceConnector;
import io.livemirror.cluster.query.QueryGateway;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.core.time.Clock;
import io.livemirror.protocol.transport.Transport;

/**
 * The components of a node that SQL sessions use.
 *
 * @param transport the sessions take over its STATUS channel
 */
public record SqlEnvironment(
        CatalogService catalogService,
        QueryGateway gateway,
        ClusterWatermarks watermarks,
        Transport transport,
        NodeResources resources,
        SourceConnector connector,
        Clock clock) {}
