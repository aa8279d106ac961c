package io.livemirror.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    @Test
    void dividesOnlyTheCommittedHeapIntoChunks() {
        List<String> mappings = List.of(
                "40000000000-40004400000 rw-s 00000000 00:01 7     /memfd:java_heap (deleted)",
                "40004400000-40500000000 ---p 00000000 00:00 0",
                "40500000000-40500200000 rw-s 00400000 00:01 7     /memfd:java_heap (deleted)",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0     [vsyscall]");

        assertThat(HeapPages.listChunks(mappings))
                .containsExactly(
                        new HeapPages.Chunk(0x400_0000_0000L, 64 << 20),
                        new HeapPages.Chunk(0x400_0400_0000L, 4 << 20),
                        new HeapPages.Chunk(0x405_0000_0000L, 2 << 20));
    }
}
