package io.livemirror.sql.relation;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Some columns of a table's sampled rows, and what all statements derive from them alike. Thread-safe.
 *
 * @param isComplete whether it had all rows of the table
 * @param columns by column id, consecutive compressed batches of that one column, which have the same sizes in all columns
 * @param decodedBytes the memory for {@code decodedColumns} and {@code columnCodes}, or 0 if they must stay empty
 * @param estimates see {@link SampleEvaluator#memoizeEstimate}
 */
public record RowSample(
        int rowCount,
        boolean isComplete,
        Map<Integer, List<byte[]>> columns,
        long decodedBytes,
        Map<Integer, List<Batch>> decodedColumns,
        Map<Integer, LongVector> columnCodes,
        Map<List<Object>, Double> estimates) {
    public RowSample(int rowCount, boolean isComplete, Map<Integer, List<byte[]>> columns, long decodedBytes) {
        this(
                rowCount,
                isComplete,
                columns,
                decodedBytes,
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>());
    }

    public long countBytes() {
        return decodedBytes
                + columns.values().stream()
                        .flatMap(List::stream)
                        .mapToLong(batch -> batch.length)
                        .sum();
    }

    Batch readBatch(int columnId, int batchIndex) {
        List<byte[]> batches = columns.getOrDefault(columnId, List.of());
        return decodedBytes == 0
                ? decodeBatch(batches.get(batchIndex))
                : decodedColumns
                        .computeIfAbsent(
                                columnId,
                                _ -> batches.stream()
                                        .map(RowSample::decodeBatch)
                                        .toList())
                        .get(batchIndex);
    }

    private static Batch decodeBatch(byte[] content) {
        return BatchCodec.decodeBatch(ByteBuffer.wrap(content));
    }
}
