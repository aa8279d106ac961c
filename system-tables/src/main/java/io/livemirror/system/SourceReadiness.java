package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether queries can include a source without failing. */
public record SourceReadiness(StatusExchange exchange, NodeResources resources) {
    /** Replay and the reports follow a sender's acknowledgement, so a problem counts only if it lasts this long. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A connection attempt ends by itself, in success or an error. This only bounds the wait for one that does not. */
    private static final long CONNECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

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
                rows -> rows.findQueryProblem(source, resources.sourceStatuses().get()),
                rows -> rows.isConnecting(source));
    }

    /** Describes the tables that the source is loading or must load again, or returns null if there is none. */
    public @Nullable String findLoadProblem(Catalog catalog, SourceDefinition source) {
        return findLastingProblem(catalog, rows -> rows.findLoadProblem(source), _ -> false);
    }

    private @Nullable String findLastingProblem(
            Catalog catalog, Function<SourceRows, @Nullable String> finder, Predicate<SourceRows> isConnecting) {
        for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL_NANOS)) {
            SourceRows rows = new SourceRows(catalog, exchange.collectSourceReports());
            String problem = finder.apply(rows);
            long timeoutNanos = isConnecting.test(rows) ? CONNECTION_TIMEOUT_NANOS : TIMEOUT_NANOS;
            if (problem == null || System.nanoTime() - startNanos > timeoutNanos) {
                return problem;
            }
        }
    }
}
