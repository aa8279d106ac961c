package io.livemirror.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void rangeIsReservedOnceAndItsTcpPortsStayFree() throws IOException {
        int basePort = FreePorts.findBasePort();
        assertThat(FreePorts.reserveRange(basePort)).isFalse();
        assertThat(FreePorts.isFree(basePort)).isTrue();
    }
}
