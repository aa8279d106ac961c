package io.livemirror.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 2 answers polls, while its scans and its disk probe block. */
final class StalledDiskTest extends QueryTestBase {
    @Test
    void blockedFragmentMovesOnceAnotherReplicaIsReachable() throws IOException, InterruptedException {
        cluster.insertRows(1000, 10, 0);
        // Opening a named pipe for writing blocks until it has a reader.
        Path pipe = Files.createDirectories(cluster.getSpillDirectory(2)).resolve(DiskProbe.FILE_NAME);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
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

    private long countMessages(MessageType type) {
        return cluster.network.sentMessages.stream()
                .filter(message -> message.senderId() == 2 && message.type() == type)
                .count();
    }
}
