package io.livemirror.workload.peer;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.WorkloadKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Loads each source of a peer on its own connection, with one thread per processor. */
final class ParallelLoad {
    /** Loads one table of one source. */
    @FunctionalInterface
    interface TableLoader {
        void loadTable(Connection connection, Table table, int sourceIndex) throws SQLException;
    }

    private ParallelLoad() {}

    static void loadSources(Peer peer, int sourceCount, TableLoader loader) {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            IntStream.range(0, sourceCount)
                    .mapToObj(sourceIndex ->
                            CompletableFuture.runAsync(() -> loadSource(peer, sourceIndex, loader), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    static LivemirrorException wrapFailure(SQLException exception) {
        return new LivemirrorException(
                SqlState.CONNECTION_FAILURE, "the peer failed: " + exception.getMessage(), exception);
    }

    private static void loadSource(Peer peer, int sourceIndex, TableLoader loader) {
        try (Connection connection = peer.openConnection()) {
            for (Table table : WorkloadKind.DEFAULT.getTables()) {
                loader.loadTable(connection, table, sourceIndex);
            }
        } catch (SQLException exception) {
            throw wrapFailure(exception);
        }
    }
}
