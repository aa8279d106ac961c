package io.livemirror.system;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.system.StatusMessage.Topic;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Decides whether queries can include a staged source without failing. */
public record SourceReadiness(StatusExchange exchange, NodeResources resources) {
    /** Replay and the reports follow a sender's acknowledgement, so a problem counts only if it lasts this long. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Blocks for the nodes' reports, and fails if the source is loading, has failed or has no watermark. */
    public void requireReady(Catalog catalog, SourceDefinition source) {
        for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL_NANOS)) {
            String problem = new SourceRows(catalog, exchange.collectReports(Topic.STORES))
                    .findQueryProblem(source, resources.sourceStatuses().get());
            if (problem == null) {
                return;
            } else if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "source \"%s\" cannot be activated, because %s".formatted(source.name(), problem));
            }
        }
    }
}
