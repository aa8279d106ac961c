package io.livemirror.system;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether queries can include a source without failing. */
public record SourceReadiness(StatusExchange exchange, NodeResources resources) {
    /** Replay and the reports follow a sender's acknowledgement, so a problem counts only if it lasts this long. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Blocks for the nodes' reports, and fails if the source is loading, has failed or has no watermark. */
    public void requireReady(Catalog catalog, SourceDefinition source) {
        String problem = findQueryProblem(catalog, source);
        if (problem != null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"%s\" cannot be activated, because %s".formatted(source.name(), problem));
        }
    }

    /** Returns why {@link #requireReady} would fail, or null. */
    public @Nullable String findQueryProblem(Catalog catalog, SourceDefinition source) {
        return findLastingProblem(
                catalog,
                rows -> rows.findQueryProblem(source, resources.sourceStatuses().get()));
    }

    /** Describes the tables that the source is loading or must load again, or returns null if there is none. */
    public @Nullable String findLoadProblem(Catalog catalog, SourceDefinition source) {
        return findLastingProblem(catalog, rows -> rows.findLoadProblem(source));
    }

    private @Nullable String findLastingProblem(Catalog catalog, Function<SourceRows, @Nullable String> finder) {
        for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL_NANOS)) {
            String problem = finder.apply(new SourceRows(catalog, exchange.collectSourceReports()));
            if (problem == null || System.nanoTime() - startNanos > TIMEOUT_NANOS) {
                return problem;
            }
        }
    }
}
