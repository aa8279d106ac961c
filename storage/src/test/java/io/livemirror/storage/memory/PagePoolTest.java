package io.livemirror.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PagePoolTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void releasesOnlyPagesThatHaveLongBeenFree() {
        try (PagePool pool = new PagePool(Runnable::run, PagePool.PAGE_BYTES)) {
            long[] pages = LongStream.generate(pool::allocatePage).limit(20).toArray();
            Arrays.stream(pages).forEach(page -> NativeMemory.putLong(page, 1));
            Arrays.stream(pages, 0, 10).forEach(pool::freePage);
            for (int step = 0; step < 200; step++) {
                pool.releaseFreePages();
            }

            long[] values = Arrays.stream(pages).map(NativeMemory::getLong).toArray();
            assertThat(Arrays.copyOfRange(values, 0, 6)).containsOnly(0);
            assertThat(Arrays.copyOfRange(values, 6, 20)).containsOnly(1);
            Arrays.stream(pages, 10, 20).forEach(pool::freePage);
        }
    }
}
