package io.livemirror.core.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NativeMemoryTest {
    private static final int LARGE_PAGE_BYTES = 64 << 10;

    @ParameterizedTest
    @CsvSource({"0, 131072, 0, 2", "4096, 196608, 1, 3", "1, 131071, 1, 2", "0, 69632, 0, 1", "4096, 65536, 0, 0"})
    void releaseZeroesOnlyTheLargePagesInsideTheRange(int offset, int byteCount, int firstPageIndex, int endPageIndex) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory =
                    arena.allocate(4L * LARGE_PAGE_BYTES, LARGE_PAGE_BYTES).fill((byte) 1);
            byte[] expected = memory.toArray(JAVA_BYTE);
            Arrays.fill(expected, firstPageIndex * LARGE_PAGE_BYTES, endPageIndex * LARGE_PAGE_BYTES, (byte) 0);

            NativeMemory.releasePages(memory.address() + offset, byteCount);

            assertThat(memory.mismatch(MemorySegment.ofArray(expected))).isEqualTo(-1);
        }
    }
}
