package io.livemirror.storage.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentPagesTest {
    private static final long PAGE = 0x7F123456;

    private final RecentPages pages = new RecentPages();

    @Test
    void pageIsActiveAfterTwoLoadsAndThenExpires() {
        pages.recordLoad(PAGE, 0);
        assertThat(isActive(100)).isFalse();
        pages.recordLoad(PAGE, MILLISECONDS.toNanos(100));
        assertThat(isActive(200)).isTrue();
        assertThat(pages.isActive(PAGE + 1, MILLISECONDS.toNanos(200))).isFalse();
        assertThat(isActive(1100)).isFalse();
    }

    @Test
    void loadsThatAreFarApartLeaveAPageInactive() {
        pages.recordLoad(PAGE, 0);
        pages.recordLoad(PAGE, MILLISECONDS.toNanos(2000));
        assertThat(isActive(2000)).isFalse();
    }

    private boolean isActive(long nowMillis) {
        return pages.isActive(PAGE, MILLISECONDS.toNanos(nowMillis));
    }
}
