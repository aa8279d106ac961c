package io.livemirror.storage.memory;

import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates a large initial Java heap in huge pages, on all cores. ZGC keeps its heap in a shared memory file, which it
 * would fill with small pages. For such a file, Linux by default ignores {@code -XX:+UseTransparentHugePages} but honors an
 * explicit collapse. See journal/decisions/replay-cost.md and journal/decisions/rejoin.md.
 */
public final class HeapPages {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPages.class);
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** Each call waits for every processor, and ends at the first huge page that it cannot allocate. */
    private static final long CHUNK_BYTES = 64 << 20;
    /** A node with a smaller heap is not limited by replay, and is often one of many that start on one machine. */
    private static final long MIN_INITIAL_HEAP_BYTES = 1100L << 20;

    private HeapPages() {}

    /** Returns whether {@link #allocateHeap} touches an initial heap of this size, so that the JVM need not. */
    public static boolean usesHugePages(long initialHeapBytes) {
        return initialHeapBytes >= MIN_INITIAL_HEAP_BYTES && Files.isDirectory(DESCRIPTOR_DIRECTORY);
    }

    /** Moves the initial heap to huge pages. With another collector or system, nothing happens. */
    public static void allocateHeap() {
        if (!usesHugePages(Runtime.getRuntime().totalMemory())) {
            return;
        }
        try (Stream<Path> descriptors = Files.list(DESCRIPTOR_DIRECTORY)) {
            for (Path descriptor : descriptors.filter(HeapPages::isHeapFile).toList()) {
                allocateFile(descriptor);
            }
        } catch (IOException e) {
            LOGGER.warn("The heap will be allocated on demand: {}", e.toString());
        }
    }

    /** A read of a hole in shared memory allocates its page. The mapping is read-only, because the heap is in use. */
    static void allocateFile(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path);
                Arena arena = Arena.ofShared();
                ExecutorService executor = Executors.newFixedThreadPool(
                        Math.min(Runtime.getRuntime().availableProcessors(), 16))) {
            MemorySegment memory = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            for (long offset = 0; offset < memory.byteSize(); offset += CHUNK_BYTES) {
                MemorySegment chunk = memory.asSlice(offset, Math.min(CHUNK_BYTES, memory.byteSize() - offset));
                executor.execute(() -> {
                    // Other nodes on this machine would otherwise wait for a core.
                    ThreadPriority.lowerCurrentThread();
                    allocateChunk(chunk);
                });
            }
        }
    }

    private static void allocateChunk(MemorySegment chunk) {
        // Linux collapses only a range that has at least one page.
        for (long offset = 0; offset < chunk.byteSize(); offset += HUGE_PAGE_BYTES) {
            chunk.asSlice(offset, 1).load();
        }
        NativeMemory.adviseRange(chunk.address(), chunk.byteSize(), NativeMemory.Advice.COLLAPSE);
        chunk.load();
    }

    private static boolean isHeapFile(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith(HEAP_FILE_NAME);
        } catch (IOException e) {
            // The descriptor was closed after it was listed.
            return false;
        }
    }
}
