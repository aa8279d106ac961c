package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.StreamingSink;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Remembers the rows that a fragment delivers before it completes, so that another run of it can omit them. */
final class DeliveredRows implements AutoCloseable {
    /** Null once the spill space has refused them. The query then continues, but without failover. */
    private volatile @Nullable RowFingerprints fingerprints;

    DeliveredRows(List<DataType> types, OperatorContext context) {
        try {
            fingerprints = new RowFingerprints(types, context);
        } catch (LivemirrorException _) {
            fingerprints = null;
        }
    }

    Supplier<BatchSink> recordRows(Supplier<BatchSink> sinks) {
        return StreamingSink.mapBatches(sinks, batch -> {
            RowFingerprints current = fingerprints;
            try {
                if (current != null) {
                    current.addBatch(batch);
                }
            } catch (LivemirrorException _) {
                close();
            }
            return batch;
        });
    }

    boolean hasAllRows() {
        return fingerprints != null;
    }

    /** Returns the undelivered ones of {@code rows}, the result of another run, or null if that lacks a delivered row. */
    @Nullable
    MorselSource findRemainingRows(RowBuffer rows) {
        RowFingerprints current = fingerprints;
        List<BitSet> matches = current == null ? null : current.matchRows(rows);
        if (matches == null) {
            return null;
        }
        return MorselSource.ofReader(rows.getBatchCount(), (batchIndex, sink) -> {
            Batch batch = rows.readBatch(batchIndex);
            int[] rowIndexes = IntStream.range(0, batch.rowCount())
                    .filter(rowIndex -> !matches.get(batchIndex).get(rowIndex))
                    .toArray();
            if (rowIndexes.length > 0) {
                sink.accept(batch.select(rowIndexes, rowIndexes.length));
            }
        });
    }

    @Override
    public void close() {
        RowFingerprints current = fingerprints;
        fingerprints = null;
        if (current != null) {
            current.close();
        }
    }
}
