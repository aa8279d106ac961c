package io.livemirror.workload.storage;

import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.DecodeArrays;
import io.livemirror.protocol.change.SchemaResolver;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the size of one of the benchmark's 48 sources' batches, and the time to encode, validate and decode them.
 * Arguments: DEFAULT or DIVERSE, preloaded rows, changes per second, microseconds per batch.
 */
public final class BatchCodecBenchmark {
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final int SOURCE_COUNT = 48;
    private static final int SOURCE_INDEX = 5;
    private static final int ROUND_COUNT = 4;
    private static final long ROUND_MICROS = 30_000_000;

    private BatchCodecBenchmark() {}

    public static void main(String[] arguments) {
        Workload workload = new Workload(
                1,
                SOURCE_COUNT,
                Long.parseLong(arguments[1]),
                Long.parseLong(arguments[2]),
                ChangeMix.DEFAULT,
                EPOCH_MICROS,
                0,
                WorkloadKind.valueOf(arguments[0]));
        long batchMicros = Long.parseLong(arguments[3]);
        List<byte[]> batches = new ArrayList<>();
        EncodingSink sink = new EncodingSink((_, encoded) -> batches.add(encoded));
        SourceGenerator generator = new SourceGenerator(workload, SOURCE_INDEX);
        generator.generateUntil(EPOCH_MICROS, sink);
        sink.sendHeartbeat(EPOCH_MICROS);
        System.out.printf(
                "preload: %.1f bytes/change%n",
                batches.stream().mapToDouble(batch -> batch.length).sum() / generator.getChangeCount());
        generator.startChanges(EPOCH_MICROS + 1);
        SchemaResolver schemas = (tableId, _) -> EncodingSink.SCHEMAS.get(tableId);
        DecodeArrays arrays = new DecodeArrays();
        long micros = EPOCH_MICROS;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long firstChangeCount = generator.getChangeCount();
            long byteCount = 0;
            long generateNanos = 0;
            long encodeNanos = 0;
            long validateNanos = 0;
            long decodeNanos = 0;
            for (long batchIndex = 0; batchIndex < ROUND_MICROS / batchMicros; batchIndex++) {
                long watermark = micros += batchMicros;
                batches.clear();
                generateNanos += measureNanos(() -> generator.generateUntil(watermark, sink));
                encodeNanos += measureNanos(() -> sink.sendHeartbeat(watermark));
                for (byte[] batch : batches) {
                    byteCount += batch.length;
                    validateNanos += measureNanos(
                            () -> ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(batch), schemas, arrays));
                    decodeNanos += measureNanos(() -> ChangeBatchCodec.decode(ByteBuffer.wrap(batch), schemas, arrays));
                }
            }
            double changeCount = (double) (generator.getChangeCount() - firstChangeCount);
            System.out.printf(
                    "%.0f changes/batch, %.2f bytes/change, ns/change: generate and append %.0f, encode %.0f, validate %.0f, decode %.0f%n",
                    changeCount * batchMicros / ROUND_MICROS,
                    byteCount / changeCount,
                    generateNanos / changeCount,
                    encodeNanos / changeCount,
                    validateNanos / changeCount,
                    decodeNanos / changeCount);
        }
    }

    private static long measureNanos(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        return System.nanoTime() - startNanos;
    }
}
