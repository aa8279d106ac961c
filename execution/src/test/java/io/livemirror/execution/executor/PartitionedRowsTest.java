package io.livemirror.execution.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.scan.ThreadedContext;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionedRowsTest {
    private static final int NODE_COUNT = 3;
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.TEXT);

    /** The smaller limits make the nodes spill their own blocks and those that they receive. */
    @ParameterizedTest
    @ValueSource(longs = {10_000, 600_000, 1L << 30})
    void eachRowReachesTheOnlyPartitionOfItsKey(long memoryLimitBytes, @TempDir Path directory) {
        Random random = new Random(memoryLimitBytes);
        try (ThreadedContext context = new ThreadedContext(memoryLimitBytes, directory)) {
            List<PartitionedRows> nodes = new ArrayList<>();
            for (int index = 0; index < NODE_COUNT; index++) {
                nodes.add(new PartitionedRows(
                        TYPES, KeyColumns.ofInput(TYPES, List.of(0)), new DirectNetwork(index, nodes), context));
            }
            List<String> expectedRows = new ArrayList<>();
            for (int bitCount : new int[] {1, 8, 9, 16, 17, 32, 33, 64}) {
                BatchSink writer = nodes.get(bitCount % NODE_COUNT).createWriter();
                for (int index = 0; index < 8; index++) {
                    Batch batch = createBatch(random, bitCount);
                    expectedRows.addAll(formatRows(batch));
                    writer.accept(batch);
                }
                writer.finish();
            }
            List<String> rows = new ArrayList<>();
            Map<String, List<Object>> partitionsByKey = new HashMap<>();
            for (PartitionedRows node : nodes) {
                for (int partition : node.listPartitionsBySize()) {
                    node.readPartition(
                            partition,
                            batch -> formatRows(batch).forEach(row -> {
                                rows.add(row);
                                assertThat(partitionsByKey.computeIfAbsent(
                                                row.substring(0, row.indexOf(',')), _ -> List.of(node, partition)))
                                        .isEqualTo(List.of(node, partition));
                            }));
                }
            }
            assertThat(rows.stream().sorted().toList())
                    .isEqualTo(expectedRows.stream().sorted().toList());
            assertThat(context.getCounter("Rows spilled") > 0).isEqualTo(memoryLimitBytes < 1L << 30);
        }
    }

    /** The third column has strings of one length if {@code bitCount} is even, and the fourth has a dictionary. */
    private static Batch createBatch(Random random, int bitCount) {
        int rowCount = random.nextInt(1, Batch.TARGET_ROW_COUNT);
        BytesVector dictionary = (BytesVector) createColumn(DataType.TEXT, 5, () -> "entry" + random.nextInt(9));
        return new Batch(
                new ColumnVector[] {
                    createColumn(
                            DataType.BIGINT, rowCount, () -> random.nextInt(50) == 0 ? null : random.nextLong(3000)),
                    createColumn(DataType.BIGINT, rowCount, () -> random.nextLong() >> (Long.SIZE - bitCount)),
                    createColumn(
                            DataType.TEXT,
                            rowCount,
                            () -> String.valueOf(random.nextInt(10))
                                    .repeat(bitCount % 2 == 0 ? bitCount : random.nextInt(40))),
                    new DictionaryVector(random.ints(rowCount, 0, 5).toArray(), null, dictionary, 5)
                },
                rowCount);
    }

    private static ColumnVector createColumn(DataType type, int rowCount, Supplier<@Nullable Object> values) {
        return Values.createVector(type, Stream.generate(values).limit(rowCount).toArray(), rowCount);
    }

    private static List<String> formatRows(Batch batch) {
        return ThreadedContext.formatRows(MorselSource.ofBatches(List.of(batch)), TYPES);
    }

    private record DirectNetwork(int localIndex, List<PartitionedRows> nodes) implements PartitionedRows.Network {
        @Override
        public int getNodeCount() {
            return NODE_COUNT;
        }

        @Override
        public int getLocalIndex() {
            return localIndex;
        }

        @Override
        public void sendBlock(int nodeIndex, ByteBuffer message, int rowCount) {
            nodes.get(nodeIndex).receiveBlock(message.duplicate());
        }
    }
}
