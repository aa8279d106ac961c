package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendBufferTest {
    private final ResendBuffer buffer = new ResendBuffer();

    @Test
    void onlySavedSequenceDiscardsABatch() {
        buffer.add(1, new byte[] {1});
        buffer.add(2, new byte[] {2});
        buffer.add(2, new byte[] {3});
        assertThat(drainUnsent(100)).containsExactly(1, 2, 3);
        buffer.acknowledge(2, 1);
        buffer.rewind();
        assertThat(drainUnsent(100)).containsExactly(2, 3);
        buffer.acknowledge(2, 2);
        assertThat(buffer.isFullyAcknowledged()).isTrue();
        assertThat(buffer.getMemoryBytes()).isZero();
    }

    @Test
    void windowBoundsTheBytesInFlight() {
        for (int index = 1; index <= 3; index++) {
            buffer.add(index, new byte[] {(byte) index});
        }
        assertThat(drainUnsent(2)).containsExactly(1, 2);
        buffer.acknowledge(1, 1);
        assertThat(drainUnsent(2)).containsExactly(3);
    }

    @Test
    void spilledFragmentsAreResent() {
        for (int index = 1; index <= 3; index++) {
            buffer.add(1, new byte[] {(byte) index, 0});
            drainUnsent(100);
            buffer.acknowledge(index, 0);
            buffer.spillAcknowledged();
            assertThat(buffer.getMemoryBytes()).isZero();
        }
        buffer.rewind();
        assertThat(drainUnsent(100)).containsExactly(1, 2, 3);
        buffer.acknowledge(3, 1);
        buffer.rewind();
        assertThat(drainUnsent(100)).isEmpty();
    }

    private List<Integer> drainUnsent(long windowBytes) {
        List<Integer> firstBytes = new ArrayList<>();
        for (byte[] batch = buffer.pollUnsent(windowBytes); batch != null; batch = buffer.pollUnsent(windowBytes)) {
            firstBytes.add((int) batch[0]);
        }
        return firstBytes;
    }
}
