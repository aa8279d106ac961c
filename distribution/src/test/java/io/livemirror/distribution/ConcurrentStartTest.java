package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.local.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several {@code cluster start} commands on one directory at once. */
class ConcurrentStartTest {
    @Test
    void eachStartWaitsForTheOneProcessThatStopEnds(@TempDir Path directory) throws Exception {
        Commands.runLivemirror("--version").requireSuccess();
        LocalClusterOptions options = new LocalClusterOptions(1, FreePorts.findBasePort(), "1g").withStopsWithCaller();
        Callable<Long> start = () -> {
            NodeStatus node = new LocalCluster(directory).start(options).getFirst();
            try (Connection connection = DriverManager.getConnection(node.formatJdbcUrl())) {
                assertThat(Sql.queryRows(connection, "SELECT 1")).containsExactly("1");
            }
            return node.pid();
        };
        Set<Long> pids = new HashSet<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Long> result : executor.invokeAll(Collections.nCopies(3, start))) {
                pids.add(result.get());
            }
        } finally {
            new LocalCluster(directory).stop();
        }

        assertThat(pids).hasSize(1);
        assertThat(Files.readString(directory.resolve("logs/node-1.log"))).containsOnlyOnce("Node 1 is starting");
        assertThat(new LocalCluster(directory).getStatus()).noneMatch(NodeStatus::running);
    }
}
