package io.livemirror.storage.rowgroup;

import io.livemirror.core.memory.Layouts;
import io.livemirror.storage.memory.MemoryBudget;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The records that have lately been read from one {@link RowCopy}, so that all cached aggregates share one read. Thread-safe. */
final class RecordCache {
    /** A record stays for one or two generations. */
    private static final long GENERATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int ENTRY_OVERHEAD_BYTES = 24;
    private static final int ABSENT = -1;

    private final int recordBytes;
    private final MemoryBudget budget;
    private @Nullable Generation current;
    private @Nullable Generation previous;
    private @Nullable Long generationStartNanos;
    private boolean isClosed;

    private static final class Generation {
        final Int2IntHashMap offsetsByRowIndex = new Int2IntHashMap(ABSENT);
        byte[] records = {};
    }

    RecordCache(int recordBytes, MemoryBudget budget) {
        this.recordBytes = recordBytes;
        this.budget = budget;
    }

    boolean hasRoom() {
        return budget.hasRoomForRecords();
    }

    synchronized boolean containsRecord(int rowIndex) {
        return findGeneration(rowIndex) != null;
    }

    synchronized boolean tryCopyRecord(int rowIndex, byte[] target, int targetOffset) {
        Generation generation = findGeneration(rowIndex);
        if (generation != null) {
            System.arraycopy(
                    generation.records, generation.offsetsByRowIndex.get(rowIndex), target, targetOffset, recordBytes);
        }
        return generation != null;
    }

    private @Nullable Generation findGeneration(int rowIndex) {
        if (current != null && current.offsetsByRowIndex.containsKey(rowIndex)) {
            return current;
        }
        return previous != null && previous.offsetsByRowIndex.containsKey(rowIndex) ? previous : null;
    }

    /** Keeps the record at {@code offset} of {@code page}, if the budget allows. */
    synchronized void putRecord(int rowIndex, MemorySegment page, int offset) {
        if (isClosed || containsRecord(rowIndex) || !budget.hasRoomForRecords()) {
            return;
        }
        Generation generation = current == null ? new Generation() : current;
        current = generation;
        int usedBytes = generation.offsetsByRowIndex.size() * recordBytes;
        if (usedBytes + recordBytes > generation.records.length) {
            generation.records = Arrays.copyOf(generation.records, usedBytes + usedBytes / 2 + 4 * recordBytes);
        }
        MemorySegment.copy(page, Layouts.BYTE, offset, generation.records, usedBytes, recordBytes);
        generation.offsetsByRowIndex.put(rowIndex, usedBytes);
        budget.getRecordAccount().addHeapBytes(recordBytes + ENTRY_OVERHEAD_BYTES);
    }

    synchronized void expireRecords(long nowNanos) {
        long durationNanos = budget.hasRoomForRecords() ? GENERATION_NANOS : GENERATION_NANOS / 4;
        if (generationStartNanos == null || nowNanos - generationStartNanos >= durationNanos) {
            generationStartNanos = nowNanos;
            startGeneration();
        }
    }

    private void startGeneration() {
        int expiredCount = previous == null ? 0 : previous.offsetsByRowIndex.size();
        budget.getRecordAccount().addHeapBytes(-(long) expiredCount * (recordBytes + ENTRY_OVERHEAD_BYTES));
        previous = current;
        current = null;
    }

    synchronized void close() {
        isClosed = true;
        startGeneration();
        startGeneration();
    }
}
