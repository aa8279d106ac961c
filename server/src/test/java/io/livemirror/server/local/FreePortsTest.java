package io.livemirror.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void rangeIsReservedOnceAndItsTcpPortsStayFree() throws IOException {
        int basePort = FreePorts.findBasePort();
        assertThat(FreePorts.reserveRange(basePort)).isFalse();
        assertThat(FreePorts.isFree(basePort)).isTrue();
    }

    @Test
    void releasedRangesAreFoundAgain() throws IOException {
        List<Integer> basePorts = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            basePorts.add(FreePorts.findBasePort());
            FreePorts.releaseRange(basePorts.getLast());
        }
        assertThat(Set.copyOf(basePorts)).hasSizeLessThan(basePorts.size());
    }
}
