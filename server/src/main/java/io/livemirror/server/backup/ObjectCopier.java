package io.livemirror.server.backup;

import io.livemirror.cluster.backup.BackupService;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.object.ObjectVerifier;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Copies the objects of sources in parallel, and verifies the checksums of each before it is written. */
record ObjectCopier(ChunkReader reader, ObjectStore target, String targetPrefix) {
    private static final int THREAD_COUNT = 16;

    /** Reads {@link BackupService#CHUNK_BYTES} of an object, and fewer only at its end. */
    interface ChunkReader {
        byte[] readChunk(String key, long offset) throws IOException, InterruptedException;
    }

    /** Returns the number of bytes copied. */
    long copyObjects(List<String> keys) throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<Long>> copies = keys.stream()
                    .map(key -> executor.submit(() -> copyObject(key)))
                    .toList();
            try {
                long byteCount = 0;
                for (Future<Long> copy : copies) {
                    byteCount += copy.get();
                }
                return byteCount;
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** An object can be larger than the heap, so it passes through a temporary file. */
    private long copyObject(String key) throws IOException, InterruptedException {
        try (FileChannel file = FileChannel.open(
                        Files.createTempFile("livemirror-object", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                Arena arena = Arena.ofShared()) {
            ByteBuffer chunk;
            do {
                chunk = ByteBuffer.wrap(reader.readChunk(key, file.position()));
                while (chunk.hasRemaining()) {
                    file.write(chunk);
                }
            } while (chunk.capacity() == BackupService.CHUNK_BYTES);
            MemorySegment content = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            ObjectVerifier.verifyObject(key, content);
            target.put(targetPrefix + key, content);
            target.invalidate(targetPrefix + key);
            return content.byteSize();
        }
    }
}
