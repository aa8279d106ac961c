package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.sql.relation.Relation;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of one run of a subscribed query, as a multiset. Rows are equal if their text is, so 1.0 and 1.00 differ, as a client would see. */
final class ResultVersion implements AutoCloseable {
    private static final long MAX_BYTES = 64 << 20;
    private static final int ROW_OVERHEAD_BYTES = 160;

    private static final class CountedRow {
        final Batch batch;
        final int rowIndex;
        long count;

        CountedRow(Batch batch, int rowIndex) {
            this.batch = batch;
            this.rowIndex = rowIndex;
        }
    }

    /** Says that the count of a row has changed by {@code diff}. */
    record Difference(Batch batch, int rowIndex, long diff) {}

    private final Map<ByteBuffer, CountedRow> rowsByText = new LinkedHashMap<>();
    private final RowFormat format;
    private final MemoryReservation memory;
    private long byteCount;

    ResultVersion(List<Relation.Column> columns, MemoryPool pool) {
        format = RowFormat.of(columns, false, ZoneOffset.UTC);
        memory = pool.createReservation();
    }

    void addRows(Batch batch) {
        OutputBuffer text = new OutputBuffer();
        byteCount += batch.measureBytes();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            text.truncate(0);
            for (int columnIndex = 0; columnIndex < format.columns().size(); columnIndex++) {
                text.putValue(format.encodeValue(batch, columnIndex, rowIndex));
            }
            CountedRow row = new CountedRow(batch, rowIndex);
            rowsByText.computeIfAbsent(ByteBuffer.wrap(text.copyBytes()), _ -> row).count++;
            byteCount += ROW_OVERHEAD_BYTES + text.getLength();
        }
        if (byteCount > MAX_BYTES) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the result of a subscribed query can take at most %d bytes; aggregate or filter its rows"
                            .formatted(MAX_BYTES));
        }
        memory.resize(byteCount, "the result of a subscribed query");
    }

    /** Returns the removed rows first, so that a client can apply the differences to a map by key. */
    Iterator<Difference> iterateDifferences(ResultVersion previous) {
        return Stream.concat(previous.streamExcessRows(this, -1), streamExcessRows(previous, 1))
                .iterator();
    }

    @Override
    public void close() {
        rowsByText.clear();
        memory.close();
    }

    private Stream<Difference> streamExcessRows(ResultVersion other, int sign) {
        return rowsByText.entrySet().stream().mapMulti((entry, output) -> {
            CountedRow row = entry.getValue();
            CountedRow otherRow = other.rowsByText.get(entry.getKey());
            long excessCount = row.count - (otherRow == null ? 0 : otherRow.count);
            if (excessCount > 0) {
                output.accept(new Difference(row.batch, row.rowIndex, sign * excessCount));
            }
        });
    }
}
