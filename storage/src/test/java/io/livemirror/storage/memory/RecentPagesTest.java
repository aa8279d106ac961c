package io.livemirror.storage.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.memory.RecentPages.State;
import org.junit.jupiter.api.Test;

class RecentPagesTest {
    private static final long PAGE = 0x7F123456;

    private final RecentPages pages = new RecentPages();

    @Test
    void pageIsActiveAfterTwoLoadsAndThenExpires() {
        assertThat(getState(0)).isEqualTo(State.UNKNOWN);
        pages.recordLoad(PAGE, 0);
        assertThat(getState(100)).isEqualTo(State.RESIDENT);
        pages.recordLoad(PAGE, MILLISECONDS.toNanos(100));
        assertThat(getState(400)).isEqualTo(State.ACTIVE);
        assertThat(getState(2000)).isEqualTo(State.RESIDENT);
        assertThat(getState(5000)).isEqualTo(State.UNKNOWN);
        assertThat(pages.getState(PAGE + 1, 0)).isEqualTo(State.UNKNOWN);
    }

    @Test
    void pageThatWasLoadedOnceIsSoonReadAgain() {
        pages.recordLoad(PAGE, 0);
        assertThat(getState(500)).isEqualTo(State.UNKNOWN);
    }

    private State getState(long nowMillis) {
        return pages.getState(PAGE, MILLISECONDS.toNanos(nowMillis));
    }
}
