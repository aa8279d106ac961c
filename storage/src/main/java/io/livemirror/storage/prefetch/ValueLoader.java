package io.livemirror.storage.prefetch;

import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.RecordBatch;
import io.livemirror.core.file.RowRecord;
import io.livemirror.core.file.RowRecords;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads single rows of data files in parallel rounds: their records, and for values without one, the columns' directories, the blocks or their offsets, and the values. */
final class ValueLoader implements AutoCloseable {
    private final Map<RowGroup, RowReader> readers = new HashMap<>();
    private final List<Value> values = new ArrayList<>();

    private final RecordBatch recordReads = new RecordBatch();
    private final List<Runnable> recordDeliveries = new ArrayList<>();

    private record Value(FileColumnReader column, int rowIndex) {}

    /** The caller must hold a pin on {@code group}. */
    void addValue(RowGroup group, int columnId, int rowIndex) {
        if (readers.computeIfAbsent(group, RowGroup::openData).findColumn(columnId)
                instanceof FileColumnReader column) {
            values.add(new Value(column, rowIndex));
        }
    }

    /** {@code consumer} receives the record unless its read fails, and may add values. The caller must hold a pin on the file. */
    void addRecord(RowRecords records, int rowIndex, Consumer<RowRecord> consumer) {
        recordReads.addRow(records, rowIndex, record -> recordDeliveries.add(() -> consumer.accept(record)));
    }

    void loadValues() {
        recordReads.runReads();
        recordDeliveries.forEach(Runnable::run);
        runRound(value -> value.column.requestMetadata());
        runRound(value -> value.column.requestValue(value.rowIndex, false));
        runRound(value -> value.column.requestValue(value.rowIndex, true));
        runRound(value -> value.column.getByteLength(value.rowIndex));
    }

    private void runRound(Consumer<Value> step) {
        for (Value value : values) {
            step.accept(value);
            value.column.releaseBlocks();
        }
    }

    @Override
    public void close() {
        readers.values().forEach(RowReader::close);
    }
}
