package io.livemirror.core.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Times a log's syncs beside bursts of files and deletions. Run one process for each node that shares the device, with the
 * arguments DIRECTORY SEED SECONDS BURST_MIB. A burst starts once a second on average.
 */
public final class SharedDeviceBenchmark {
    private static final int SEGMENT_BYTES = 32 << 20;
    private static final int FRAME_BYTES = 64 << 10;
    private static final int FILE_BYTES = 4 << 20;
    private static final long FRAME_INTERVAL_NANOS = 2_000_000;

    private final Path directory;
    private final MemorySegment content =
            Arena.global().allocate(SEGMENT_BYTES, Disk.BLOCK_BYTES).fill((byte) 1);
    private final Queue<ReadableFile> liveFiles = new ConcurrentLinkedQueue<>();

    private SharedDeviceBenchmark(Path directory) {
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "device");
        try {
            new SharedDeviceBenchmark(directory)
                    .runLoad(
                            new SplittableRandom(Long.parseLong(arguments[1])),
                            Long.parseLong(arguments[2]),
                            (Integer.parseInt(arguments[3]) << 20) / FILE_BYTES);
        } finally {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    private void runLoad(SplittableRandom random, long seconds, int filesPerBurst) throws IOException {
        LongStream.Builder saveNanos = LongStream.builder();
        Queue<Future<Long>> fileNanos = new ConcurrentLinkedQueue<>();
        try (ExecutorService background = Executors.newFixedThreadPool(16);
                DiskFile log = Disk.LOCAL.openSynchronousFile(Files.createFile(directory.resolve("log")))) {
            log.write(0, content.asByteBuffer());
            long dueNanos = System.nanoTime();
            long endNanos = dueNanos + seconds * 1_000_000_000;
            long burstNanos = dueNanos + 1_000_000_000;
            for (long offset = 0; dueNanos < endNanos; offset += FRAME_BYTES) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                long startNanos = System.nanoTime();
                log.write(
                        offset % SEGMENT_BYTES, content.asSlice(0, FRAME_BYTES).asByteBuffer());
                for (; dueNanos <= startNanos; dueNanos += FRAME_INTERVAL_NANOS) {
                    saveNanos.add(System.nanoTime() - dueNanos);
                }
                if (startNanos >= burstNanos) {
                    burstNanos += (long) (1e9 * random.nextExponential());
                    for (int index = 0; index < filesPerBurst; index++) {
                        fileNanos.add(background.submit(() -> replaceFile(startNanos)));
                    }
                }
            }
        }
        System.out.printf(
                "save %s; file %s%n",
                formatPercentiles(saveNanos.build()),
                formatPercentiles(fileNanos.stream().mapToLong(Future::resultNow)));
    }

    private long replaceFile(long submitNanos) throws IOException {
        Path path = Files.createTempFile(directory, "object", null);
        try (DiskFile file = Disk.LOCAL.openFile(path)) {
            IoClass.MAINTENANCE.runAction(() -> file.writePaced(0, content.asSlice(0, FILE_BYTES)));
        }
        liveFiles.add(Disk.LOCAL.openTemporaryFile(path));
        if (liveFiles.size() > 32) {
            liveFiles.remove().close();
        }
        return System.nanoTime() - submitNanos;
    }

    private static String formatPercentiles(LongStream nanos) {
        double[] millis = nanos.sorted().mapToDouble(value -> value / 1e6).toArray();
        return "mean=%.1f p50=%.1f p90=%.1f p99=%.1f max=%.1f ms"
                .formatted(
                        Arrays.stream(millis).average().orElseThrow(),
                        millis[millis.length / 2],
                        millis[millis.length * 9 / 10],
                        millis[millis.length * 99 / 100],
                        millis[millis.length - 1]);
    }
}
