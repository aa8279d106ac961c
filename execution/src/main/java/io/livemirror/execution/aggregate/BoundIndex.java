package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.RangeIndex;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partial that a bound which follows {@code now()} will pass in the next minutes. Such a bound passes a few
 * rows of many row groups, and the index finds them without visiting the others. Each use also builds a part of its
 * successor, so that no run reads the whole column. For one thread at a time.
 */
final class BoundIndex {
    private static final long MIN_LOOKAHEAD_MICROS = TimeUnit.MINUTES.toMicros(3);
    private static final long MAX_LOOKAHEAD_MICROS = TimeUnit.MINUTES.toMicros(32);

    /** The clocks of gateways differ, so a bound can move back a little. */
    private static final long MARGIN_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** The successor takes over this long before the bound would leave the index, so that a saved one outlasts a restart. */
    private static final long OVERLAP_MICROS = TimeUnit.SECONDS.toMicros(60);

    /** The successor looks as far ahead as gives it one entry per this many row ids, within limits. */
    private static final int ROW_IDS_PER_ENTRY = 1024;

    private static final int MIN_TARGET_ENTRY_COUNT = 1 << 10;
    private static final int MAX_TARGET_ENTRY_COUNT = 1 << 14;

    private static final int MAX_UNINDEXED_ROW_COUNT =
            (int) Thresholds.chooseValue("BoundIndex.MAX_UNINDEXED_ROW_COUNT", 1 << 16, 16, 4096);

    /** One for each bound of the time range. */
    private static final int MAX_INDEX_COUNT = 2;

    private final ColumnRange range;
    private final long lookaheadMicros;

    /** (Value, row id) in value order, visible or not. */
    private final PairArray entries = new PairArray(16);

    private final List<DenseRange> denseRanges = new ArrayList<>();
    private final long firstRowId;
    private long endRowId;
    private long lastUsedBound = Long.MIN_VALUE;
    private @Nullable BoundIndex successor;

    /** The index can lack rows that are visible only before this timestamp. */
    private long horizon = Long.MIN_VALUE;

    /** Row ids that have too many rows in the index's range to list them. */
    record DenseRange(long firstRowId, long endRowId, ColumnStatistics statistics) {}

    /** The part of an index that a checkpoint stores. {@code entries} alternates values and row ids. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record Saved(
            ColumnRange range,
            long firstRowId,
            long endRowId,
            long horizon,
            long[] entries,
            List<DenseRange> denseRanges) {}

    BoundIndex(Saved saved) {
        lookaheadMicros = MIN_LOOKAHEAD_MICROS;
        range = saved.range;
        firstRowId = saved.firstRowId;
        endRowId = saved.endRowId;
        horizon = saved.horizon;
        denseRanges.addAll(saved.denseRanges);
        for (int index = 0; index < saved.entries.length; index += 2) {
            entries.addPair(range.lower() + saved.entries[index], firstRowId + saved.entries[index + 1]);
        }
    }

    BoundIndex(ColumnRange part, long firstRowId) {
        this(part, firstRowId, MIN_LOOKAHEAD_MICROS);
    }

    private BoundIndex(ColumnRange part, long firstRowId, long lookaheadMicros) {
        this.lookaheadMicros = lookaheadMicros;
        this.firstRowId = firstRowId;
        range = ColumnRange.ofBounds(
                part.column(),
                Math.min(part.lower(), part.lower() - MARGIN_MICROS),
                Math.max(part.upper(), part.upper() + lookaheadMicros));
        endRowId = firstRowId;
    }

    /**
     * Returns what the bound passes in the shortest lookahead, with values and row ids as offsets. The result depends on nothing
     * after the snapshot at {@code timestamp}, which ends at {@code toRowId}, or is null.
     */
    @Nullable
    Saved trySaveNextEntries(long timestamp, long toRowId) {
        if (timestamp < horizon) {
            return null;
        }
        long bound = Math.max(lastUsedBound, range.lower());
        ColumnRange next =
                range.intersect(new BoundIndex(ColumnRange.ofBounds(range.column(), bound, bound), firstRowId).range);
        long[] offsets = IntStream.range(0, entries.getSize())
                .filter(index -> entries.getKey(index) >= next.lower()
                        && entries.getKey(index) <= next.upper()
                        && entries.getValue(index) < toRowId)
                .boxed()
                .flatMapToLong(index ->
                        LongStream.of(entries.getKey(index) - next.lower(), entries.getValue(index) - firstRowId))
                .toArray();
        return new Saved(
                next,
                firstRowId,
                Math.min(endRowId, toRowId),
                horizon,
                offsets,
                denseRanges.stream()
                        .filter(dense -> dense.firstRowId < toRowId)
                        .map(dense ->
                                new DenseRange(dense.firstRowId, Math.min(dense.endRowId, toRowId), dense.statistics))
                        .toList());
    }

