package io.livemirror.cluster.workspace;

import io.livemirror.catalog.TableFile;
import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.RowGroupReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes and stores one statement's files in parallel, in bounded memory. One thread uses it, and can be cancelled. */
public final class TableFileWriter implements AutoCloseable {
    /** A file within both limits stays in memory until its transaction commits, because most are merged before that. */
    private static final int MAX_STAGED_BYTES = 64 << 10;

    private static final int MAX_STAGED_ROW_COUNT = 1 << 15;
    private static final int MIN_INPUT_BYTES = 2 << 20;
    private static final int MAX_INPUT_BYTES = 32 << 20;

    /** The running tasks use at most this fraction of the node's memory for queries. */
    private static final int MEMORY_DIVISOR = 4;

    private static final int TARGET_TASK_COUNT = 8;

    /** A task holds its input and its output. */
    private static final int COPY_COUNT = 2;

    private static final long CANCELLATION_CHECK_MILLIS = 20;

    private final TableFileStore store;
    private final FileLease lease;
    private final TableSchema table;
    private final String fileTag;
    private final MemoryReservation memory;
    private final LongConsumer quotaCheck;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final List<TableFile> files = new ArrayList<>();
    private long writtenBytes;

    /** The newest task. It starts with the next one, so that a small statement needs no other thread. */
    private @Nullable Runnable deferredTask;

    private volatile boolean isClosed;

    private record Task(FutureTask<TableFile> future, long reservedBytes) {}

    /** {@code quotaCheck} receives the total size of the files so far. */
    public TableFileWriter(
            TableFileStore store,
            FileLease lease,
            TableSchema table,
            String fileTag,
            MemoryPool pool,
            LongConsumer quotaCheck) {
        this.store = store;
        this.lease = lease;
        this.table = table;
        this.fileTag = fileTag;
        this.quotaCheck = quotaCheck;
        memory = pool.createReservation();
    }

    /** Returns the decoded size of the rows that one file should have. */
    public int getTargetInputBytes() {
        return Math.clamp(
                memory.getLimitBytes() / MEMORY_DIVISOR / TARGET_TASK_COUNT / COPY_COUNT,
                MIN_INPUT_BYTES,
                MAX_INPUT_BYTES);
    }

    /** Writes a file of the batches that {@code rows} returns, and takes them over. The table's other columns read as their defaults. */
    public void submitRows(List<ColumnSchema> columns, long inputBytes, Supplier<List<Batch>> rows) {
        submitTask(inputBytes, () -> {
            List<Batch> batches = new ArrayList<>();
            for (Batch batch : rows.get()) {
                checkNotNull(table, columns, batch);
                if (batch.rowCount() <= EncodedColumn.BLOCK_ROW_COUNT) {
                    batches.add(batch);
                } else {
                    batch.splitByRowCount(EncodedColumn.BLOCK_ROW_COUNT, batches::add);
                }
            }
            return writeFile(
                    columns,
                    batches.stream().mapToInt(Batch::rowCount).sum(),
                    false,
                    index -> batches.stream()
                            .map(batch -> BatchColumn.createSlice(
                                    columns.get(index).type(), batch.columns()[index], batch.rowCount()))
                            .toList());
        });
    }

    /** Writes the rows of {@code inputs} as one file. It omits {@code deletedRows} of each, which must leave a row. */
    public void submitRewrite(List<TableFile> inputs, BitSet deletedRows) {
        submitTask(
                inputs.stream()
                        .mapToLong(file -> file.byteCount()
                                + (long) (Integer.BYTES + Long.BYTES) * file.rowCount()
                                + (inputs.size() > 1 ? MergePolicy.measureDefaults(table) * file.rowCount() : 0))
                        .sum(),
                () -> rewriteFiles(inputs, deletedRows));
    }

    /** Stores a file that is in memory. */
    public void submitUpload(TableFile file) {
        submitTask(file.byteCount(), () -> {
            store.uploadFile(file.key(), MemorySegment.ofArray(Objects.requireNonNull(file.content())), lease);
            return file.withoutContent();
        });
    }

    /** Returns the files that were submitted since the previous call, in that order. */
    public List<TableFile> waitForFiles() {
        Runnable lastTask = deferredTask;
        if (lastTask != null && memory.getReservedBytes() < MIN_INPUT_BYTES) {
            deferredTask = null;
            lastTask.run();
        }
        startDeferredTask();
        while (!tasks.isEmpty()) {
            waitForOldestTask();
        }
        List<TableFile> result = List.copyOf(files);
        files.clear();
        return result;
    }

    /** Abandons the remaining tasks. Garbage collection deletes what they store. */
    @Override
    public void close() {
        isClosed = true;
        memory.close();
    }

