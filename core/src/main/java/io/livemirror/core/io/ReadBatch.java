package io.livemirror.core.io;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Disk reads that are in flight together and bypass the page cache, which takes a quarter of the CPU time of buffered reads; see
 * journal/decisions/direct-reads.md. A read that fails is skipped. Its caller then repeats it with {@link ReadableFile#readBytes},
 * which repairs or reports the failure. For one thread.
 */
public final class ReadBatch {
    public static final int MAX_READ_BYTES = IoScheduler.DISK_REQUEST_BYTES;

    private static final Map<IoClass, Long> READ_BYTES_BY_CLASS = new ConcurrentHashMap<>();

    private final List<LocalRange> ranges = new ArrayList<>();
    private final List<Consumer<MemorySegment>> consumers = new ArrayList<>();
    private @Nullable DirectReader reader;
    private @Nullable MemorySegment[] contents = {};

    /** Adds a read of up to {@link #MAX_READ_BYTES}. The unverified bytes that {@code consumer} receives are valid only during its call. */
    public void addRead(LocalRange range, Consumer<MemorySegment> consumer) {
        ranges.add(range);
        consumers.add(consumer);
    }

    /** Returns the bytes that all batches of this process have requested from the device. */
    public static Map<IoClass, Long> getReadBytesByClass() {
        return Map.copyOf(READ_BYTES_BY_CLASS);
    }

    public int getReadCount() {
        return ranges.size();
    }

    /** Completes the added reads. A query calls it within {@link IoClass#runBlocking}. */
    public void runReads() {
        try {
            for (int start = 0; start < ranges.size(); ) {
                int end = findRoundEnd(start);
                runRound(ranges.subList(start, end), consumers.subList(start, end));
                start = end;
            }
        } finally {
            ranges.clear();
            consumers.clear();
        }
    }

    private int findRoundEnd(int start) {
        DirectReader.Pool pool = DirectReader.choosePool();
        long byteCount = ranges.get(start).getAlignedByteCount();
        int end = start + 1;
        for (; end < Math.min(ranges.size(), start + pool.maxReadCount()); end++) {
            byteCount += ranges.get(end).getAlignedByteCount();
            if (byteCount > pool.getBufferBytes()) {
                break;
            }
        }
        return end;
    }

    private void runRound(List<LocalRange> round, List<Consumer<MemorySegment>> roundConsumers) {
        long byteCount = 0;
        long alignedByteCount = 0;
        for (LocalRange range : round) {
            byteCount += range.end() - range.start();
            alignedByteCount += range.getAlignedByteCount();
        }
        READ_BYTES_BY_CLASS.merge(IoClass.getCurrent(), alignedByteCount, Long::sum);
        boolean isLookup = byteCount <= (long) round.size() * IoScheduler.MAX_LOOKUP_BYTES;
        try {
            // A thread that waits for its turn holds no buffer.
            (isLookup ? IoScheduler.DISK_LOOKUPS : IoScheduler.DISK_READS).runRequest(byteCount, () -> {
                reader = DirectReader.choosePool().borrowReader();
                contents = reader.readRanges(round);
            });
            for (int index = 0; index < contents.length; index++) {
                MemorySegment content = contents[index];
                if (content != null) {
                    roundConsumers.get(index).accept(content);
                }
            }
        } finally {
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }
    }
}
