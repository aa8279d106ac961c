package io.livemirror.core.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordCacheTest {
    private final BufferPool pool = new BufferPool(1 << 20, () -> 1 << 20);
    private final RecordCache cache = pool.getRecordCache();

    @Test
    void keepsRecordsUntilThePoolEvictsThem() {
        LongStream.rangeClosed(1, 500).forEach(this::addRecord);
        assertThat(LongStream.rangeClosed(1, 1000).filter(this::hasCorrectRecord))
                .hasSize(500);
        pool.evictAllBuffers();
        assertThat(pool.getUsedBytes()).isZero();
        addRecord(2000);
        assertThat(LongStream.rangeClosed(1, 1000).filter(this::hasCorrectRecord))
                .isEmpty();
    }

    @Test
    void neverReturnsAnotherRecordWhileThreadsOverfillIt() {
        long hitCount = LongStream.rangeClosed(1, 100_000)
                .parallel()
                .filter(key -> {
                    addRecord(key + 100);
                    return hasCorrectRecord(key);
                })
                .count();
        assertThat(hitCount).isPositive();
    }

    @Test
    void recordOfEveryLengthIsFoundAfterItWasAdded() {
        for (int key = 1; key <= 100_000; key++) {
            byte[] record = new byte[key % (RecordCache.MAX_RECORD_BYTES + 1)];
            new Random(key).nextBytes(record);
            cache.addRecord(key, record, record.length);
            assertThat(cache.findRecord(key)).isEqualTo(record);
        }
    }

    private void addRecord(long key) {
        cache.addRecord(key, createRecord(key), createRecord(key).length);
    }

    private boolean hasCorrectRecord(long key) {
        byte[] record = cache.findRecord(key);
        assertThat(record).isEqualTo(record == null ? null : createRecord(key));
        return record != null;
    }

    private static byte[] createRecord(long key) {
        byte[] record = new byte[(int) (key % 49)];
        new Random(key).nextBytes(record);
        return record;
    }
}
