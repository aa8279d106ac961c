package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.thread.ResourceShare;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GatewayAdmissionTest {
    private static boolean needsCoordinator(CostPermit.Lane lane, long costMillis) {
        return GatewayAdmission.needsCoordinator(
                new CostPermit(lane, ResourceShare.SYSTEM, 0, TimeUnit.MILLISECONDS.toNanos(costMillis), 1));
    }

    @Test
    void cachedDashboardOfAnyCostWaitsOnlyOnItsGateway() {
        assertThat(needsCoordinator(CostPermit.Lane.CACHED, 60_000)).isFalse();
    }

    @Test
    void otherExpensiveQueriesWaitForTheCluster() {
        assertThat(needsCoordinator(CostPermit.Lane.DEFAULT, 100)).isTrue();
        assertThat(needsCoordinator(CostPermit.Lane.FRESH, 1_000)).isTrue();
        assertThat(needsCoordinator(CostPermit.Lane.FRESH, 100)).isFalse();
    }
}
