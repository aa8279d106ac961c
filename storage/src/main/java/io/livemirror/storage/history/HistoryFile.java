package io.livemirror.storage.history;

import io.livemirror.core.Checksums;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.storage.object.ObjectOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A local file with copies of chunks. It is deleted when the last of them has been dropped from its log. A closed table's
 * logs stay readable, so the garbage collector deletes their files. Thread-safe.
 */
public final class HistoryFile {
    private static final Cleaner CLEANER = Cleaner.create();

    private final CheckedFile file;
    private final Cleaner.Cleanable deletion;
    private final AtomicInteger rangeCount = new AtomicInteger();

    /** The copy of one chunk. */
    public record Range(HistoryFile owner, long position, int byteCount, int checksum) {
        byte[] readBytes() {
            try {
                return owner.file
                        .readRange(position, byteCount, checksum, "a chunk")
                        .array();
            } finally {
                Reference.reachabilityFence(owner);
            }
        }

        void releaseRange() {
            if (owner.rangeCount.decrementAndGet() == 0) {
                owner.deletion.clean();
            }
        }
    }

    private HistoryFile(CheckedFile file, int chunkCount) {
        this.file = file;
        rangeCount.set(chunkCount);
        deletion = CLEANER.register(this, file::close);
    }

    /** Writes {@code chunks}, which are no longer appended to, as a file that errors call {@code name}. */
    public static List<Range> writeChunks(List<HistoryChunk> chunks, ObjectOutput output, String name)
            throws IOException {
        if (chunks.isEmpty()) {
            return List.of();
        }
        int[] byteCounts = new int[chunks.size()];
        int[] checksums = new int[chunks.size()];
        byte[] packed = new byte
                [PackedEntries.computeMaxBytes(chunks.stream()
                        .mapToInt(HistoryChunk::getEntryCount)
                        .max()
                        .orElseThrow())];
        for (int index = 0; index < chunks.size(); index++) {
            HistoryChunk chunk = chunks.get(index);
            // If the chunk has been dropped, its array can have any content, but nothing reads the copy.
            byteCounts[index] = PackedEntries.packEntries(chunk.loadEntries(), chunk.getEntryCount(), packed);
            MemorySegment content = MemorySegment.ofArray(packed).asSlice(0, byteCounts[index]);
            checksums[index] = Checksums.computeChecksum(content);
            output.writeSegment(content);
        }
        HistoryFile file = new HistoryFile(new CheckedFile(output.openLocalFile(), name), chunks.size());
        List<Range> ranges = new ArrayList<>(chunks.size());
        long position = 0;
        for (int index = 0; index < chunks.size(); index++) {
            ranges.add(new Range(file, position, byteCounts[index], checksums[index]));
            position += byteCounts[index];
        }
        return ranges;
    }
}
