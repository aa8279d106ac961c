package io.livemirror.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.memory.NativeMemory;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagePoolTest {
    @Test
    void releasesOnlyEmptySlabsAndKeepsItsReserve() {
        int slabPageCount = PagePool.SLAB_BYTES / PagePool.PAGE_BYTES;
        try (PagePool pool = new PagePool(Runnable::run, PagePool.PAGE_BYTES)) {
            long[] pages = LongStream.generate(pool::allocatePage)
                    .limit(3L * slabPageCount)
                    .toArray();
            assertThat(pages).doesNotHaveDuplicates();
            Arrays.stream(pages).forEach(page -> NativeMemory.putLong(page, 1));
            int keptIndex = slabPageCount + 5;
            Arrays.stream(pages).filter(page -> page != pages[keptIndex]).forEach(pool::freePage);

            for (int step = 0; step < 10; step++) {
                pool.releaseEmptySlab();
            }

            assertThat(pool.getFreeBytes()).isEqualTo(PagePool.SLAB_BYTES - PagePool.PAGE_BYTES);
            assertThat(NativeMemory.getLong(pages[keptIndex])).isEqualTo(1);
            pool.freePage(pages[keptIndex]);
        }
    }
}
