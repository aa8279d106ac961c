package io.livemirror.core.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnpackKernelsTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 16, 32, 64})
    void vectorKernelEqualsScalarKernel(int laneBitCount) {
        Random random = new Random(laneBitCount);
        long laneOnes = Long.divideUnsigned(-1L, -1L >>> -laneBitCount);
        for (int bitCount = 1; bitCount < laneBitCount; bitCount++) {
            UnpackKernels kernels = new UnpackKernels(
                    bitCount, laneBitCount, laneOnes, random.nextLong(), random.nextLong(), random.nextLong());
            MemorySegment packed =
                    MemorySegment.ofArray(random.longs(16L * bitCount).toArray());
            long[] expected = new long[16 * laneBitCount];
            long[] actual = new long[expected.length];

            kernels.unpackWords(packed, MemorySegment.ofArray(expected));
            kernels.unpackVectors(packed, MemorySegment.ofArray(actual));

            assertThat(actual).isEqualTo(expected).doesNotContain(0);
        }
    }
}
