package io.livemirror.query;

import static io.livemirror.cluster.snapshot.SnapshotOptions.NO_MIN_TIMESTAMP;
import static io.livemirror.cluster.snapshot.SnapshotOptions.NO_STALENESS_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.SortKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Tests which snapshot a query reads, and when it is refused. */
final class SnapshotRulesTest extends QueryTestBase {
    @Test
    void readsAtTheMinimumWatermark() {
        cluster.insertRows(1000, 10, 0);
        cluster.commitTransaction(2, 2000, builder -> builder.truncate(TestQueryCluster.TABLE));
        QueryResult result = startQuery(ALL_ROWS);
        assertThat(result.waitForSnapshot()).hasValue(1000);
        assertIdRange(result, 30);
    }

    @Test
    void refusesStaleSnapshotAndNamesTheSlowestSource() {
        cluster.insertRows(1000, 10, 0);
        cluster.advanceWatermark(1, 81_500);
        cluster.advanceWatermark(3, 81_500);
        cluster.sourceClockMicros = 81_500;
        assertFails(
                startQuery(ALL_ROWS, new SnapshotOptions(50_000, 0, NO_MIN_TIMESTAMP, List.of(), List.of()), null),
                SqlState.SNAPSHOT_TOO_OLD,
                "lag=80.5ms",
                "max_staleness=50ms",
                "source_2");
        QueryResult partial = startQuery(
                ALL_ROWS, new SnapshotOptions(50_000, 0, NO_MIN_TIMESTAMP, List.of(), List.of("source_2")), null);
        assertThat(readIds(partial)).hasSize(20);
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(1000);

        QueryResult waiting = startQuery(
                ALL_ROWS, new SnapshotOptions(50_000, 60_000_000, NO_MIN_TIMESTAMP, List.of(), List.of()), null);
        cluster.advanceWatermark(2, 31_500);
        assertThat(waiting.waitForSnapshot()).hasValue(31_500);
    }

