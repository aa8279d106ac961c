package io.livemirror.query;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RowGroupSelector;
import io.livemirror.storage.RowGroupLocation;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.rowgroup.Bitmaps;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The pins that a replica holds for one fragment on a scan worker. It lists their {@link RemotePart}s, and encodes a part's visibility or
 * columns on request. The pins keep the listed files from being deleted, and the bitmaps refer to the rows of exactly those files.
 */
final class ExportedPins {
    /** In place of a column id, requests a part's visibility. */
    static final int VISIBILITY_ID = Integer.MIN_VALUE;

    private static final int MAX_PAGE_PART_COUNT = 4096;
    private static final long MAX_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int TARGET_REPLY_BYTES = 1 << 20;
    /** A longer message would take too much of the network's buffers, which the log also needs. The replica then scans itself. */
    private static final int MAX_COLUMN_BYTES = 4 << 20;

    private static final long TARGET_PART_BYTES = 2 << 20;
    private static final int MAX_PART_ROW_COUNT = 1 << 16;
    /** A worker caches all parts of a growing write buffer but the last. */
    private static final int MAX_GROWING_PART_ROW_COUNT = EncodedColumn.BLOCK_ROW_COUNT;

    private final long processId;
    private final PinRegistry.PinnedSources pins;
    private final List<Part> parts = new ArrayList<>();
    private final Deque<Input> unlistedInputs = new ArrayDeque<>();
    private @Nullable Iterator<RowGroupView> unlistedViews;

    /** The scans of one table in one source. */
    private record Input(RowGroupSelector selector, PinnedSource source) {}

    /** {@code fromRow} is a multiple of 64. */
    private record Part(RowGroupView view, int fromRow, int rowCount) {}

    ExportedPins(long processId, PinRegistry.PinnedSources pins) {
        this.processId = processId;
        this.pins = pins;
    }

    /** Checks the tables as a fragment on this node would, and returns the first page of parts. */
    synchronized ByteBuffer startListing(PlanNode scans) {
        FragmentRunner.prepareTables(scans, pins);
        Map<Integer, List<TableScan>> scansByTableId = FragmentRunner.listScans(scans).stream()
                .collect(Collectors.groupingBy(scan -> scan.table().id()));
        for (List<TableScan> tableScans : scansByTableId.values()) {
            RowGroupSelector selector = new RowGroupSelector(tableScans);
            pins.sources().forEach(source -> unlistedInputs.add(new Input(selector, source)));
        }
        return listNextPage();
    }

    /** Returns whether more pages follow, and then parts. A page is also limited by time, because pruning can read footers. */
    synchronized ByteBuffer listNextPage() {
        List<RemotePart> listed = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (!unlistedInputs.isEmpty()
                && listed.size() < MAX_PAGE_PART_COUNT
                && System.nanoTime() - startNanos < MAX_PAGE_NANOS) {
            Input input = unlistedInputs.getFirst();
            if (unlistedViews == null) {
                unlistedViews = input.selector.listRowGroups(input.source).iterator();
            } else if (unlistedViews.hasNext()) {
                RowGroupView view = unlistedViews.next();
                if (!input.selector.canPrune(input.source, view)) {
                    addParts(input, view, listed);
                }
            } else {
                unlistedInputs.removeFirst();
                unlistedViews = null;
            }
        }
        ByteBuffer page = ByteBuffer.allocate(1 + listed.size() * RemotePart.MAX_ENCODED_BYTES)
                .put((byte) (unlistedInputs.isEmpty() ? 0 : 1));
        listed.forEach(part -> part.writeTo(page));
        return page.flip();
    }

    private void addParts(Input input, RowGroupView view, List<RemotePart> listed) {
        RowGroupLocation location = view.getLocation();
        RangeObject object = location.object();
        int partRowCount = object != null
                ? view.getRowCount()
                : Integer.highestOneBit(Math.clamp(
                        TARGET_PART_BYTES / Math.max(1, location.rowBytes()),
                        Long.SIZE,
                        location.isComplete() ? MAX_PART_ROW_COUNT : MAX_GROWING_PART_ROW_COUNT));
        for (int row = view.findNextRow(0); row < view.getRowCount(); ) {
            int fromRow = row - row % partRowCount;
            int rowCount = Math.min(partRowCount, view.getRowCount() - fromRow);
            parts.add(new Part(view, fromRow, rowCount));
            listed.add(new RemotePart(
                    input.source.id(),
                    input.selector.getTableId(),
                    row - fromRow,
                    rowCount,
                    location.schemaVersion(),
                    object != null
                            ? new RemotePart.StoredFile(
                                    input.source.id(), object.name().toString(), object.slice())
                            : new RemotePart.BufferedRows(
                                    processId,
                                    location.groupId(),
                                    fromRow,
                                    fromRow + rowCount,
                                    location.isComplete() || rowCount == partRowCount)));
            row = view.findNextRow(fromRow + rowCount);
        }
    }

    /**
     * Answers the pairs of a part index and a column id in {@code request}, each with a length and the bytes. A reply ends once it is long, or
     * before a column that is too long.
     */
    List<ByteBuffer> readItems(ByteBuffer request) throws IOException {
        List<ByteBuffer> reply = new ArrayList<>();
        long[] words = {};
        for (long columnBytes = 0; request.hasRemaining() && columnBytes < TARGET_REPLY_BYTES; ) {
            Part part = getPart(request.getInt());
            int columnId = request.getInt();
            ByteBuffer item;
            if (columnId == VISIBILITY_ID) {
                int wordCount = Bitmaps.countWords(part.rowCount);
                words = words.length < wordCount ? new long[wordCount] : words;
                part.view.copyVisibility(part.fromRow / Long.SIZE, wordCount, words);
                item = ByteBuffer.allocate(Integer.BYTES + VisibilityCodec.computeMaxBytes(wordCount))
                        .position(Integer.BYTES);
                VisibilityCodec.encodeWords(words, wordCount, item);
                item.flip();
            } else {
                item = encodeColumn(part, columnId);
                if (item == null) {
                    break;
                }
                columnBytes += item.limit();
            }
            reply.add(item.putInt(0, item.limit() - Integer.BYTES));
        }
        return reply;
    }

    private synchronized Part getPart(int partIndex) {
        return parts.get(partIndex);
    }

    /** Returns room for a length, and then a data file with the column as it is stored, or with no column if the rows lack it. Returns null
     * beyond {@link #MAX_COLUMN_BYTES}. */
    private static @Nullable ByteBuffer encodeColumn(Part part, int columnId) throws IOException {
        BoundedOutput output = new BoundedOutput();
        output.write(new byte[Integer.BYTES]);
        DataFileWriter writer = new DataFileWriter(output, part.rowCount, null);
        try (RowGroupReader reader = part.view.openReader()) {
            EncodedColumn column = reader.findColumn(columnId);
            if (column != null) {
                writer.writeColumn(
                        columnId,
                        column.getType(),
                        List.of(new ColumnSlice(
                                column, Vectors.createRange(part.fromRow, part.rowCount), part.rowCount)));
            }
            writer.finish();
        } catch (BufferOverflowException _) {
            return null;
        }
        return ByteBuffer.wrap(output.toByteArray());
    }

    private static final class BoundedOutput extends ByteArrayOutputStream {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            if (length > MAX_COLUMN_BYTES - count) {
                throw new BufferOverflowException();
            }
            super.write(bytes, offset, length);
        }
    }
}
