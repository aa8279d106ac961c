package io.livemirror.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MappedFileUsageTest {
    @Test
    void countsEachFileOfTheDirectoryOnce() {
        List<String> lines = List.of(
                "7f0000000000-7f0000002000 r--s 00000000 fe:00 11     /data/a",
                "7f0000002000-7f0000003000 r--s 00002000 fe:00 11     /data/a",
                "7e0000000000-7e0000003000 r--s 00000000 fe:00 11     /data/a",
                "7f0000010000-7f0000011000 r--s 00000000 fe:00 12     /data/b (deleted)",
                "7f0000020000-7f0000030000 r-xp 00000000 fe:00 13     /usr/lib/libc.so",
                "7f0000030000-7f0000040000 rw-p 00000000 00:00 0 ");

        assertThat(MappedFileUsage.parseMappings(lines, "/data")).isEqualTo(new MappedFileUsage(0x3000, 0x1000));
    }
}
