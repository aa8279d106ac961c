package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
    private final SlowNodes nodes = new SlowNodes();

    @Test
    void nodeIsSlowWhileItsFragmentsAreOftenLateAndIsThenTriedAgain() {
        for (int index = 1; index <= 100; index++) {
            recordFragment(1, index % 2 == 0);
            recordFragment(2, index % 10 == 0);
        }
        assertThat(nodes.isSlow(1)).isTrue();
        assertThat(nodes.isSlow(2)).isFalse();
        IntStream.range(0, 5 * QueryService.TICKS_PER_SECOND).forEach(_ -> nodes.onTick());
        assertThat(nodes.isSlow(1)).isFalse();
    }

    private void recordFragment(int nodeId, boolean isLate) {
        if (isLate) {
            nodes.recordLateness(nodeId);
        } else {
            nodes.recordCompletion(nodeId);
        }
    }
}
