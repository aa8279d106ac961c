package io.livemirror.pgwire.session;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.query.QueryGateway;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.core.time.Clock;
import io.livemirror.pgwire.ddl.PostgresSourceConnector;
import io.livemirror.pgwire.system.NodeResources;
import io.livemirror.protocol.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The components of a node that SQL sessions use.
 *
 * @param transport the sessions take over its STATUS channel
 * @param connector null if the node cannot mirror PostgreSQL servers
 */
public record SqlEnvironment(
        CatalogService catalogService,
        QueryGateway gateway,
        ClusterWatermarks watermarks,
        Transport transport,
        NodeResources resources,
        @Nullable PostgresSourceConnector connector,
        Clock clock) {}
