package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests when a node's sources return to it. */
final class RejoiningNodesTest implements Clock {
    private final RejoiningNodes nodes = new RejoiningNodes(this);
    private long nowSeconds;

    @Test
    void sourcesReturnGraduallyAfterTheFirstResult() {
        nodes.recordDisconnection(2);
        assertThat(countWarmingSources()).as("a node that never answered").isZero();
        nodes.recordResult(2);
        nodes.recordDisconnection(2);
        nowSeconds = 100;
        assertThat(countWarmingSources()).isEqualTo(48);
        nodes.recordResult(2);
        nowSeconds = 114;
        nodes.recordResult(2);
        assertThat(countWarmingSources()).isEqualTo(48);
        nowSeconds = 122;
        assertThat(countWarmingSources()).isBetween(12L, 36L);
        nowSeconds = 130;
        assertThat(countWarmingSources()).isZero();
    }

    private long countWarmingSources() {
        return IntStream.rangeClosed(1, 48)
                .filter(sourceId -> nodes.getRemainingWarmUpNanos(2, sourceId) > 0)
                .count();
    }

    @Override
    public long getWallMicros() {
        return TimeUnit.SECONDS.toMicros(nowSeconds);
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.SECONDS.toNanos(nowSeconds);
    }
}
