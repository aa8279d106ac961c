package io.livemirror.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class HeapGuardTest {
    private final AtomicLong usedBytes = new AtomicLong(900);

    @Test
    void continuesOnceACollectionHasFreedTheHeap() {
        new HeapGuard(1000, usedBytes::get, () -> usedBytes.set(300)).waitForFreeHeap(100);
        assertThat(usedBytes).hasValue(300);
    }

    @Test
    void continuesIfOtherThreadsFillTheFreedHeapAgain() {
        AtomicReference<HeapGuard> guard = new AtomicReference<>();
        guard.set(new HeapGuard(1000, usedBytes::get, () -> {
            if (usedBytes.getAndSet(300) == 900) {
                guard.get().waitForFreeHeap(0);
                usedBytes.set(850);
            }
        }));
        assertThatCode(() -> guard.get().waitForFreeHeap(0)).doesNotThrowAnyException();
    }

    @Test
    void continuesIfReplayFillsTheHeapDuringTheCollection() {
        HeapGuard guard = new HeapGuard(1000, usedBytes::get, () -> 500, () -> {}, () -> false);
        assertThatCode(() -> guard.waitForFreeHeap(100)).doesNotThrowAnyException();
        assertThatThrownBy(() -> guard.waitForFreeHeap(400)).hasMessageContaining("reserved for replay");
    }

    @Test
    void shrinksTheCachesBeforeAStatementFails() {
        AtomicLong liveBytes = new AtomicLong(900);
        HeapGuard guard = new HeapGuard(
                1000,
                usedBytes::get,
                usedBytes::get,
                () -> usedBytes.set(liveBytes.get()),
                () -> liveBytes.getAndSet(750) > 750);
        assertThat(guard.isUnderPressure()).isFalse();
        guard.waitForFreeHeap(0);
        assertThat(usedBytes).hasValue(750);
        assertThatThrownBy(() -> guard.waitForFreeHeap(200)).hasMessageContaining("reserved for replay");
    }

    @Test
    void failsIfTheHeapStaysFull() {
        assertThatThrownBy(() -> new HeapGuard(1000, usedBytes::get, () -> {}).waitForFreeHeap(0))
                .hasMessageContaining("reserved for replay");
    }
}
