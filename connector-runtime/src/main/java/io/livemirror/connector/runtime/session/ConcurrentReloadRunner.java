package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.spi.ConnectorStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Serves a source's requests for {@link ConcurrentReload}s, one attempt at a time. The catalog keeps a request until it is complete. */
final class ConcurrentReloadRunner {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_RETRY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The last attempt of the request {@code number}, which did not complete it. */
    private record Retry(
            long number,
            long delayNanos,
            long endNanos,
            @Nullable String error) {}

    private final ConnectorContext context;
    private final SessionScope scope;
    private final Map<Integer, Retry> retriesByTableId = new ConcurrentHashMap<>();
    private volatile @Nullable ConcurrentReload reload;

    ConcurrentReloadRunner(ConnectorContext context, SessionScope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Returns null if no request is pending. Any thread may call it. */
    @Nullable
    String describeProgress() {
        ConcurrentReload current = reload;
        if (current != null) {
            return current.describeProgress();
        }
        return getRequests(context.catalogs().getCatalog()).isEmpty()
                ? null
                : retriesByTableId.values().stream()
                        .map(Retry::error)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse("a concurrent reload is pending");
    }

    /**
     * Reloads the tables whose repairs a recovery has lost, which the database's log cannot repeat. It must precede the session's first
     * transaction, after which the log's sequence would hide the loss.
     */
    void repeatLostReloads(long savedSequence) {
        SourceOrigin known = findOrigin(context.catalogs().getCatalog());
        if (known != null && !known.withLostReloads(savedSequence).equals(known)) {
            updateOrigin(origin -> origin.withLostReloads(savedSequence));
        }
    }

    /** Runs until the session ends. */
    void serveRequests(FollowedTables tables, LoadingStream stream)
            throws SQLException, IOException, InterruptedException {
        while (true) {
            scope.sleepNanos(POLL_NANOS);
            Map<Integer, Long> requests = getRequests(context.catalogs().getCatalog());
            retriesByTableId
                    .entrySet()
                    .removeIf(entry -> requests.getOrDefault(entry.getKey(), -1L) != entry.getValue().number);
            for (Map.Entry<Integer, Long> request : requests.entrySet()) {
                Retry retry = retriesByTableId.get(request.getKey());
                if (retry == null || System.nanoTime() - retry.endNanos >= retry.delayNanos) {
                    runAttempt(
                            tables,
                            stream,
                            request.getKey(),
                            request.getValue(),
                            retry == null ? POLL_NANOS : Math.min(2 * retry.delayNanos, MAX_RETRY_NANOS));
                }
            }
        }
    }

    private void runAttempt(FollowedTables tables, LoadingStream stream, int tableId, long number, long retryDelayNanos)
            throws SQLException, IOException, InterruptedException {
        AtomicBoolean isMapped = new AtomicBoolean();
        tables.runLocked(scope, () -> {
            FollowedTable table = tables.findMirroredTable(tableId);
            isMapped.set(table != null);
            reload = table != null && table.canReloadConcurrently()
                    ? new ConcurrentReload(context, tables, scope, table, stream)
                    : null;
        });
        ConcurrentReload attempt = reload;
        Throwable failure = attempt == null ? null : attempt.runReload();
        if (attempt == null ? !isMapped.get() : attempt.isComplete()) {
            removeRequest(tableId, number, attempt == null ? null : attempt.getRepairSequence());
        } else if (attempt != null) {
            retriesByTableId.put(
                    tableId,
                    new Retry(
                            number,
                            retryDelayNanos,
                            System.nanoTime(),
                            failure == null
                                    ? null
                                    : "%s, %s until a RELOAD TABLE without CONCURRENTLY: %s"
                                            .formatted(
                                                    attempt.describeProgress(),
                                                    ConnectorStatus.RETRIED_FAILURE,
                                                    context.describeFailure(failure))));
        }
        reload = null;
    }

    private void removeRequest(int tableId, long number, @Nullable Long repairSequence) {
        updateOrigin(origin -> origin.concurrentReloads().getOrDefault(tableId, -1L) == number
                ? origin.withConcurrentReload(tableId, null).withReloadSequence(tableId, repairSequence)
                : origin);
    }

    private void updateOrigin(UnaryOperator<SourceOrigin> update) {
        context.catalogs().update(editor -> {
            SourceDefinition source = editor.getCatalog().sources().get(context.sourceId());
            if (source != null && source.origin() != null) {
                SourceOrigin next = update.apply(source.origin());
                if (!next.equals(source.origin())) {
                    editor.putSource(source.withOrigin(next));
                }
            }
        });
    }

    private Map<Integer, Long> getRequests(Catalog catalog) {
        SourceOrigin origin = findOrigin(catalog);
        return origin == null ? Map.of() : origin.concurrentReloads();
    }

    private @Nullable SourceOrigin findOrigin(Catalog catalog) {
        SourceDefinition source = catalog.sources().get(context.sourceId());
        return source == null ? null : source.origin();
    }
}
