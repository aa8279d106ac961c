package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.IoScheduler;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node answers polls, while its scans and its disk probe block. */
final class StalledDiskTest extends QueryTestBase {
    @Test
    void blockedFragmentMovesOnceAnotherReplicaIsReachable() throws IOException, InterruptedException {
        cluster.insertRows(1000, 10, 0);
        Path pipe = blockDiskProbe(2);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(2, 2, rowGroups -> {
            stallEnd.join();
            return rowGroups;
        });
        cluster.unreachableNodeIds.add(3);
        cluster.network.sentMessages.clear();
        try (QueryResult result = startQuery(ALL_ROWS)) {
            // The gateway polls once a tick, so the probe has timed out by then.
            waitUntil(() -> countMessages(MessageType.RESULT) > 5 * QueryService.TICKS_PER_SECOND);
            assertThat(countMessages(MessageType.FAILURE)).isZero();

            cluster.unreachableNodeIds.clear();
            waitUntil(() -> countMessages(MessageType.FAILURE) > 0);
            assertIdRange(result, 30);
        } finally {
            stallEnd.complete(true);
            new RandomAccessFile(pipe.toFile(), "rw").close();
        }
    }

    @Test
    void fragmentMovesWhileItsDownloadIsStalled() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(2, 2, rowGroups -> {
            IoScheduler.DOWNLOADS.runRequest(1, stallEnd::join);
            return rowGroups;
        });
        cluster.network.sentMessages.clear();
        try (QueryResult result = startQuery(ALL_ROWS)) {
            waitUntil(() -> countMessages(MessageType.FAILURE) > 0);
            assertIdRange(result, 30);
        } finally {
            stallEnd.complete(true);
        }
    }

    /** A read from a directory store's hung mount is no download. Node 1 is the gateway. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void blockedScanMovesWhileTheStoreIsUnavailable(int nodeId) {
        cluster.insertRows(1000, 10, 0);
        cluster.isStoreUnavailable = true;
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(nodeId, nodeId, rowGroups -> {
            IoClass.runBlocking(stallEnd::join);
            return rowGroups;
        });
        try (QueryResult result = startQuery(new PlanNode.Gather(SCAN, List.of("source_" + nodeId), false))) {
            assertThat(CompletableFuture.supplyAsync(() -> readIds(result).length))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(10);
        } finally {
            stallEnd.complete(true);
        }
    }

    /** The first query starts again. The second one streams the other nodes' rows meanwhile, so it cannot. */
    @Test
    void gatewayLeavesItsOwnStalledDownload() {
        cluster.insertRows(1000, 10, 0);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(1, 1, rowGroups -> {
            IoScheduler.DOWNLOADS.runRequest(1, () -> IoClass.runBlocking(stallEnd::join));
            return rowGroups;
        });
        try {
            for (int rowCount : List.of(10, 30)) {
                PlanNode plan = rowCount == 10 ? new PlanNode.Gather(SCAN, List.of("source_1"), false) : ALL_ROWS;
                assertThat(CompletableFuture.supplyAsync(() -> readIds(startQuery(plan)).length))
                        .succeedsWithin(Duration.ofSeconds(60))
                        .isEqualTo(rowCount);
            }
        } finally {
            stallEnd.complete(true);
        }
    }

    /** The first row is from a remote source, so the query cannot start again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayLeavesItsOwnStalledDownloadAfterTheFirstRow(boolean isJoin) {
        cluster.insertRows(1000, 10, 0);
        cluster.hasUncachedData = true;
        CompletableFuture<Boolean> firstRow = new CompletableFuture<>();
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(1, 1, rowGroups -> {
            IoClass.runBlocking(firstRow::join);
            IoScheduler.DOWNLOADS.runRequest(1, () -> IoClass.runBlocking(stallEnd::join));
            return rowGroups;
        });
        List<JoinKey> keys = List.of(new JoinKey(0, 0, JoinKey.NullMode.NO_MATCH));
        PlanNode fragment = isJoin ? new PlanNode.Join(SCAN, SCAN, JoinType.SEMI, keys, null, null, true) : SCAN;
        try (QueryResult result = startQuery(new PlanNode.Gather(fragment, null, false))) {
            int firstRowCount = result.readBatch().rowCount();
            firstRow.complete(true);
            assertThat(CompletableFuture.supplyAsync(() -> readIds(result).length))
                    .succeedsWithin(Duration.ofSeconds(60))
                    .isEqualTo(30 - firstRowCount);
        } finally {
            firstRow.complete(true);
            stallEnd.complete(true);
        }
    }

    @Test
    void fragmentLeavesEachNodeOnceWhileAllDownloadsAreStalled() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        AtomicInteger attemptCount = new AtomicInteger();
        for (int nodeId : List.of(2, 3)) {
            cluster.interceptScans(nodeId, 2, rowGroups -> {
                attemptCount.incrementAndGet();
                IoScheduler.DOWNLOADS.runRequest(1, () -> IoClass.runBlocking(stallEnd::join));
                return rowGroups;
            });
        }
        cluster.network.sentMessages.clear();
        try (QueryResult result = startQuery(ALL_ROWS)) {
            // The gateway polls once a tick, so node 2's second attempt has been blocked for over 3 s by then.
            waitUntil(() -> countMessages(MessageType.RESULT) > 8 * QueryService.TICKS_PER_SECOND);
            assertThat(attemptCount).hasValue(3);
            stallEnd.complete(true);
            assertIdRange(result, 30);
        } finally {
            stallEnd.complete(true);
        }
    }

    @Test
    void blockedGatewayFailsItsQueryButNotAnIdleCursor() throws IOException, InterruptedException {
        cluster.insertRows(1000, 10_000, 400);
        QueryResult cursor = startQuery(new PlanNode.Gather(SCAN, List.of("source_2"), false));
        cursor.waitForSnapshot();
        Path pipe = blockDiskProbe(1);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(1, 1, rowGroups -> {
            stallEnd.join();
            return rowGroups;
        });
        try (QueryResult result = startQuery(new PlanNode.Gather(SCAN, List.of("source_1"), false))) {
            assertFails(result, SqlState.IO_ERROR, "node 1 has stalled", "another node");
        } finally {
            stallEnd.complete(true);
            new RandomAccessFile(pipe.toFile(), "rw").close();
        }
        assertThat(readIds(cursor)).hasSize(10_000);
    }

    /** Opening a named pipe for writing blocks until it has a reader. */
    private Path blockDiskProbe(int nodeId) throws IOException, InterruptedException {
        Path pipe = Files.createDirectories(cluster.getSpillDirectory(nodeId)).resolve(DiskProbe.FILE_NAME);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        return pipe;
    }

    private long countMessages(MessageType type) {
        return cluster.network.sentMessages.stream()
                .filter(message -> message.senderId() == 2 && message.type() == type)
                .count();
    }
}
