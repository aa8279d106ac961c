package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.thread.ResourceShare;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JoinCacheTest {
    private static final long LIMIT_BYTES = 20 << 20;
    private static final int PARTITION_COUNT = 4;
    private static final int BATCH_COUNT = 128;
    private static final int BATCH_KEY_COUNT = 1000;

    private final MemoryPool nodePool = new MemoryPool(LIMIT_BYTES);
    private final JoinCache cache = JoinCache.createCache(nodePool, Clock.SYSTEM);

    @BeforeEach
    void fillCache() {
        Random random = new Random(1);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                cache.getOwners(List.of(), partition, PARTITION_COUNT)
                        .addKeys(
                                0, random.longs(BATCH_KEY_COUNT).toArray(), new long[BATCH_KEY_COUNT], BATCH_KEY_COUNT);
            }
        }
        assertThat(getNativeBytes()).isBetween(LIMIT_BYTES * 3 / 10, LIMIT_BYTES / 2);
    }

    @Test
    void evictsOnlyWhatAQueryNeeds() {
        try (MemoryReservation reservation = createReservation(100)) {
            reservation.resize(LIMIT_BYTES * 7 / 10, "a sort");
            assertThat(reservation.getReservedBytes()).isEqualTo(LIMIT_BYTES * 7 / 10);
        }
        assertThat(getNativeBytes()).isBetween(LIMIT_BYTES / 20, LIMIT_BYTES / 5);
    }

    @Test
    void keepsItsEntriesIfTheQueryFailsAnyway() {
        long cachedBytes = getNativeBytes();
        assertThatThrownBy(() -> createReservation(100).resize(LIMIT_BYTES, "a sort"))
                .hasMessageContaining("out of memory");
        assertThatThrownBy(() -> createReservation(50).resize(LIMIT_BYTES * 7 / 10, "a sort"))
                .hasMessageContaining("out of memory");
        assertThat(getNativeBytes()).isEqualTo(cachedBytes);
    }

    private long getNativeBytes() {
        return nodePool.getNativePool().getReservedBytes();
    }

    private MemoryReservation createReservation(int memoryPercent) {
        QueryOwner owner = new QueryOwner(new ResourceShare(1, 1, 100, 1), memoryPercent, true, 0, 0);
        return new RoleMemories(nodePool, new MemoryPool(0))
                .getMemory(owner)
                .getPool()
                .getNativePool()
                .createReservation();
    }
}
