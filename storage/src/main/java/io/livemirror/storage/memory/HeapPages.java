package io.livemirror.storage.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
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

    /** ZGC's unit of mapping, and the size of a huge page. */
    private static final long GRANULE_BYTES = 2 << 20;

    private HeapPages() {}

    /**
     * Copies the committed heap into huge pages, which takes a second or two per GiB. A thread that uses the granule that
     * is being copied waits for it. With another collector or operating system, nothing happens.
     */
    public static void collapseHeap() {
        try {
            // One call per granule, because a call stops at the first huge page that it cannot allocate.
            listGranuleAddresses(Files.readAllLines(MAPPINGS_PATH))
                    .forEach(address -> NativeMemory.adviseRange(address, GRANULE_BYTES, NativeMemory.Advice.COLLAPSE));
        } catch (IOException e) {
            LOGGER.debug("The heap stays in small pages: {}", e.toString());
        }
    }

    /** Returns the address of each granule of the heap in {@code mappings}, which are lines of /proc/self/maps. */
    static LongStream listGranuleAddresses(List<String> mappings) {
        return mappings.stream()
                .filter(line -> line.contains(HEAP_FILE_NAME))
                .map(line -> line.split("[- ]"))
                .flatMapToLong(fields -> LongStream.iterate(
                        Long.parseLong(fields[0], 16),
                        address -> address < Long.parseLong(fields[1], 16),
                        address -> address + GRANULE_BYTES));
    }
}
