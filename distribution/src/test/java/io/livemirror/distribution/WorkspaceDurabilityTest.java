package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.workspace.TableFileStore;
import io.livemirror.cluster.workspace.TableFileWriter;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.S3ObjectStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records the commits of writers on every node while nodes are killed, and checks the cluster and a restored backup against them. */
class WorkspaceDurabilityTest {
    private static final String IS_WHOLE =
            "SELECT (SELECT count(*) FROM w.entry) = (SELECT sum(entry_count) FROM w.total)";

    @TempDir
    Path directory;

    private final AtomicInteger nextId = new AtomicInteger();
    private final Set<String> committedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> unknownIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopping;

    @Test
    void commitsSurviveKillsAndRestore() throws Exception {
        Path restoredDirectory = directory.resolve("restored");
        String backups = directory.resolve("backups").toString();
        Set<String> backedUpIds;
        try (TestCluster cluster = new TestCluster();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.execute(
                    "CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.entry (id int); CREATE TABLE w.total AS SELECT -1 AS id, 0 AS entry_count");
            List<Future<Boolean>> writers = IntStream.rangeClosed(1, 3)
                    .mapToObj(nodeId -> executor.submit(() -> runWriter(cluster, nodeId)))
                    .toList();
            try {
                for (int nodeId = 1; nodeId <= 3; nodeId++) {
                    waitForCommits();
                    ProcessHandle process =
                            ProcessHandle.of(cluster.getNode(nodeId).pid()).orElseThrow();
                    process.destroyForcibly();
                    process.onExit().get();
                    waitForCommits();
                    cluster.startStoppedNodes();
                }
                backedUpIds = Set.copyOf(committedIds);
                Commands.runLivemirror(
                                "backup",
                                "--server",
                                "127.0.0.1:" + cluster.getNode(1).httpPort(),
                                "--to",
                                backups)
                        .requireSuccess();
            } finally {
                isStopping = true;
            }
            for (Future<Boolean> writer : writers) {
                assertThat(writer.get()).isTrue();
            }
            cluster.getProcesses().kill();
            cluster.startStoppedNodes();
            checkRows(cluster, committedIds);
        }
        Commands.runLivemirror(
                        "restore",
                        "--from",
                        backups,
                        "--to",
                        restoredDirectory.resolve("objects").toString())
                .requireSuccess();
        try (TestCluster restored = new TestCluster(restoredDirectory, 1, "1g")) {
            checkRows(restored, backedUpIds);
        }
    }

    @Test
    void anotherNodeReadsFilesFromS3() throws Exception {
        ColumnSchema column = new ColumnSchema(1, "id", DataType.BIGINT, false, null);
        TableSchema table = new TableSchema(1, 1, "w", "t", List.of(column), List.of());
        long memoryBytes = 64 << 20;
        BufferPool pool = new BufferPool(memoryBytes, () -> memoryBytes);
        MemoryPool memory = new MemoryPool(memoryBytes, memoryBytes);
        try (TestS3 s3 = new TestS3();
                ObjectStore first = new S3ObjectStore(s3.getSettings(), directory.resolve("first"));
                ObjectStore second = new S3ObjectStore(s3.getSettings(), directory.resolve("second"));
                TableFileStore firstFiles = new TableFileStore(1, first, pool);
                TableFileStore secondFiles = new TableFileStore(2, second, pool);
                TableFileWriter writer =
                        new TableFileWriter(firstFiles, firstFiles.openLease(), table, "t", memory, _ -> {});
                TableFileWriter rewriter =
                        new TableFileWriter(secondFiles, secondFiles.openLease(), table, "t", memory, _ -> {})) {
            writer.submitRows(
                    table.columns(),
                    0,
                    () -> List.of(new Batch(
                            new ColumnVector[] {
                                new LongVector(LongStream.range(0, 500_000).toArray(), null)
                            },
                            500_000)));
            rewriter.submitRewrite(writer.waitForFiles(), BitSet.valueOf(new long[] {1}));
            assertThat(secondFiles.computeStatistics(rewriter.waitForFiles(), column))
                    .isEqualTo(new ColumnStatistics(1, 499_999, false));
        }
    }

    private void waitForCommits() throws Exception {
        int expectedCount = committedIds.size() + 10;
        waitUntil(() -> assertThat(committedIds.size()).isGreaterThan(expectedCount));
    }

    private void checkRows(TestCluster cluster, Set<String> requiredIds) throws Exception {
        assertThat(cluster.queryRows(IS_WHOLE)).containsExactly("t");
        assertThat(cluster.queryRows("TABLE w.entry"))
                .doesNotHaveDuplicates()
                .containsAll(requiredIds)
                .allMatch(id -> committedIds.contains(id) || unknownIds.contains(id));
    }

    /** Returns whether it has committed anything. */
    private boolean runWriter(TestCluster cluster, int nodeId) throws Exception {
        boolean hasCommitted = false;
        while (!isStopping) {
            int id = nextId.getAndIncrement();
            try (Connection connection = cluster.connect(nodeId)) {
                int minCount = committedIds.size();
                assertThat(Sql.queryRows(connection, IS_WHOLE + " AND (SELECT count(*) FROM w.entry) >= " + minCount))
                        .containsExactly("t");
                unknownIds.add(Integer.toString(id));
                Sql.execute(
                        connection,
                        "INSERT INTO w.entry VALUES (" + id + "); "
                                + (id % 2 == 0
                                        ? "INSERT INTO w.total VALUES (0, 1)"
                                        : "UPDATE w.total SET entry_count = entry_count + 1 WHERE id = -1"));
                committedIds.add(Integer.toString(id));
                hasCommitted = true;
            } catch (SQLException e) {
                if (e.getSQLState().equals("40001")) {
                    unknownIds.remove(Integer.toString(id));
                } else if (e.getSQLState().startsWith("08")) {
                    Thread.sleep(50);
                } else {
                    throw e;
                }
            }
        }
        return hasCommitted;
    }
}
