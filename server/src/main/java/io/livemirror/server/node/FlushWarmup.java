package io.livemirror.server.node;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableState;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the code that writes data files, which only leaders run, before this node leads. It encodes the newest rows of its
 * replicas and discards the output, so the compiler sees the real types and values.
 */
record FlushWarmup(SourceHost host, Supplier<Catalog> catalogs) {
    private static final Logger LOGGER = LoggerFactory.getLogger(FlushWarmup.class);
    private static final Duration PASS_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_FILE_ROW_COUNT = 16_384;

    /** Code that runs once per block needs thousands of blocks. */
    private static final long TOTAL_VALUE_COUNT = 50_000_000;

    /** Runs in the background, at a low priority, until the node's code is warm. */
    void startThread() {
        Thread.ofPlatform().daemon().name("warmup-flush").start(() -> {
            ThreadPriority.lowerCurrentThread();
            try {
                encodeUntilWarm();
            } catch (IOException | RuntimeException e) {
                LOGGER.info("The warm-up of flushes ended early: {}", e.toString());
            }
        });
    }

    private void encodeUntilWarm() throws IOException {
        long valueCount = 0;
        while (!host.callNode(SourceNode::isCodeWarm)) {
            for (SourceStore store :
                    host.isWarm() ? List.<SourceStore>of() : host.getStores().values()) {
                valueCount += encodeNewestRows(store);
                if (valueCount >= TOTAL_VALUE_COUNT) {
                    return;
                }
            }
            LockSupport.parkNanos(PASS_INTERVAL.toNanos());
        }
    }

    /** Returns the number of encoded values. */
    private long encodeNewestRows(SourceStore store) throws IOException {
        long watermarkMicros = store.getWatermark();
        if (watermarkMicros == SourceStore.NO_TIMESTAMP || watermarkMicros == SourceWatermark.FINISHED_WATERMARK) {
            return 0;
        }
        long valueCount = 0;
        try (SnapshotPin pin = store.pinSnapshot(watermarkMicros)) {
            for (TableDefinition table : catalogs.get().tables().values()) {
                int tableId = table.schema().id();
                List<RowGroupView> groups = pin != null && pin.getTableState(tableId) == TableState.READY
                        ? pin.getRowGroups(tableId)
                        : List.of();
                valueCount += groups.isEmpty() ? 0 : encodeRows(table.schema(), groups.getLast());
            }
        }
        return valueCount;
    }

    private static long encodeRows(TableSchema table, RowGroupView group) throws IOException {
        int rowCount = Math.min(group.getRowCount(), MAX_FILE_ROW_COUNT);
        int[] rowIndexes = Vectors.createRange(0, rowCount);
        DataFileWriter writer = new DataFileWriter(OutputStream.nullOutputStream(), rowCount);
        try (RowGroupReader reader = group.openReader()) {
            for (ColumnSchema schema : table.columns()) {
                EncodedColumn column = reader.findColumn(schema.id());
                if (column != null) {
                    writer.writeColumn(
                            schema.id(), column.getType(), List.of(new ColumnSlice(column, rowIndexes, rowCount)));
                }
            }
        }
        writer.finish();
        return (long) rowCount * table.columns().size();
    }
}
