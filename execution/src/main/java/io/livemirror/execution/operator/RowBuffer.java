package io.livemirror.execution.operator;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Materialized rows: in memory while the query's limit allows, and in a spill file beyond. Thread-safe. */
public final class RowBuffer implements AutoCloseable {
    /** An operator holds up to this much without a reservation, so that small inputs never go to disk. */
    public static final long UNRESERVED_BYTES = 128 << 10;

    private static final int MIN_UNMERGED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;
    private static final int MAX_KEPT_DICTIONARY_BYTES = 16 << 10;

    private final List<DataType> types;
    private final OperatorContext context;
    private final MemoryReservation reservation;
    private final List<Batch> batches = new ArrayList<>();
    private @Nullable SpillFile spillFile;
    private long rowCount;
    private long memoryBytes;

    public RowBuffer(List<DataType> types, OperatorContext context) {
        this.types = types;
        this.context = context;
        reservation = context.createReservation();
    }

    /** Returns a buffer of all rows of {@code input}. */
    public static RowBuffer collectRows(
            RowProducer input, List<ColumnFilter> filters, List<DataType> types, OperatorContext context) {
        RowBuffer buffer = new RowBuffer(types, context);
        input.produceRows(filters, buffer::createSink);
        return buffer;
    }

    /** Returns a sink that merges small batches. Its last rows are added when it finishes. */
    public BatchSink createSink() {
        return new BatchSink() {
            private @Nullable BatchBuilder builder;
            private boolean hasOutput;

            @Override
            public void accept(Batch batch) {
                if (batch.rowCount() == 0) {
                    return;
                }
                if (batch.rowCount() >= MIN_UNMERGED_ROW_COUNT
                        && Arrays.stream(batch.columns()).anyMatch(RowBuffer::hasSmallDictionary)) {
                    finish();
                    addCodedCopy(batch);
                    return;
                }
                if (builder == null) {
                    // After the first, a builder has room for as many such batches as fill it.
                    builder = new BatchBuilder(
                            types,
                            batch.rowCount()
                                    + (hasOutput && batch.rowCount() < Batch.TARGET_ROW_COUNT / 2
                                            ? Batch.TARGET_ROW_COUNT / 2 + batch.rowCount() / 4
                                            : 0));
                }
                builder.appendAll(batch);
                if (builder.getRowCount() >= Batch.TARGET_ROW_COUNT / 2
                        || builder.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES) {
                    finish();
                }
            }

            @Override
            public void finish() {
                if (builder != null) {
                    addBatch(builder.build(), builder.getRetainedBytes());
                    builder = null;
                    hasOutput = true;
                }
            }
        };
    }

    private static boolean hasSmallDictionary(ColumnVector vector) {
        return vector instanceof DictionaryVector coded
                && coded.dictionary().data().length <= MAX_KEPT_DICTIONARY_BYTES
                && coded.hasSmallDictionary();
    }

    /** Copies a batch, but shares its small dictionaries, which are immutable. */
    private void addCodedCopy(Batch batch) {
        int count = batch.rowCount();
        ColumnVector[] columns = new ColumnVector[types.size()];
        long byteCount = 0;
        for (int index = 0; index < columns.length; index++) {
            if (batch.columns()[index] instanceof DictionaryVector coded
                    && hasSmallDictionary(coded)
                    && types.get(index).kind() != TypeKind.NUMERIC) {
                boolean[] nulls = coded.nulls();
                columns[index] = new DictionaryVector(
                        Arrays.copyOf(coded.codes(), count),
                        nulls == null ? null : Arrays.copyOf(nulls, count),
                        coded.dictionary(),
                        coded.dictionarySize());
                // A consumer reserves this size for a copy, which may be flat.
                byteCount +=
                        Vectors.measureVector(coded, count) + coded.dictionary().data().length;
            } else {
                VectorBuilder builder = new VectorBuilder(types.get(index), count);
                builder.appendAll(batch.columns()[index], count);
                columns[index] = builder.build();
                byteCount += builder.getRetainedBytes();
            }
        }
        addBatch(new Batch(columns, count), byteCount);
    }

    /** Adds a batch of {@code byteCount} heap bytes without copying it. */
    public void addBatch(Batch batch, long byteCount) {
        SpillFile file;
        synchronized (this) {
            rowCount += batch.rowCount();
            if (spillFile == null) {
                if (memoryBytes + byteCount <= UNRESERVED_BYTES || reservation.tryResize(memoryBytes + byteCount)) {
                    memoryBytes += byteCount;
                    batches.add(batch);
                    return;
                }
                spillFile = context.createSpillFile();
                // Rows that have outgrown memory leave all of it to the query's other operators.
                batches.forEach(spillFile::appendBatch);
                releaseMemory();
            }
            file = spillFile;
        }
        file.appendBatch(batch);
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    public synchronized int getBatchCount() {
        return spillFile == null ? batches.size() : spillFile.getBatchCount();
    }

    /** Returns a batch, which stays valid. It may be called only after the last batch was added. */
    public Batch readBatch(int batchIndex) {
        return spillFile == null ? batches.get(batchIndex) : spillFile.readBatch(batchIndex);
    }

    public MorselSource getMorsels() {
        return MorselSource.ofReader(getBatchCount(), (index, sink) -> sink.accept(readBatch(index)));
    }

    /** Returns all rows as one batch. The caller has reserved memory for it. */
    public Batch concatenateBatches() {
        int batchCount = getBatchCount();
        if (batchCount == 1) {
            return readBatch(0);
        }
        int totalRowCount = Math.toIntExact(getRowCount());
        List<Batch> parts =
                IntStream.range(0, batchCount).mapToObj(this::readBatch).toList();
        ColumnVector[] columns = new ColumnVector[types.size()];
        context.runInParallel(
                columns.length,
                column -> columns[column] =
                        new ColumnConcatenation(parts, column, context).concatenateColumn(types.get(column)));
        return new Batch(columns, totalRowCount);
    }

    /** Returns the size of the rows in memory or on disk. */
    public synchronized long getByteCount() {
        return spillFile == null ? memoryBytes : spillFile.getByteCount();
    }

    @Override
    public synchronized void close() {
        releaseMemory();
        if (spillFile != null) {
            spillFile.close();
        }
    }

    private void releaseMemory() {
        batches.clear();
        memoryBytes = 0;
        reservation.close();
    }

    /** Returns a producer of the rows, which closes this buffer when it has run. */
    public RowProducer drainRows() {
        return (filters, sinkFactory) -> {
            context.runPipeline(getMorsels(), KeyFilterSink.applyFilters(filters, sinkFactory));
            close();
        };
    }
}
