package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.thread.ResourceShare;
import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query with a predicted cost of 0 reaches a class that is full. The test calls the ticks itself. */
final class CostAdmissionTest extends QueryTestBase {
    @ParameterizedTest
    @CsvSource({
        "true, false, true, 500, suspended",
        "true, false, true, 5000, suspended",
        "true, false, false, 500, running",
        "true, true, true, 500, restarted",
        "true, true, true, 20, running",
        "true, true, true, 5000, running",
        "false, false, true, 500, restarted",
        "false, false, true, 5000, running"
    })
    void underestimatedQueryIsSuspendedRestartedOrContinues(
            boolean hasLevel5, boolean hasFreshnessLimit, boolean mayPause, long costMillis, String expectedState)
            throws InterruptedException {
        if (hasLevel5) {
            cluster.raiseFeatureLevel();
        }
        // A full collection in an earlier test prevents suspensions.
        waitUntil(() -> !HeapGuard.SYSTEM.isUnderPressure());
        QueryNode node = cluster.services.get(1).getNode();
        GatewayAdmission gateway = new GatewayAdmission(node);
        long costNanos = TimeUnit.MILLISECONDS.toNanos(costMillis);
        for (int index = 0; index < MAX_RUNNING_QUERIES; index++) {
            CostPermit permit = new CostPermit(CostPermit.Lane.DEFAULT, ResourceShare.SYSTEM, 0, costNanos, 1);
            gateway.chooseIssuer(permit).addPermit(permit);
        }
        int freeSuspensionCount = gateway.suspensions.availablePermits();
        QueryTask task = node.scheduler().createTask(hasFreshnessLimit);
        AtomicBoolean isRestarted = new AtomicBoolean();
        AtomicLong reachedCostNanos = new AtomicLong();
        CostAdmission admission =
                new CostAdmission(gateway, task, reachedCostNanos, () -> isRestarted.compareAndSet(false, true));
        assertThat(admission.waitForPermit(CostPermit.Lane.DEFAULT, CostPrediction.NONE))
                .isFalse();

        task.recordCostReport(2, costNanos, 0);
        admission.onTick(mayPause);
        assertThat(admission.isQueued()).isTrue();
        admission.onTick(mayPause);

        assertThat(task.isSuspended()).isEqualTo(expectedState.equals("suspended"));
        assertThat(isRestarted.get()).isEqualTo(expectedState.equals("restarted"));
        assertThat(admission.isQueued()).isEqualTo(!expectedState.equals("running"));
        assertThat(reachedCostNanos).hasValue(costNanos);
        admission.releasePermit();
        assertThat(task.isSuspended()).isFalse();
        assertThat(gateway.suspensions.availablePermits()).isEqualTo(freeSuspensionCount);
    }
}