    @Test
    void waitsForTheMinimumTimestampUntilCancelled() {
        cluster.insertRows(1000, 10, 0);
        SnapshotOptions options = new SnapshotOptions(NO_STALENESS_LIMIT, 0, 5000, List.of(), List.of());
        QueryResult cancelled = startQuery(ALL_ROWS, options, null);
        QueryResult waiting = startQuery(ALL_ROWS, options, null);
        cancelled.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "timeout"));
        assertFails(cancelled, SqlState.QUERY_CANCELED, "timeout");
        TestQueryCluster.IDS.forEach(sourceId -> cluster.advanceWatermark(sourceId, 5000));
        assertThat(waiting.waitForSnapshot()).hasValue(5000);
    }

    @Test
    void waitsForTheReplayOfASavedFirstTransaction() {
        cluster.hasSavedTransactions = true;
        AtomicInteger waitCount = new AtomicInteger();
        // Each wait takes at least 1 ms, and a source that has saved nothing is awaited for 250 ms.
        cluster.waitListener = () -> {
            if (waitCount.incrementAndGet() == 300) {
                cluster.insertRows(1000, 10, 0);
            }
        };

        assertIdRange(startQuery(ALL_ROWS), 30);
    }

    @Test
    void namesSourceThatIsNotReadyUnlessItIsStaged() {
        cluster.advanceWatermark(1, 9000);
        cluster.advanceWatermark(2, 9000);
        assertFails(startQuery(ALL_ROWS), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source_3", "no watermark");
        cluster.horizonMicros = 8000;
        cluster.advanceWatermark(3, 1000);
        assertFails(startQuery(ALL_ROWS), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source_3", "not caught up");
        cluster.commitTransaction(3, 9000, builder -> builder.beginLoad(TestQueryCluster.TABLE));
        assertFails(startQuery(ALL_ROWS), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source_3", "item", "incomplete");
        cluster.setStaged(3, true);
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(9000);
        assertFails(
                startQuery(
                        ALL_ROWS,
                        new SnapshotOptions(NO_STALENESS_LIMIT, 0, NO_MIN_TIMESTAMP, List.of("missing"), List.of()),
                        null),
                SqlState.UNDEFINED_OBJECT,
                "missing");
    }

    @Test
    void finishedSourcesDoNotHoldTheSnapshotBack() {
        cluster.insertRows(1000, 10, 0);
        cluster.advanceWatermark(1, SourceWatermark.FINISHED_WATERMARK);
        cluster.advanceWatermark(2, SourceWatermark.FINISHED_WATERMARK);
        cluster.advanceWatermark(3, 7000);
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(7000);
        cluster.advanceWatermark(3, SourceWatermark.FINISHED_WATERMARK);
        assertIdRange(startQuery(ALL_ROWS), 30);
    }

    @Test
    void fastClockDoesNotRaiseTheTimestampOfFinishedSources() {
        cluster.insertRows(1000, 10, 0);
        cluster.sourceClockMicros = 5000;
        TestQueryCluster.IDS.forEach(
                sourceId -> cluster.advanceWatermark(sourceId, SourceWatermark.FINISHED_WATERMARK));
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(1_005_000);
    }

    @Test
    void timestampDoesNotDecreaseWhenTheMostAdvancedReplicaIsLost() {
        cluster.insertRows(1000, 10, 0);
        cluster.advanceWatermark(1, 2000);
        cluster.advanceWatermark(3, 2000);
        // Of the two replicas of source 2, only the one that is not preferred has applied the snapshot.
        cluster.getStore(3, 2).advanceWatermark(2000);
        QueryResult first = startQuery(ALL_ROWS);
        assertThat(first.waitForSnapshot()).hasValue(2000);
        assertIdRange(first, 30);

        cluster.unreachableNodeIds.add(3);
        QueryResult second = startQuery(ALL_ROWS);
        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                .execute(() -> cluster.getStore(2, 2).advanceWatermark(2000));
        assertThat(second.waitForSnapshot()).hasValue(2000);
    }

    @Test
    void transactionKeepsItsSnapshotBeyondTheHorizon() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        try (TransactionSnapshot transaction = cluster.services.get(1).createTransactionSnapshot()) {
            assertIdRange(startQuery(ALL_ROWS, SnapshotOptions.DEFAULT, transaction), 30);
            cluster.discardHistory(2000);
            assertIdRange(startQuery(ALL_ROWS), 0);
            assertIdRange(startQuery(ALL_ROWS, SnapshotOptions.DEFAULT, transaction), 30);
            cluster.sourceClockMicros = 2000;
            assertFails(
                    startQuery(
                            ALL_ROWS, new SnapshotOptions(500, 0, NO_MIN_TIMESTAMP, List.of(), List.of()), transaction),
                    SqlState.SNAPSHOT_TOO_OLD,
                    "lag=1ms");
            assertThat(cluster.services.get(2).listPins())
                    .extracting(PinStatus::timestampMicros)
                    .contains(1000L);
        }
        waitUntil(() -> cluster.services.get(2).listPins().isEmpty());
    }

    @Test
    void asOfTimestampReadsBelowTheHorizonOnlyWhileATransactionPinsIt() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        SnapshotOptions asOf = new SnapshotOptions(NO_STALENESS_LIMIT, 0, NO_MIN_TIMESTAMP, List.of(), List.of(), 1000);
        try (TransactionSnapshot transaction = cluster.services.get(1).createTransactionSnapshot()) {
            assertIdRange(startQuery(ALL_ROWS, SnapshotOptions.DEFAULT, transaction), 30);
            cluster.discardHistory(2000);
            assertIdRange(startQuery(ALL_ROWS), 0);
            assertIdRange(startQuery(ALL_ROWS, asOf, null), 30);
        }
        waitUntil(() -> cluster.services.values().stream()
                .allMatch(service -> service.listPins().isEmpty()));
        assertFails(startQuery(ALL_ROWS, asOf, null), SqlState.SERIALIZATION_FAILURE, "no longer available");
    }

    @Test
    void namesTheSourceBehindHorizonsThatTheGatewayDoesNotKnow() {
        cluster.insertRows(1000, 10, 0);
        for (int nodeId : List.of(2, 3)) {
            cluster.getStore(nodeId, 2).advanceWatermark(2000);
            cluster.getStore(nodeId, 2).advanceHorizon(2000);
        }
        assertFails(startQuery(ALL_ROWS), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "\"source_1\" has not caught up");
    }

    @Test
    void waitsForReportsIfItsViewIsOlderThanAHorizon() {
        cluster.insertRows(1000, 10, 0);
        for (int nodeId : List.of(2, 3)) {
            cluster.getStore(nodeId, 2).advanceWatermark(2000);
            cluster.getStore(nodeId, 2).advanceHorizon(2000);
        }
        cluster.waitListener = () -> List.of(1, 3).forEach(sourceId -> cluster.advanceWatermark(sourceId, 2000));
        try (QueryResult refused = startQuery(new PlanNode.Sort(ALL_ROWS, List.of(new SortKey(0, false, false))))) {
            assertThatThrownBy(refused::waitForSnapshot)
                    .isInstanceOfSatisfying(
                            StatementRestartException.class,
                            restart -> assertThatThrownBy(() -> restart.checkTimeout(Long.MAX_VALUE))
                                    .hasMessageContaining("has not caught up"));
        }
        QueryResult result = startQuery(ALL_ROWS);
        assertThat(result.waitForSnapshot()).hasValue(2000);
        assertIdRange(result, 30);
    }

    @Test
    void restartsWithoutASourceThatIsDroppedWhileTheQueryWaitsForIt() {
        cluster.insertRows(1000, 10, 0);
        cluster.network.dropMessages(message -> {
            if (message.type() == MessageType.START) {
                cluster.dropSource(2);
            }
            return false;
        });
        assertThatThrownBy(startQuery(new Gather(SCAN, List.of("source_2"), false))::waitForSnapshot)
                .isInstanceOf(StatementRestartException.class);
        assertIdRange(startQuery(new Gather(SCAN, List.of("source_2"), false)), 0);
    }

    @Test
    void refusesAWatermarkWhoseCatalogVersionItLacks() {
        cluster.insertRows(1000, 10, 0);
        cluster.savedCatalogVersion = cluster.getCatalog().version() + 1;
        assertFails(
                startQuery(ALL_ROWS, new SnapshotOptions(50_000, 0, NO_MIN_TIMESTAMP, List.of(), List.of()), null),
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot load version");
    }

    @Test
    void confirmsTheCatalogIfAllSourcesAreFinished() {
        cluster.insertRows(1000, 10, 0);
        cluster.setStaged(3, true);
        cluster.confirmationListener = () -> cluster.setStaged(3, false);
        assertIdRange(startQuery(new Gather(SCAN, List.of("source_3"), false)), 0);
        cluster.advanceWatermark(1, SourceWatermark.FINISHED_WATERMARK);
        cluster.advanceWatermark(2, SourceWatermark.FINISHED_WATERMARK);
        assertThatThrownBy(startQuery(ALL_ROWS)::waitForSnapshot).isInstanceOf(StatementRestartException.class);
    }

    @Test
    void refusesAnyLimitWhileASourceClockIsAhead() {
        cluster.insertRows(1000, 10, 0);
        cluster.clockSkewMicros = 1_000_000;
        for (long limitMicros : new long[] {50_000, 1_500_000}) {
            assertFails(
                    startQuery(
                            ALL_ROWS,
                            new SnapshotOptions(limitMicros, 0, NO_MIN_TIMESTAMP, List.of(), List.of()),
                            null),
                    SqlState.SNAPSHOT_TOO_OLD,
                    "unknown",
                    "clock skew",
                    "1000ms ahead");
        }
        assertIdRange(startQuery(ALL_ROWS), 30);
    }

    @Test
    void activatedSourceJoinsOnlyAtThePreviousTimestamp() {
        cluster.insertRows(1000, 10, 0);
        cluster.setStaged(3, true);
        cluster.advanceWatermark(1, 301_000);
        cluster.advanceWatermark(2, 301_000);
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(301_000);
        cluster.setStaged(3, false);
        assertThat(startQuery(
                                ALL_ROWS,
                                new SnapshotOptions(
                                        NO_STALENESS_LIMIT, 0, NO_MIN_TIMESTAMP, List.of("source_3"), List.of()),
                                null)
                        .waitForSnapshot())
                .hasValue(1000);
        cluster.waitListener = () -> cluster.advanceWatermark(3, 302_000);
        assertThat(startQuery(ALL_ROWS).waitForSnapshot()).hasValue(301_000);
    }

    @Test
    void choosesNewSnapshotWhenEveryHorizonHasPassedTheFirst() {
        cluster.insertRows(1000, 10, 0);
        AtomicBoolean hasDiscarded = new AtomicBoolean();
        cluster.network.dropMessages(message -> {
            if (message.type() == MessageType.START && !hasDiscarded.getAndSet(true)) {
                cluster.discardHistory(2000);
            }
            return false;
        });
        QueryResult result = startQuery(new Gather(SCAN, List.of("source_2"), false));
        assertThat(result.waitForSnapshot()).hasValue(2000);
        assertIdRange(result, 0);
    }
}
