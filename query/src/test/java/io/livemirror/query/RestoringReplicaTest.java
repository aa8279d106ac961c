package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.storage.SnapshotPin;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node never finishes opening a named snapshot, and the others finish only after several refusals. */
final class RestoringReplicaTest extends QueryTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void queryReadsTheReplicaThatOpensTheSnapshot(int stalledNodeId) {
        cluster.insertRows(1000, 10, 0);
        cluster.services.forEach((nodeId, service) -> {
            AtomicInteger attemptCount = new AtomicInteger();
            service.setNamedSnapshots((_, sourceId) -> {
                if (nodeId == stalledNodeId || attemptCount.incrementAndGet() <= 6) {
                    return PinResult.Refusal.RESTORING;
                }
                SnapshotPin pin = cluster.getStore(nodeId, sourceId).pinSnapshot(1000);
                return new PinResult.Pinned(pin, pin::close);
            });
        });
        NamedSnapshot snapshot = new NamedSnapshot(1, "earlier", 1000, NamedSnapshot.State.READY, 0, null);

        try (QueryResult result = startQuery(ALL_ROWS, SnapshotOptions.DEFAULT.withNamedSnapshot(snapshot), null)) {
            assertThat(CompletableFuture.runAsync(() -> assertIdRange(result, 30)))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
