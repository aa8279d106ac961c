package io.livemirror.execution.aggregate;

import io.livemirror.execution.memory.MemoryPool;

/** The parts of a node's query budgets that the {@link JoinCache} may reserve. */
record JoinCacheMemory(MemoryPool heap, MemoryPool nativeMemory) {
    private static final int HEAP_DIVISOR = 3;
    /** A reservation that can be refused gets 70% of a pool, so this leaves half of the native budget to queries. */
    private static final double NATIVE_FRACTION = 0.75;

    static JoinCacheMemory of(MemoryPool queries) {
        return new JoinCacheMemory(
                queries.createChild(queries.getLimitBytes() / HEAP_DIVISOR),
                queries.createChild((long) (NATIVE_FRACTION * (double) queries.getLimitBytes()))
                        .getNativePool());
    }
}
