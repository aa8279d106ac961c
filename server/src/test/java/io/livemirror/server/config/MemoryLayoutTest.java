package io.livemirror.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.memory.HeapShare;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryLayoutTest {
    @ParameterizedTest
    @ValueSource(strings = {"1g", "1100m", "2g", "4g", "15g", "512g"})
    void allBoundsTogetherFitTheMemory(String memory) {
        long totalBytes = NodeConfig.parseMemory(memory);
        MemoryLayout layout = MemoryLayout.divide(totalBytes);
        long sharedBytes = Arrays.stream(HeapShare.values())
                .mapToLong(share -> share.computeBytes(layout.heapBytes()))
                .sum();

        assertThat(sharedBytes).isBetween(layout.heapBytes() / 2, layout.heapBytes() * 4 / 5 - (64 << 20) + 1);
        assertThat(layout.storageBytes()).isGreaterThan(128 << 20);
        assertThat(layout.heapBytes() + layout.networkBytes() + layout.storageBytes())
                .isLessThan(totalBytes - (336 << 20));
    }
}
