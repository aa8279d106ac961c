package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.encoding.ValueCollector;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Copies of scattered rows through block addresses, against the inserted values. */
class ScatteredRowsTest extends ReplicaPairTest {
    private static final int WIDE_ID = 2;
    private static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema(1, "id", DataType.BIGINT, false, null),
            new ColumnSchema(2, "status", DataType.TEXT, true, null),
            new ColumnSchema(3, "note", DataType.TEXT, true, null),
            new ColumnSchema(4, "amount", DataType.ofNumeric(20, 4), true, null),
            new ColumnSchema(5, "weight", DataType.INTEGER, true, null));

    private final Random random = new Random(1);
    private final List<Map<Integer, String>> rows = new ArrayList<>();
    private final StringInterner statuses = new StringInterner();

    @Test
    void copiesFromBuffersFilesAndEvictedBlocks() {
        source.defineTable(new TableSchema(WIDE_ID, 1, "public", "wide", COLUMNS, List.of(1)));
        for (int round = 0; round < 12; round++) {
            long timestamp = pair.commitChanges(this::insertRows);
            assertCopiedRows(timestamp);
            if (round % 3 == 2) {
                pair.finishDelayedWork();
            }
            assertCopiedRows(pair.getWatermark());
            assertCopiedRows(pair.getWatermark());
            if (round % 4 == 3) {
                pair.uploader.engine.getBufferPool().evictAllBuffers();
            }
        }
    }

    @Test
    void declinesLongValuesAndLaterDefinitions() {
        source.defineTable(new TableSchema(WIDE_ID, 1, "public", "wide", COLUMNS, List.of(1)));
        long timestamp = pair.commitChanges(() -> source.insertRow(WIDE_ID, Map.of(1, "1", 3, "x".repeat(1000))));
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            ValueCollector[] targets = createCollectors(1);
            assertThat(pin.findHistory(WIDE_ID).tryCopyRows(new long[1], 0, COLUMNS, targets))
                    .isFalse();
            assertThat(targets[2].hasLongValues()).isFalse();
            assertThat(pin.findHistory(WIDE_ID).tryCopyRows(new long[1], 1, COLUMNS, targets))
                    .isFalse();
            assertThat(targets[2].hasLongValues()).isTrue();
        }
    }

    private void insertRows() {
        for (int count = random.nextInt(1, 3000); count > 0; count--) {
            Map<Integer, String> row = new HashMap<>(Map.of(
                    1,
                    Integer.toString(rows.size()),
                    2,
                    "status " + random.nextInt(2 + rows.size() / 500),
                    3,
                    "note " + random.nextLong(),
                    4,
                    random.nextInt(1000) + ".2500",
                    5,
                    Integer.toString(random.nextInt(70_000))));
            row.remove(random.nextInt(2, 12));
            rows.add(row);
            source.insertRow(WIDE_ID, row);
        }
    }

    private ValueCollector[] createCollectors(int rowCount) {
        return COLUMNS.stream()
                .map(column -> new ValueCollector(column.type(), column.id() == 2 ? statuses : null, rowCount))
                .toArray(ValueCollector[]::new);
    }

    private void assertCopiedRows(long timestamp) {
        long[] rowIds = LongStream.range(0, rows.size())
                .filter(_ -> random.nextInt(20) == 0)
                .toArray();
        ValueCollector[] targets = createCollectors(rowIds.length);
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            assertThat(pin.findHistory(WIDE_ID).tryCopyRows(rowIds, 1, COLUMNS, targets))
                    .isTrue();
        }
        for (ColumnSchema column : COLUMNS) {
            ValueCollector target = targets[column.id() - 1];
            ColumnVector vector =
                    column.id() == 2 ? statuses.getValues() : target.getBuffer().toVector();
            for (int index = 0; index < rowIds.length; index++) {
                int position = column.id() == 2 ? target.getCodes()[index] : index;
                String text = position < 0 || vector.isNull(position)
                        ? null
                        : new String(
                                TextFormat.format(column.type(), vector, position, ZoneOffset.UTC),
                                StandardCharsets.UTF_8);
                assertThat(text)
                        .as("%s of rowId=%d", column.name(), rowIds[index])
                        .isEqualTo(rows.get((int) rowIds[index]).get(column.id()));
            }
        }
    }
}