    /** Returns an index of {@code part} for a range of row ids, and makes it the last of {@code indexes}. The least recently used is first. */
    static BoundIndex findOrBuild(
            List<BoundIndex> indexes, ColumnRange part, ListedRowScanner rows, long firstRowId, long endRowId) {
        for (BoundIndex index : indexes) {
            if (index.coversRange(part, rows.source().pin().getTimestamp())) {
                index.extendIfBehind(rows, endRowId);
                indexes.remove(index);
                indexes.add(index);
                return index;
            }
        }
        BoundIndex index = new BoundIndex(part, firstRowId);
        index.addRows(rows, endRowId);
        if (indexes.size() == MAX_INDEX_COUNT) {
            indexes.removeFirst();
        }
        indexes.add(index);
        return index;
    }

    boolean coversRange(ColumnRange part, long timestamp) {
        return timestamp >= horizon && range.lower() <= part.lower() && part.upper() <= range.upper();
    }

    /** Builds as much of the successor as the bound has used of this index. Returns the index for the next run. */
    BoundIndex advanceBound(long bound, ListedRowScanner rows, long toRowId) {
        lastUsedBound = bound;
        if (range.upper() == Long.MAX_VALUE) {
            return this;
        }
        long lastBound = range.upper() - OVERLAP_MICROS;
        if (successor == null) {
            long targetCount = Math.clamp(
                    (toRowId - firstRowId) / ROW_IDS_PER_ENTRY, MIN_TARGET_ENTRY_COUNT, MAX_TARGET_ENTRY_COUNT);
            successor = new BoundIndex(
                    ColumnRange.ofBounds(range.column(), lastBound, lastBound),
                    firstRowId,
                    Math.clamp(
                            lookaheadMicros * targetCount / (entries.getSize() + 1),
                            MIN_LOOKAHEAD_MICROS,
                            MAX_LOOKAHEAD_MICROS));
        }
        long firstBound = range.lower() + MARGIN_MICROS;
        double usedFraction = Math.min(1, (double) (bound - firstBound) / (lastBound - firstBound));
        long dueEndRowId = firstRowId + (long) (usedFraction * (toRowId - firstRowId));
        if (dueEndRowId > successor.endRowId) {
            successor.addRows(rows, dueEndRowId);
        }
        return bound >= lastBound ? successor : this;
    }

    void extendIfBehind(ListedRowScanner rows, long newEndRowId) {
        if (newEndRowId - endRowId > MAX_UNINDEXED_ROW_COUNT) {
            addRows(rows, newEndRowId);
        }
    }

    /** Indexes the rows up to {@code newEndRowId}. */
    void addRows(ListedRowScanner rows, long newEndRowId) {
        for (TableHistory.Span span : rows.history().listSpans(endRowId, newEndRowId)) {
            try (RowGroupReader reader = span.view().openReader()) {
                EncodedColumn column = rows.openColumns(reader, span.toRow())[range.column()];
                RangeIndex index = RangeIndex.tryBuild(column, range, span.fromRow(), span.toRow());
                if (index == null) {
                    denseRanges.add(new DenseRange(span.firstRowId(), span.endRowId(), column.getStatistics()));
                } else {
                    for (int position = 0; position < index.values().length; position++) {
                        entries.addPair(
                                index.values()[position], span.rowIds().applyAsLong(index.rowIndexes()[position]));
                    }
                }
            }
            ThreadBudget.checkCancellation();
        }
        entries.sortByKey();
        horizon = Math.max(horizon, rows.history().getHorizon());
        endRowId = newEndRowId;
    }

    /** Returns the ascending ids below {@code toRowId} of the listed rows in {@code part} that are visible. */
    long[] findVisibleRows(ColumnRange part, TableHistory history, long toRowId) {

        int low = 0;
        for (int high = entries.getSize(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries.getKey(middle) < part.lower()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return IntStream.range(low, entries.getSize())
                .takeWhile(index -> entries.getKey(index) <= part.upper())
                .mapToLong(entries::getValue)
                .filter(rowId -> rowId < toRowId)
                .filter(history.createVisibilityTest())
                .sorted()
                .toArray();
    }

    /** Returns the ranges of ids in which the rows of {@code part} are not listed. */
    List<DenseRange> listUnindexedRanges(ColumnRange part) {
        List<DenseRange> unindexed = new ArrayList<>(denseRanges);
        unindexed.removeIf(dense -> part.rejectsAll(dense.statistics));
        unindexed.add(new DenseRange(endRowId, Long.MAX_VALUE, ColumnStatistics.UNKNOWN));
        return unindexed;
    }

    long getRetainedBytes() {
        return 24L * entries.getSize()
                + 64L * denseRanges.size()
                + (successor == null ? 0 : successor.getRetainedBytes());
    }
}
