package io.livemirror.server.local;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LocalClusterTest {
    private static final long MACHINE_BYTES = 8L << 30;

    @Test
    void defaultClusterFitsEightGibibytes() {
        assertThatNoException()
                .isThrownBy(() -> LocalCluster.checkMemory(new LocalClusterOptions(3, 5440, "4g"), MACHINE_BYTES));
    }

    @Test
    void heapsAboveMachineMemoryAreRefused() {
        assertThatThrownBy(() -> LocalCluster.checkMemory(new LocalClusterOptions(3, 5440, "16g"), MACHINE_BYTES))
                .hasMessageContainingAll("3 nodes", "--memory 16g", "8192m");
    }
}
