package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedWindowTest {
    private final SharedWindow window = new SharedWindow(100);
    private final List<String> grants = new ArrayList<>();
    private final SharedWindow.Share first = window.createShare(() -> grants.add("first"));
    private final SharedWindow.Share second = window.createShare(() -> grants.add("second"));
    private final SharedWindow.Share third = window.createShare(() -> grants.add("third"));

    @Test
    void grantsRequestsInOrderAsBytesAreFreed() {
        assertThat(first.tryGrow(500)).isTrue();
        assertThat(second.tryGrow(100)).isFalse();
        assertThat(third.tryGrow(1)).isFalse();
        assertThat(first.tryGrow(501)).isFalse();

        first.shrinkTo(-1);

        assertThat(grants).containsExactly("second");
        assertThat(window.getUsedBytes()).isEqualTo(100);
        second.release();
        assertThat(grants).containsExactly("second", "third", "first");
    }

    @Test
    void holderDoesNotWaitForItsOwnBytes() {
        assertThat(first.tryGrow(100)).isTrue();
        assertThat(first.tryGrow(200)).isTrue();
        assertThat(second.tryGrow(1)).isFalse();
        assertThat(first.tryGrow(300)).isFalse();

        second.release();

        assertThat(grants).containsExactly("first");
        assertThat(first.getBytes()).isEqualTo(300);
    }
}
