package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the host with the highest timeline, because a former primary accepts writes again when it is restarted. */
final class PrimarySelector {
    /** How long the other hosts can take once one has answered. */
    private static final long GRACE_MILLIS = 1000;

    @FunctionalInterface
    interface HostConnector {
        Backend connectToHost(String host) throws SQLException;
    }

    @FunctionalInterface
    interface TimelineReader {
        int readTimeline(String host) throws SQLException;
    }

    private PrimarySelector() {}

    static Backend selectBackend(List<String> hosts, HostConnector connector, TimelineReader timelines)
            throws SQLException {
        if (hosts.size() == 1) {
            return connector.connectToHost(hosts.getFirst());
        }
        CompletableFuture<Boolean> decision = new CompletableFuture<>();
        List<CompletableFuture<Backend>> attempts = new ArrayList<>();
        for (String host : hosts) {
            CompletableFuture<Backend> attempt = new CompletableFuture<>();
            attempts.add(attempt);
            Thread.startVirtualThread(() -> {
                try {
                    attempt.complete(connector.connectToHost(host));
                    var _ = decision.completeOnTimeout(true, GRACE_MILLIS, TimeUnit.MILLISECONDS);
                } catch (SQLException | RuntimeException | Error failure) {
                    attempt.completeExceptionally(failure);
                }
            });
        }
        var _ = CompletableFuture.allOf(attempts.toArray(CompletableFuture[]::new))
                .handle((_, _) -> decision.complete(true));
        decision.join();
        CompletableFuture<@Nullable Backend> selection = new CompletableFuture<>();
        for (CompletableFuture<Backend> attempt : attempts) {
            var _ = attempt.thenAcceptBoth(selection, (backend, best) -> {
                if (!backend.equals(best)) {
                    backend.connection().close();
                }
            });
        }
        List<Backend> primaries = attempts.stream()
                .filter(attempt -> attempt.state() == CompletableFuture.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .toList();
        if (primaries.isEmpty()) {
            throw combineFailures(
                    attempts.stream().map(CompletableFuture::exceptionNow).toList());
        }
        Backend best = null;
        try {
            best = primaries.size() == 1 ? primaries.getFirst() : selectByTimeline(primaries, timelines);
            return best;
        } finally {
            selection.complete(best);
        }
    }

    private static Backend selectByTimeline(List<Backend> primaries, TimelineReader timelines) throws SQLException {
        TreeMap<Integer, Backend> primariesByTimeline = new TreeMap<>();
        for (Backend primary : primaries) {
            primariesByTimeline.putIfAbsent(timelines.readTimeline(primary.host()), primary);
        }
        return Objects.requireNonNull(primariesByTimeline.lastEntry()).getValue();
    }

    /** Keeps the SQLSTATE of a server that has answered, such as that of a wrong password. */
    private static SQLException combineFailures(List<Throwable> failures) {
        return new SQLException(
                failures.stream().map(Throwable::getMessage).distinct().collect(Collectors.joining("; ")),
                failures.stream()
                        .map(failure -> failure instanceof SQLException exception ? exception.getSQLState() : null)
                        .filter(state -> state != null && !state.startsWith("08"))
                        .findFirst()
                        .orElse(SqlState.CONNECTION_FAILURE.getCode()));
    }
}
