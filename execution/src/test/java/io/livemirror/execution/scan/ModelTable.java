package io.livemirror.execution.scan;

import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.TableState;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One source's table of random rows, with an insertion and a deletion timestamp per row in place of storage. */
public final class ModelTable {
    public static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.TEXT,
            DataType.INTEGER,
            DataType.ofNumeric(9, 2),
            DataType.TIMESTAMPTZ,
            DataType.TEXT,
            DataType.DATE,
            DataType.BOOLEAN);
    public static final ColumnReference ID = getColumn(0);
    public static final ColumnReference STATUS = getColumn(1);
    public static final ColumnReference HUB = getColumn(2);
    public static final ColumnReference AMOUNT = getColumn(3);
    public static final ColumnReference TIME = getColumn(4);
    public static final ColumnReference CODE = getColumn(5);
    public static final ColumnReference DAY = getColumn(6);
    public static final ColumnReference FLAG = getColumn(7);
    public static final List<Integer> COLUMN_IDS =
            IntStream.range(0, TYPES.size()).boxed().toList();
    public static final TableSchema SCHEMA = new TableSchema(
            1,
            1,
            "public",
            "model",
            COLUMN_IDS.stream()
                    .map(id -> new ColumnSchema(id, "c" + id, TYPES.get(id), true, null))
                    .toList(),
            List.of(0));

    private static final AtomicLong NEXT_ROW_GROUP_ID = new AtomicLong(1L << 50);
    private static final int HISTORY_LENGTH = 3;

    private final Random random;
    private final long timeStep;
    private final List<Group> groups = new ArrayList<>();
    private long timestamp;
    private long nextId;

    private static final class Row {
        Object[] values;
        long insertedAt;
        long deletedAt = Long.MAX_VALUE;
    }

    private static final class Group {
        final long id = NEXT_ROW_GROUP_ID.incrementAndGet();
        final List<Row> rows = new ArrayList<>();
        final List<AppendableColumn> columns = TYPES.stream()
                .map(type -> new AppendableColumn(type, Arena.ofAuto()))
                .toList();

        void appendRows(List<Row> newRows) {
            Batch batch = toBatch(newRows);
            for (int column = 0; column < columns.size(); column++) {
                columns.get(column).append(batch.columns()[column], 0, batch.rowCount());
            }
            rows.addAll(newRows);
        }
    }

    public ModelTable(long seed) {
        this(seed, 1000);
    }

    /** The time column ascends by about {@code timeStep} microseconds per row. */
    public ModelTable(long seed, long timeStep) {
        this.timeStep = timeStep;
        random = new Random(seed);
        groups.add(new Group());
    }

    private static ColumnReference getColumn(int index) {
        return new ColumnReference(index, TYPES.get(index));
    }

    /** Commits insertions and deletions at the next timestamp, which it returns. */
    public long commitChanges(int insertCount, int deleteCount) {
        timestamp++;
        groups.getLast()
                .appendRows(IntStream.range(0, insertCount)
                        .mapToObj(_ -> createRow())
                        .toList());
        for (int index = 0; index < deleteCount; index++) {
            List<Row> rows = groups.get(random.nextInt(groups.size())).rows;
            if (!rows.isEmpty()) {
                Row row = rows.get(random.nextInt(rows.size()));
                row.deletedAt = Math.min(row.deletedAt, timestamp);
            }
        }
        return timestamp;
    }

    public void startRowGroup() {
        groups.add(new Group());
    }

    /** Replaces a row group with a copy that lacks the rows that no readable snapshot sees. */
    public void rewriteRowGroup() {
        int index = random.nextInt(groups.size());
        Group rewritten = new Group();
        rewritten.appendRows(groups.get(index).rows.stream()
                .filter(row -> row.deletedAt > timestamp - HISTORY_LENGTH)
                .toList());
        groups.set(index, rewritten);
    }

    private Row createRow() {
        long id = nextId++;
        Row row = new Row();
        row.insertedAt = timestamp;
        row.values = new Object[] {
            id,
            chooseNull(10, random.nextInt(50) == 0 ? "42" : "status" + random.nextInt(6)),
            chooseNull(4, (long) random.nextInt(200) - 20),
            chooseNull(
                    3, random.nextInt(40_000) == 0 ? Numeric.NAN : Numeric.ofUnscaled(random.nextInt(90_000) - 999, 2)),
            chooseNull(100, timeStep * (id + random.nextInt(500))),
            "CODE-" + random.nextInt(10_000_000),
            random.nextInt(3000) == 0 ? Long.MAX_VALUE : (long) random.nextInt(20) - 5,
            chooseNull(5, random.nextBoolean())
        };
        return row;
    }

    private Object chooseNull(int inverseProbability, Object value) {
        return random.nextInt(inverseProbability) == 0 ? null : value;
    }

    /** Returns the rows of a snapshot, without reading an encoded column. */
    public Batch listVisibleRows(long snapshot) {
        return toBatch(groups.stream()
                .flatMap(group -> group.rows.stream())
                .filter(row -> row.insertedAt <= snapshot && row.deletedAt > snapshot)
                .toList());
    }

    private static Batch toBatch(List<Row> rows) {
        ColumnVector[] columns = new ColumnVector[TYPES.size()];
        Arrays.setAll(
                columns,
                column -> Values.createVector(
                        TYPES.get(column),
                        rows.stream().map(row -> row.values[column]).toArray(),
                        rows.size()));
        return new Batch(columns, rows.size());
    }

    public PinnedSource pinSource(int sourceId, long snapshot) {
        List<RowGroupView> views = groups.stream()
                .<RowGroupView>map(group -> new View(group, snapshot, (int) group.rows.stream()
                        .filter(row -> row.insertedAt <= snapshot)
                        .count()))
                .toList();
        return new PinnedSource(sourceId, "source" + sourceId, new Pin(snapshot, views));
    }

    private record Pin(long snapshot, List<RowGroupView> views) implements SnapshotPin {
        @Override
        public long getTimestamp() {
            return snapshot;
        }

        @Override
        public TableState getTableState(int tableId) {
            return TableState.READY;
        }

        @Override
        public List<RowGroupView> getRowGroups(int tableId) {
            return views;
        }

        @Override
        public List<RowGroupView> findRowGroups(int tableId, Batch keys) {
            List<Object> ids = IntStream.range(0, keys.rowCount())
                    .mapToObj(index -> Values.read(DataType.BIGINT, keys.columns()[0], index))
                    .toList();
            return views.stream()
                    .filter(view -> ((View) view).group.rows.stream().anyMatch(row -> ids.contains(row.values[0])))
                    .toList();
        }

        @Override
        public long getRetainedBytes() {
            return 0;
        }

        @Override
        public void close() {}
    }

    private record View(Group group, long snapshot, int rowCount) implements RowGroupView, RowGroupReader {
        @Override
        public long getId() {
            return group.id;
        }

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
            Arrays.fill(target, 0, wordCount, 0);
            for (int bit = 0; bit < wordCount * Long.SIZE; bit++) {
                int rowIndex = firstWordIndex * Long.SIZE + bit;
                if (rowIndex < rowCount && group.rows.get(rowIndex).deletedAt > snapshot) {
                    target[bit / Long.SIZE] |= 1L << bit;
                }
            }
        }

        @Override
        public int[] findDeletedRows(long afterTimestamp, long throughTimestamp) {
            if (throughTimestamp - afterTimestamp > HISTORY_LENGTH) {
                return null;
            }
            return IntStream.range(0, group.rows.size())
                    .map(index -> group.rows.size() - 1 - index)
                    .filter(index -> group.rows.get(index).deletedAt > afterTimestamp
                            && group.rows.get(index).deletedAt <= throughTimestamp)
                    .toArray();
        }

        @Override
        public RowGroupReader openReader() {
            return this;
        }

        @Override
        public EncodedColumn findColumn(int columnId) {
            return group.columns.get(columnId);
        }

        @Override
        public int getSchemaVersion() {
            return 1;
        }

        @Override
        public void close() {}
    }
}
