package io.livemirror.workload.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickScheduleTest {
    private final TickSchedule schedule =
            new TickSchedule(new double[] {3, 1, 1, 1, 1}, new long[] {0, 100, 0, 0, 0}, 2, 1_000, 400);

    @Test
    void threadVisitsItsOwnFeedsAndThenTheOthersFromTheEnd() {
        assertThat(schedule.listFeedIndexes(0)).containsExactly(0, 4, 3, 2, 1);
        assertThat(schedule.listFeedIndexes(1)).containsExactly(1, 2, 3, 4, 0);
    }

    @Test
    void feedIsClaimedOncePerTick() {
        assertThat(schedule.claimFeed(2, 1_000)).isTrue();
        assertThat(schedule.claimFeed(2, 5_000)).isFalse();

        schedule.releaseFeed(2, schedule.findNextTick(2, 1_010));

        assertThat(schedule.claimFeed(2, 1_399)).isFalse();
        assertThat(schedule.claimFeed(2, 1_400)).isTrue();
    }

    @Test
    void schedulesEachFeedAtItsPhase() {
        assertThat(schedule.findNextTick(0, 1_010)).isEqualTo(1_400);
        assertThat(schedule.findNextTick(1, 1_010)).isEqualTo(1_100);
        assertThat(schedule.findNextPass(1, 1_010)).isEqualTo(1_100);
    }
}
