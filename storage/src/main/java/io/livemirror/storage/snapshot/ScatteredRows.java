package io.livemirror.storage.snapshot;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.ValueCollector;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Rows of many row groups, which a query reads through their block addresses. One thread at a time may have one for a table. */
final class ScatteredRows implements AutoCloseable {
    /** A reader takes 150 KB, which is too much for each session's thread. */
    private static final Queue<ScatteredReader> IDLE_READERS = new ArrayBlockingQueue<>(8);

    private final long[] rowIds;
    private final int maxSchemaVersion;
    private final List<ColumnSchema> columns;
    private final BlockAddressTable[] tables;
    private final int[] rowIndexes;
    private final List<RowData> references = new ArrayList<>();
    private int locatedCount;

    ScatteredRows(long[] ascendingRowIds, int maxSchemaVersion, List<ColumnSchema> columns) {
        rowIds = ascendingRowIds;
        this.maxSchemaVersion = maxSchemaVersion;
        this.columns = columns;
        tables = new BlockAddressTable[rowIds.length];
        rowIndexes = new int[rowIds.length];
    }

    int getLocatedCount() {
        return locatedCount;
    }

    /** Locates the next rows, until {@code group} lacks one. Returns null if it lacks the first, and otherwise this. */
    @Nullable
    ScatteredRows tryLocateRows(RowGroup group) {
        RowData data = group.tryReferenceData();
        if (data == null) {
            return null;
        }
        references.add(data);
        int[] found = PinnedHistory.findRowIndexes(group, rowIds, locatedCount);
        BlockAddressTable table = found.length == 0 || data.getSchemaVersion() > maxSchemaVersion
                ? null
                : data.findQueryAddresses(columns);
        if (table == null) {
            return null;
        }
        System.arraycopy(found, 0, rowIndexes, locatedCount, found.length);
        Arrays.fill(tables, locatedCount, locatedCount + found.length, table);
        locatedCount += found.length;
        return this;
    }

    /** Returns false if a column's values are too long. */
    boolean tryCopyValues(ValueCollector[] targets) {
        ScatteredReader idle = IDLE_READERS.poll();
        ScatteredReader reader = idle == null ? new ScatteredReader() : idle;
        int[] columnIndexes = Vectors.createRange(0, targets.length);
        for (int start = 0, end = 0; start < locatedCount; start = end) {
            reader.startRound(columnIndexes);
            for (; end < locatedCount && !reader.isRoundFull(); end++) {
                reader.addRow(tables[end], rowIndexes[end]);
            }
            if (!reader.tryCollectValues(targets)) {
                return false;
            }
        }
        reader.releaseRows();
        IDLE_READERS.offer(reader);
        return true;
    }

    @Override
    public void close() {
        references.forEach(RowData::releaseReference);
    }
}
