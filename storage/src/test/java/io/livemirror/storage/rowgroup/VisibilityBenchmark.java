package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.memory.MemoryBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Compares building a fresh snapshot's bitmap with summing one column of 32-bit values, over row groups that together
 * exceed the processor's caches. The snapshot is 1,000 deletions old in each row group, about a second of the benchmark.
 */
public final class VisibilityBenchmark {
    private static final int ROW_COUNT = 1 << 19;
    private static final int GROUP_COUNT = 64;
    private static final int UNDONE_DELETION_COUNT = 1000;
    private static final int REPEAT_COUNT = 31;
    private static final TableSchema SCHEMA = new TableSchema(
            1,
            1,
            "public",
            "measurement",
            List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null)),
            List.of(1));

    private static long checksum;

    private VisibilityBenchmark() {}

    public static void main(String[] arguments) {
        Random random = new Random(1);
        MemoryBudget budget = new MemoryBudget(1L << 30, Runnable::run);
        List<RowGroup> groups = Stream.generate(() -> createGroup(budget, random))
                .limit(GROUP_COUNT)
                .toList();
        long[] words = new long[Bitmaps.countWords(ROW_COUNT)];
        VectorBuffer buffer = new VectorBuffer(DataType.BIGINT);
        int deletedCount = 0;
        for (int percent : new int[] {0, 10, 45, 90}) {
            for (; deletedCount < ROW_COUNT / 100 * percent; deletedCount++) {
                for (RowGroup group : groups) {
                    // An odd multiplier visits every row once, in a scattered order.
                    group.deleteRow((deletedCount * 0x9E3779B1) & (ROW_COUNT - 1), deletedCount);
                }
            }
            long timestamp = deletedCount - UNDONE_DELETION_COUNT - 1L;
            double[] bitmapMicros = new double[REPEAT_COUNT];
            double[] scanMicros = new double[REPEAT_COUNT];
            for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
                bitmapMicros[repeat] =
                        measureMicros(groups, group -> group.copyUndeletedBits(timestamp, 0, words.length, words));
                scanMicros[repeat] =
                        measureMicros(groups, group -> sumColumn(group.getData().peekColumn(1), buffer));
            }
            System.out.printf(
                    "%d%% of rows in the chain: bitmap %.1f us, scan %.0f us, ratio %.1f%%%n",
                    percent,
                    findMedian(bitmapMicros),
                    findMedian(scanMicros),
                    100 * findMedian(bitmapMicros) / findMedian(scanMicros));
        }
        System.out.println("checksum=" + checksum);
    }

    private static RowGroup createGroup(MemoryBudget budget, Random random) {
        WriteBuffer buffer = new WriteBuffer(SCHEMA, budget);
        long[] values = random.longs(ROW_COUNT, 0, Integer.MAX_VALUE).toArray();
        buffer.appendRows(new ColumnVector[] {new LongVector(values, null)}, new int[1], ROW_COUNT);
        return RowGroup.createForBuffer(buffer, 0, ROW_COUNT);
    }

    private static void sumColumn(EncodedColumn column, VectorBuffer buffer) {
        for (int start = 0; start < ROW_COUNT; start += EncodedColumn.BLOCK_ROW_COUNT) {
            buffer.reset();
            column.decodeRange(start, EncodedColumn.BLOCK_ROW_COUNT, buffer);
            long[] values = ((LongVector) buffer.toVector()).values();
            long sum = 0;
            for (int index = 0; index < EncodedColumn.BLOCK_ROW_COUNT; index++) {
                sum += values[index];
            }
            checksum += sum;
        }
    }

    private static double measureMicros(List<RowGroup> groups, Consumer<RowGroup> action) {
        long startNanos = System.nanoTime();
        groups.forEach(action);
        return (System.nanoTime() - startNanos) / 1000.0 / groups.size();
    }

    private static double findMedian(double[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }
}
