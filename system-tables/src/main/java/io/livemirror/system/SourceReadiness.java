package io.livemirror.system;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.system.StatusMessage.Topic;

/** Decides whether queries can include a staged source without failing. */
public record SourceReadiness(StatusExchange exchange, NodeResources resources) {
    /** Blocks for the nodes' reports, and fails if the source is loading, has failed or has no watermark. */
    public void requireReady(Catalog catalog, SourceDefinition source) {
        String problem = new SourceRows(catalog, exchange.collectReports(Topic.STORES))
                .findQueryProblem(source, resources.sourceStatuses().get());
        if (problem != null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"%s\" cannot be activated, because %s".formatted(source.name(), problem));
        }
    }
}
