package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.TableScan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link TestQueryCluster}, and runs its queries on node 1. */
@Timeout(120)
abstract class QueryTestBase {
    static final int MAX_RUNNING_QUERIES = 2;
    static final TableScan SCAN = new TableScan(TestQueryCluster.TABLE, List.of(0, 1), 2, null);
    static final PlanNode ALL_ROWS = new Gather(SCAN, null, false);

    TestQueryCluster cluster;
    long estimatedRowCount;
    long memoryLimitBytes;
    boolean isAggregateCacheEnabled;
    boolean isAnalyzed = true;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestQueryCluster(directory, MAX_RUNNING_QUERIES);
    }

    @AfterEach
    void checkForLeaks() throws InterruptedException {
        try (TestQueryCluster _ = cluster) {
            QueryService gateway = cluster.services.get(1);
            waitUntil(() ->
                    gateway.getReservedMemoryBytes() == 0 && gateway.listPins().isEmpty());
        }
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the wait for a condition")
                    .isLessThan(Duration.ofSeconds(25));
            Thread.sleep(5);
        }
    }

    QueryResult startQuery(PlanNode plan) {
        return startQuery(plan, SnapshotOptions.DEFAULT, null);
    }

    QueryResult startQuery(PlanNode plan, SnapshotOptions options, TransactionSnapshot transaction) {
        return cluster.services
                .get(1)
                .startQuery(new QueryRequest(
                        plan,
                        cluster.getCatalog(),
                        EvaluationContext.UTC,
                        _ -> List.of(),
                        options,
                        _ -> estimatedRowCount,
                        transaction,
                        isAggregateCacheEnabled,
                        memoryLimitBytes,
                        0,
                        isAnalyzed));
    }

    /** Returns the sorted values of the first column. */
    static long[] readIds(QueryResult result) {
        LongStream.Builder ids = LongStream.builder();
        for (Batch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
            Arrays.stream(((LongVector) batch.columns()[0]).values(), 0, batch.rowCount())
                    .forEach(ids);
        }
        return ids.build().sorted().toArray();
    }

    static void assertIdRange(QueryResult result, int idCount) {
        assertThat(Arrays.mismatch(readIds(result), LongStream.range(0, idCount).toArray()))
                .as("the first wrong index")
                .isEqualTo(-1);
    }

    static void assertFails(QueryResult result, SqlState expectedState, String... messageParts) {
        assertThatThrownBy(() -> readIds(result))
                .isInstanceOfSatisfying(
                        LivemirrorException.class,
                        error -> assertThat(error.getSqlState())
                                .as(error.getMessage())
                                .isEqualTo(expectedState))
                .hasMessageContainingAll(messageParts);
    }
}
