package io.livemirror.core.buffer;

import java.lang.foreign.MemorySegment;

/** Memory of the pool that one thread reads into. It verifies parts of it, and publishes them as buffers before it closes this. */
public final class BufferAllocation implements AutoCloseable {
    private final PoolSegment segment;
    private final MemorySegment memory;
    private final BufferPool.Region region;
    private final int loadScore;

    BufferAllocation(PoolSegment segment, MemorySegment memory, BufferPool.Region region, int loadScore) {
        this.segment = segment;
        this.memory = memory;
        this.region = region;
        this.loadScore = loadScore;
    }

    public MemorySegment getMemory() {
        return memory;
    }

    /** Makes {@code buffer}, an aligned slice of the memory, that of a slot, unless another thread has loaded it. */
    public void publishBuffer(BufferTable table, int index, MemorySegment buffer) {
        if (table.tryPublish(index, buffer.address(), 0)) {
            addEntry(table, index, buffer);
        }
    }

    /** Like {@link #publishBuffer}, and pins whichever buffer the slot then has. Returns its address. */
    public long publishAndPin(BufferTable table, int index, MemorySegment buffer) {
        while (!table.tryPublish(index, buffer.address(), 1)) {
            long address = table.tryPin(index);
            if (address != 0) {
                return address;
            }
        }
        addEntry(table, index, buffer);
        return buffer.address();
    }

    private void addEntry(BufferTable table, int index, MemorySegment buffer) {
        table.addScore(index, loadScore);
        segment.addEntry(table, index, buffer, region);
    }

    @Override
    public void close() {
        segment.removeUser();
    }
}
