package io.livemirror.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.server.config.MemoryLayout;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.memory.MetadataBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MemoryBalancerTest {
    private static final int BLOCK_BYTES = 256 << 10;

    private final MemoryLayout layout = MemoryLayout.divide(4L << 30);
    private final MemoryBudget storage = new MemoryBudget(
            layout.storageBytes(), layout.getMaxStorageBytes(), new MetadataBudget(1 << 20), Runnable::run);
    private final BufferPool pool = storage.getBufferPool();
    private final MemoryPool queries = new MemoryPool(0, layout.queryBytes()).getNativePool();
    private long heapBytes = layout.getInitialHeapBytes();
    private long jvmBytes = MemoryLayout.JVM_BASE_BYTES;
    private final MemoryBalancer balancer =
            new MemoryBalancer(layout, storage, queries, () -> heapBytes, this::getNativeBytes);

    @AfterEach
    void closeStorage() {
        storage.close();
    }

    @Test
    void poolTakesTheMemoryThatNothingElseUses() {
        fillPool();

        assertThat(pool.getUsedBytes()).isGreaterThan(2 * layout.storageBytes());
        assertWithinBudget();
    }

    @Test
    void queryReservationShrinksThePoolBeforeItReturns() {
        fillPool();
        long fullBytes = pool.getUsedBytes();

        try (MemoryReservation reservation = queries.createReservation()) {
            reservation.resize(200 << 20, "a sort");
            assertThat(pool.getUsedBytes()).isEqualTo(fullBytes - (200 << 20));
        }
        balancer.balanceMemory();
        fillPool();

        assertThat(pool.getUsedBytes()).isEqualTo(fullBytes);
    }

    @Test
    void replayKeepsItsReserveWhileAllOtherUsersAreAtTheirLimits() {
        fillPool();

        heapBytes = layout.heapBytes();
        jvmBytes += layout.networkBytes();
        queries.createReservation().resize(layout.queryBytes() / 10 * 9, "a sort");
        balancer.balanceMemory();

        assertWithinBudget();
        assertThat(pool.getCapacityBytes()).isBetween(layout.storageBytes() / 10 * 9, layout.storageBytes());
    }

    private void assertWithinBudget() {
        assertThat(heapBytes + getNativeBytes()).isLessThanOrEqualTo(layout.getBudgetBytes());
    }

    private long getNativeBytes() {
        return jvmBytes + storage.getNativeBytes() + queries.getReservedBytes();
    }

    /** The blocks are never written, so they take no physical memory. */
    private void fillPool() {
        int blockCount = (int) (layout.totalBytes() / BLOCK_BYTES);
        BufferTable table = new BufferTable(blockCount);
        for (int index = 0; index < blockCount; index++) {
            try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.COLUMNS, BLOCK_BYTES)) {
                allocation.publishBuffer(table, index, allocation.getMemory());
            }
        }
    }
}
