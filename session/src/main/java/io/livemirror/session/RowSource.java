package io.livemirror.session;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.query.ResultSnapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The remaining rows of a result, which can be read in chunks of any size. */
final class RowSource implements AutoCloseable {
    private final LongFunction<@Nullable Batch> reader;
    private final OptionalLong snapshotMicros;
    private final Runnable closer;
    private Runnable accessCheck = () -> {};
    private Runnable bufferedReadListener = () -> {};
    private @Nullable BooleanSupplier boundaryTest;
    private @Nullable RowSource parent;
    private @Nullable ResultSnapshot snapshot;
    /** The last result of {@link #limitRows}, which has yet to read {@code unreadRowCount} rows. */
    private @Nullable RowSource child;

    private long unreadRowCount;
    private boolean fetchesAll;
    private @Nullable Batch batch;
    private int rowIndex;
    private boolean hasFailed;
    private long remainingRowCount;

    /** {@code reader} receives the number of rows that are needed, may return more, and returns null at the end. */
    RowSource(LongFunction<@Nullable Batch> reader, OptionalLong snapshotMicros, Runnable closer) {
        this.reader = reader;
        this.snapshotMicros = snapshotMicros;
        this.closer = closer;
        this.remainingRowCount = Long.MAX_VALUE;
    }

    static RowSource ofText(List<List<String>> rows, int columnCount, OptionalLong snapshotMicros) {
        ColumnVector[] columns = new ColumnVector[columnCount];
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            int index = columnIndex;
            Object[] values = rows.stream().map(row -> row.get(index)).toArray();
            columns[columnIndex] = Values.createVector(DataType.TEXT, values, values.length);
        }
        return ofBatch(new Batch(columns, rows.size()), snapshotMicros);
    }

    static RowSource ofBatch(Batch batch, OptionalLong snapshotMicros) {
        Queue<Batch> batches = new ArrayDeque<>(List.of(batch));
        return new RowSource(_ -> batches.poll(), snapshotMicros, () -> {});
    }

    /** Returns a source of the next {@code rowCount} rows. Closing it leaves this source open. */
    RowSource limitRows(long rowCount) {
        RowSource limited = new RowSource(this::readFetchedRows, snapshotMicros, () -> {});
        child = limited;
        unreadRowCount = rowCount;
        fetchesAll = rowCount == Long.MAX_VALUE;
        limited.remainingRowCount = rowCount;
        limited.parent = this;
        limited.snapshot = snapshot;
        limited.accessCheck = accessCheck;
        return limited;
    }

    private @Nullable Batch readFetchedRows(long maxRowCount) {
        Batch rows = readBatch(maxRowCount);
        unreadRowCount = rows == null ? 0 : unreadRowCount - rows.rowCount();
        RowSource limited = child;
        if (rows != null
                && limited != null
                && fetchesAll
                && batch == null
                && boundaryTest != null
                && boundaryTest.getAsBoolean()) {
            unreadRowCount = 0;
            limited.remainingRowCount = rows.rowCount();
        }
        return rows;
    }

    /** A FETCH moves its cursor past all its rows, also if the client reads only some. Its portal then fails. */
    void skipUnreadRows() {
        RowSource limited = child;
        child = null;
        if (limited == null) {
            return;
        }
        while (unreadRowCount > 0) {
            boolean hadFailed = limited.hasFailed;
            limited.hasFailed = true;
            limited.hasFailed = readFetchedRows(unreadRowCount) != null || hadFailed;
        }
    }

    /** Makes this an endless source, whose FETCH ALL ends at the first batch after which {@code test} holds. */
    void setBoundaryTest(BooleanSupplier test) {
        boundaryTest = test;
    }

    /** Returns whether a query can be running between two reads. */
    boolean mayHoldQuery() {
        return boundaryTest == null && parent == null && remainingRowCount > 0;
    }

    /** {@code listener} runs at each read that is served from the retained batch, without a call of the reader. */
    void setBufferedReadListener(Runnable listener) {
        bufferedReadListener = listener;
    }

    void setAccessCheck(Runnable check) {
        accessCheck = check;
    }

    /** Throws if the role has lost a right that the result needed. */
    void checkAccess() {
        accessCheck.run();
    }

    /** Records that rows were read and not delivered. */
    void markFailed() {
        hasFailed = true;
        if (parent != null) {
            parent.markFailed();
        }
    }

    /** Returns whether a read has thrown, so that the remaining rows would be an incomplete result. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns the bytes of the batch that has been read in part. */
    long measureRetainedBytes() {
        return batch == null ? 0 : batch.measureBytes();
    }

    void setSnapshot(@Nullable ResultSnapshot querySnapshot) {
        snapshot = querySnapshot;
    }

    /** Returns null unless the rows are those of a query with a snapshot. */
    @Nullable
    ResultSnapshot findSnapshot() {
        return snapshot;
    }

    OptionalLong getSnapshotMicros() {
        return snapshotMicros;
    }

    /** Returns at most {@code maxRowCount} rows, or null at the end. */
    @Nullable
    Batch readBatch(long maxRowCount) {
        long neededRowCount = Math.min(maxRowCount, remainingRowCount);
        if (batch != null) {
            bufferedReadListener.run();
        } else if (neededRowCount > 0) {
            hasFailed = true;
            batch = reader.apply(neededRowCount);
            hasFailed = false;
            rowIndex = 0;
        }
        Batch current = batch;
        if (current == null) {
            close();
            return null;
        }
        int count = (int) Math.min(neededRowCount, current.rowCount() - rowIndex);
        Batch result =
                count == current.rowCount() ? current : current.select(Vectors.createRange(rowIndex, count), count);
        rowIndex += count;
        remainingRowCount -= count;
        if (rowIndex == current.rowCount()) {
            batch = null;
        }
        return result;
    }

    @Override
    public void close() {
        remainingRowCount = 0;
        batch = null;
        closer.run();
    }
}