    private void submitTask(long inputBytes, Supplier<TableFile> body) {
        startDeferredTask();
        long byteCount = COPY_COUNT * inputBytes;
        while (!tasks.isEmpty()
                && (tasks.element().future.isDone()
                        || memory.getReservedBytes() + byteCount > memory.getLimitBytes() / MEMORY_DIVISOR
                        || !memory.tryResize(memory.getReservedBytes() + byteCount))) {
            waitForOldestTask();
        }
        if (tasks.isEmpty()) {
            memory.resize(byteCount, "writing a file of table " + table.name());
        }
        FutureTask<TableFile> future = new FutureTask<>(() -> {
            checkOpen();
            return body.get();
        });
        tasks.add(new Task(future, byteCount));
        deferredTask = future;
    }

    private void startDeferredTask() {
        if (deferredTask != null) {
            store.executor.execute(deferredTask);
            deferredTask = null;
        }
    }

    private void waitForOldestTask() {
        Task task = tasks.remove();
        TableFile file = waitForResult(task.future);
        memory.tryResize(memory.getReservedBytes() - task.reservedBytes);
        files.add(file);
        writtenBytes += file.byteCount();
        quotaCheck.accept(writtenBytes);
    }

    private static TableFile waitForResult(Future<TableFile> future) {
        while (true) {
            try {
                return future.get(CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                ThreadBudget.checkCancellation();
            } catch (ExecutionException e) {
                throw QueryTask.convertFailure(Objects.requireNonNull(e.getCause()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "the session's thread was interrupted", e);
            }
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new LivemirrorException(SqlState.QUERY_CANCELED, "the statement has ended");
        }
    }

    /** Fails if a row of {@code batch}, which has {@code columns}, violates NOT NULL. */
    public static void checkNotNull(TableSchema table, List<ColumnSchema> columns, Batch batch) {
        for (ColumnSchema column : table.columns()) {
            if (column.nullable()) {
                continue;
            }
            int index = columns.indexOf(column);
            if (index < 0
                    ? column.defaultText() == null
                    : Vectors.dropUnusedNulls(batch.columns()[index], batch.rowCount())
                                    .nulls()
                            != null) {
                throw createNullViolation(table, column);
            }
        }
    }

    public static LivemirrorException createNullViolation(TableSchema table, ColumnSchema column) {
        return new LivemirrorException(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(column.name(), table.name()));
    }

    private TableFile rewriteFiles(List<TableFile> inputs, BitSet deletedRows) {
        List<int[]> keptRows = inputs.stream()
                .map(file -> IntStream.range(0, file.rowCount())
                        .filter(rowIndex -> !deletedRows.get(rowIndex))
                        .toArray())
                .toList();
        List<RowGroupReader> readers = new ArrayList<>();
        try {
            inputs.forEach(file -> readers.add(store.openFiles.openReader(file, 0)));
            // A column that no input has keeps reading as its default, which would otherwise be copied for each row.
            List<ColumnSchema> columns = new ArrayList<>(table.columns());
            columns.removeIf(column -> readers.stream().allMatch(reader -> reader.findColumn(column.id()) == null));
            columns.add(SampleIds.COLUMN);
            return writeFile(
                    columns,
                    keptRows.stream().mapToInt(rows -> rows.length).sum(),
                    !deletedRows.isEmpty(),
                    columnIndex -> {
                        ColumnSchema column = columns.get(columnIndex);
                        if (column.equals(SampleIds.COLUMN)) {
                            return IntStream.range(0, inputs.size())
                                    .mapToObj(index -> SampleIds.createSlices(
                                            inputs.get(index), readers.get(index), keptRows.get(index)))
                                    .flatMap(List::stream)
                                    .toList();
                        }
                        return IntStream.range(0, inputs.size())
                                .mapToObj(index -> new ColumnSlice(
                                        ColumnAdapter.adaptColumn(
                                                readers.get(index).findColumn(column.id()),
                                                column,
                                                inputs.get(index).rowCount()),
                                        keptRows.get(index),
                                        keptRows.get(index).length))
                                .toList();
                    });
        } finally {
            readers.forEach(RowGroupReader::close);
        }
    }

    private TableFile writeFile(
            List<ColumnSchema> columns, int rowCount, boolean omitsRows, IntFunction<List<ColumnSlice>> slices) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            // Training a compressor would cost far more than encoding a few rows. Without one, the file keeps an
            // input's
            // symbols, which have fragments of the omitted rows.
            DataFileWriter writer = new DataFileWriter(
                    output,
                    rowCount,
                    rowCount < EncodedColumn.BLOCK_ROW_COUNT && !omitsRows ? null : DataFileWriter.NEW_SYMBOLS);
            for (int index = 0; index < columns.size(); index++) {
                checkOpen();
                writer.writeColumn(columns.get(index).id(), columns.get(index).type(), slices.apply(index));
            }
            writer.finish();
        } catch (IOException e) {
            throw new IllegalStateException("writing to memory failed", e);
        }
        TableFile file = new TableFile(store.createKey(fileTag), rowCount, output.size(), null);
        if (output.size() <= MAX_STAGED_BYTES && rowCount <= MAX_STAGED_ROW_COUNT) {
            return new TableFile(file.key(), rowCount, output.size(), output.toByteArray());
        }
        store.uploadFile(file.key(), MemorySegment.ofArray(output.toByteArray()), lease);
        return file;
    }
}
