package io.livemirror.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpillCacheTest {
    private boolean isDiskFull = true;
    private int writeCount;

    @Test
    void oldestFileMovesToTheDiskWhenWriteBuffersNeedItsMemory() throws IOException {
        byte[] expected = new byte[120_000];
        new Random(1).nextBytes(expected);
        MemorySegment content = MemorySegment.ofArray(expected);
        try (MemoryBudget budget = new MemoryBudget(1_000_000, Runnable::run)) {
            SpillCache cache = budget.getSpillCache();
            try (ReadableFile oldest = cache.tryAddFile(content, this::writeFile);
                    ReadableFile newest = cache.tryAddFile(content, this::writeFile)) {
                assertThat(cache.tryAddFile(content, this::writeFile)).isNull();
                budget.getBufferAccount().addHeapBytes(600_000);
                cache.startEviction(0);
                assertThat(readFile(oldest)).isEqualTo(expected);

                isDiskFull = false;
                cache.startEviction(1_000_000_000);

                assertThat(writeCount).isOne();
                assertThat(budget.getUsage().spillCacheBytes()).isEqualTo(expected.length);
                assertThat(readFile(oldest)).isEqualTo(expected);
                assertThat(readFile(newest)).isEqualTo(expected);
            }
            assertThat(budget.getUsage().spillCacheBytes()).isZero();
        }
    }

    private ReadableFile writeFile(MemorySegment content) throws IOException {
        if (isDiskFull) {
            throw new IOException("No space left on device");
        }
        writeCount++;
        return ReadableFile.wrapSegment(MemorySegment.ofArray(content.toArray(ValueLayout.JAVA_BYTE)));
    }

    private static byte[] readFile(ReadableFile file) throws IOException {
        byte[] content = new byte[(int) file.getByteSize()];
        file.readBytes(0, MemorySegment.ofArray(content));
        return content;
    }
}
