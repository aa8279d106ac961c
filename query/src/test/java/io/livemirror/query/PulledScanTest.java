package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.PruningSample;
import io.livemirror.storage.SnapshotPin;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes pull a scan's stripes. Each row must arrive once, although units move, run twice, and lose their nodes. */
class PulledScanTest extends QueryTestBase {
    private static final int ROWS_PER_SOURCE = 6_400;
    private static final int ROW_COUNT = 3 * ROWS_PER_SOURCE;
    private static final int STRIPE_ROW_COUNT = 100;

    /** A sort makes the fragment one whose rows count only once it is complete. */
    private static final PlanNode FRAGMENT = new PlanNode.Sort(createScan(0), List.of(new SortKey(0, false, false)));

    private final PlanNode plan = new PlanNode.Gather(FRAGMENT, null, false);

    @BeforeEach
    void insertRows() {
        cluster.raiseFeatureLevel();
        cluster.insertRows(100, ROWS_PER_SOURCE, 1);
    }

    @Test
    void bothReplicasPullOneSource() {
        PlanNode oneSource = new PlanNode.Gather(FRAGMENT, List.of("source_2"), false);
        try (QueryResult result = startPulledQuery(oneSource)) {
            assertThat(readIds(result)).hasSize(ROWS_PER_SOURCE).doesNotHaveDuplicates();
            Map<String, Long> counters = result.getStatistics().getCounters(oneSource);
            assertThat(counters.get("Fragments moved")).isBetween(1L, counters.get("Fragments pulled") - 1);
        }
    }

    /** Node 2 answers polls, so no timeout moves its work. */
    @Test
    void otherReplicaTakesAndRepeatsTheUnitsOfABlockedNode() {
        isAnalyzed = false;
        CompletableFuture<Void> mayScan = blockScans(2);
        try (QueryResult result = startPulledQuery(plan)) {
            assertIdRange(result, ROW_COUNT);
        } finally {
            mayScan.complete(null);
        }
        assertThat(cluster.network.sentMessages)
                .anyMatch(message -> message.receiverId() == 2 && message.type() == MessageType.CANCEL);
    }

    @Test
    void replicasPullFromScanWorkers() throws InterruptedException {
        cluster.addScanWorker(4);
        waitUntil(() -> runAnalyzedQuery().containsKey("Fragments on scan workers"));
        // The only worker owns all stripes.
        assertThat(runAnalyzedQuery()).containsKey("Fragments moved");
    }

    /** Each source has four blocks of ascending ids. */
    @ParameterizedTest
    @CsvSource({"0, 1", "13000, 0.5", "100000, 0.03125"})
    void sampleFindsTheBlocksThatPruningLeaves(long minId, double expectedFraction) {
        try (SnapshotPin pin = cluster.getStore(1, 1).pinSnapshot(100)) {
            assertThat(PruningSample.estimateScannedFraction(createScan(minId), new PinnedSource(1, "", pin)))
                    .isEqualTo(expectedFraction);
        }
    }

    private static PlanNode.TableScan createScan(long minId) {
        return new PlanNode.TableScan(
                TestQueryCluster.TABLE,
                List.of(0),
                1,
                new Expression.Comparison(
                        ComparisonOperator.GREATER_OR_EQUAL,
                        new Expression.ColumnReference(0, DataType.BIGINT),
                        Literal.ofLong(DataType.BIGINT, minId)));
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    /** The seed chooses a node, the message at which it fails, how it fails, and whether there are scan workers. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRowArrivesOnceAlthoughANodeIsKilledOrPaused(int seed) throws InterruptedException {
        Random random = new Random(1000L * seed);
        boolean hasWorkers = seed % 2 == 1;
        if (hasWorkers) {
            cluster.addScanWorker(4);
            cluster.addScanWorker(5);
            waitUntil(() -> runAnalyzedQuery().containsKey("Fragments on scan workers"));
        }
        int nodeId = 2 + random.nextInt(hasWorkers ? 4 : 2);
        AtomicInteger remainingCount = new AtomicInteger(random.nextInt(hasWorkers ? 6 : 3));
        boolean isKilled = random.nextBoolean();
        CompletableFuture<Void> fault = new CompletableFuture<>();
        Predicate<TestNetwork.Message> isLost = message -> {
            if (message.involvesNode(nodeId) && message.type() != null && remainingCount.getAndDecrement() <= 0) {
                fault.complete(null);
            }
            return fault.isDone() && message.involvesNode(nodeId);
        };
        CompletableFuture<Void> disconnection = fault.thenRunAsync(() -> {
            if (isKilled) {
                cluster.network.reportDisconnection(nodeId);
            }
        });
        isAnalyzed = random.nextInt(4) == 0;
        cluster.network.dropMessages(isLost);
        while (!fault.isDone()) {
            assertIdRange(startPulledQuery(plan), ROW_COUNT);
        }
        disconnection.join();
        assertIdRange(startPulledQuery(plan), ROW_COUNT);
        // A paused node continues with the fragments that it had.
        cluster.network.dropMessages(_ -> false);
        assertIdRange(startPulledQuery(plan), ROW_COUNT);
    }

    private CompletableFuture<Void> blockScans(int nodeId) {
        CompletableFuture<Void> mayScan = new CompletableFuture<>();
        for (int sourceId : List.of(nodeId - 1, nodeId)) {
            cluster.interceptScans(nodeId, sourceId, views -> {
                mayScan.join();
                return views;
            });
        }
        return mayScan;
    }

    private Map<String, Long> runAnalyzedQuery() {
        try (QueryResult result = startPulledQuery(plan)) {
            assertIdRange(result, ROW_COUNT);
            return result.getStatistics().getCounters(plan);
        }
    }

    private QueryResult startPulledQuery(PlanNode root) {
        return cluster.services
                .get(1)
                .startQuery(new QueryRequest(
                        root,
                        cluster.getCatalog(),
                        EvaluationContext.UTC,
                        _ -> List.of(),
                        SnapshotOptions.DEFAULT,
                        _ -> ROW_COUNT,
                        null,
                        false,
                        0,
                        0,
                        isAnalyzed,
                        STRIPE_ROW_COUNT,
                        QueryOwner.SYSTEM));
    }
}
