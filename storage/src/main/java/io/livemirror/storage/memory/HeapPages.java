package io.livemirror.storage.memory;

import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the Java heap into huge pages. ZGC maps its heap as shared memory, for which Linux by default ignores
 * {@code -XX:+UseTransparentHugePages} but honors an explicit collapse. See journal/replay-cost.md.
 */
public final class HeapPages {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPages.class);
    private static final Path MAPPINGS_PATH = Path.of("/proc/self/maps");
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";

    /** Each call waits for every processor, and ends at the first huge page that it cannot allocate. */
    private static final long CHUNK_BYTES = 64 << 20;

    /** A node with a smaller heap is not limited by replay, and is often one of many that start on one machine. */
    private static final long MIN_HEAP_BYTES = 2000L << 20;

    record Chunk(long address, long byteCount) {}

    private HeapPages() {}

    /**
     * Copies the committed heap into huge pages, which takes about a second of CPU per GiB. A thread that uses the page
     * that is being copied waits for it. With another collector or operating system, nothing happens.
     */
    public static void collapseHeap() {
        if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
            return;
        }
        try {
            for (Chunk chunk : listChunks(Files.readAllLines(MAPPINGS_PATH))) {
                NativeMemory.adviseRange(chunk.address, chunk.byteCount, NativeMemory.Advice.COLLAPSE);
            }
        } catch (IOException e) {
            LOGGER.debug("The heap stays in small pages: {}", e.toString());
        }
    }

    /** Divides the heap in {@code mappings}, which are lines of /proc/self/maps. */
    static List<Chunk> listChunks(List<String> mappings) {
        List<Chunk> chunks = new ArrayList<>();
        for (String mapping : mappings) {
            if (mapping.contains(HEAP_FILE_NAME)) {
                String[] fields = mapping.split("[- ]", 3);
                long end = Long.parseLong(fields[1], 16);
                for (long address = Long.parseLong(fields[0], 16); address < end; address += CHUNK_BYTES) {
                    chunks.add(new Chunk(address, Math.min(CHUNK_BYTES, end - address)));
                }
            }
        }
        return chunks;
    }
}
