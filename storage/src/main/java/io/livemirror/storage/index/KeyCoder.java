package io.livemirror.storage.index;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.rowgroup.ValueGatherer;
import java.util.Arrays;
import java.util.List;

/**
 * Maps a primary key to the 64-bit code that the index stores. Immutable. Codes are part of the index run format.
 *
 * <p>A key of one fixed-width column is its own code. Several such columns are packed into 62 bits if their values fit
 * one of three layouts, which the top two bits name. Those codes are <em>exact</em>: equal codes mean equal keys, and
 * ascending keys get ascending codes. Any other key is hashed, and a match must be confirmed against the stored row.
 *
 * <p>A hashed code also names its <em>format</em>: 0, or a hash of the types of the columns that are compared by value. A run
 * therefore shows which coder can read it.
 */
public final class KeyCoder {
    private static final int PACKED_BITS = 62;
    private static final long HASHED_TAG = 3;
    private static final int FORMAT_SHIFT = 48;
    private static final int FORMAT_MASK = (1 << (PACKED_BITS - FORMAT_SHIFT)) - 1;
    private static final int MAX_PACKED_COLUMN_COUNT = 6;
    private static final int GATHER_ROW_COUNT = 2048;

    private final List<ColumnSchema> columns;
    private final int[] columnIndexes;
    /** For each key column, the type whose equality applies. */
    private final DataType[] equalityTypes;

    private final int format;
    private final boolean hasOnlyLongs;
    private final boolean isSingleLong;
    /** For each layout, the bits of each column. */
    private final int[][] layouts;

    private final long hashMask;

    /** Creates a coder whose hashes have {@code hashBits} bits. Tests use few, to force collisions. */
    public KeyCoder(TableSchema schema, int hashBits) {
        columnIndexes = schema.findKeyColumnIndexes();
        columns = Arrays.stream(columnIndexes).mapToObj(schema.columns()::get).toList();
        equalityTypes = new DataType[columns.size()];
        int typeHash = 0;
        for (int index = 0; index < equalityTypes.length; index++) {
            DataType type = columns.get(index).type();
            equalityTypes[index] = type.getStoredType();
            if (schema.comparesKeysByValue() && ValueOrder.hasDistinctEqualTexts(type)) {
                equalityTypes[index] = ValueOrder.getPrimaryKeyType(type);
                long typeId = 2L * type.getScalarKind().getOid() + (type.kind() == TypeKind.ARRAY ? 1 : 0);
                typeHash =
                        1 + Math.floorMod(CodeHashes.computeHash(typeId << 32 | index << 16 | typeHash), FORMAT_MASK);
            }
        }
        format = typeHash;
        hasOnlyLongs = columns.stream().allMatch(column -> column.type().getPhysicalType() == PhysicalType.LONG);
        isSingleLong = hasOnlyLongs && columns.size() == 1;
        layouts = hasOnlyLongs && columns.size() > 1 && columns.size() <= MAX_PACKED_COLUMN_COUNT
                ? createLayouts(columns.size())
                : new int[0][];
        hashMask = (1L << hashBits) - 1;
    }

    /** The first column is wide, or the last, or all are equal. */
    private static int[][] createLayouts(int columnCount) {
        int narrowBits = Integer.SIZE / columnCount;
        int[][] layouts = new int[3][columnCount];
        Arrays.fill(layouts[0], narrowBits);
        Arrays.fill(layouts[1], narrowBits);
        Arrays.fill(layouts[2], PACKED_BITS / columnCount);
        layouts[0][0] = PACKED_BITS - narrowBits * (columnCount - 1);
        layouts[1][columnCount - 1] = layouts[0][0];
        return layouts;
    }

    public List<ColumnSchema> getColumns() {
        return columns;
    }

    /** Returns whether rows that were stored under another comparison can have equal keys. */
    public boolean mayFindDuplicates() {
        return format != 0;
    }

    /** Returns whether {@code other}, a coder of the same table, gives every key the same code. */
    public boolean hasSameFormat(KeyCoder other) {
        return format == other.format;
    }

    /** Returns whether the entries of {@code run} have this coder's format. */
    public boolean canReadRun(IndexRun run) {
        return hasOnlyLongs || run.getEntryCount() == 0 || (run.getMinCode() >>> FORMAT_SHIFT & FORMAT_MASK) == format;
    }

    public boolean isExact(long code) {
        return isSingleLong || code >>> PACKED_BITS != HASHED_TAG;
    }

    /** Returns whether the first {@code count} of {@code codes} are exact. */
    public boolean areAllExact(long[] codes, int count) {
        for (int index = 0; !isSingleLong && index < count; index++) {
            if (!isExact(codes[index])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the key columns of {@code rowColumns}, in key order. */
    public ColumnVector[] selectKeyColumns(ColumnVector[] rowColumns) {
        ColumnVector[] keyColumns = new ColumnVector[columnIndexes.length];
        for (int index = 0; index < keyColumns.length; index++) {
            keyColumns[index] = rowColumns[columnIndexes[index]];
        }
        return keyColumns;
    }

    /** Returns key columns in a form in which equal values have equal bytes, as 1.0 and 1.00 do not when stored. */
    public ColumnVector[] normalizeKeys(ColumnVector[] keyColumns, int rowCount) {
        ColumnVector[] normalized = new ColumnVector[keyColumns.length];
        for (int index = 0; index < normalized.length; index++) {
            ColumnVector vector = ValueOrder.toKeyVector(equalityTypes[index], keyColumns[index], rowCount);
            normalized[index] = vector instanceof LongVector ? vector : Vectors.toBytes(vector, rowCount);
        }
        return normalized;
    }

    /** Stores the codes of {@code count} normalized keys from {@code offset} in {@code codes} from {@code codeOffset}. */
    public void computeCodes(ColumnVector[] keys, int offset, int count, long[] codes, int codeOffset) {
        if (isSingleLong) {
            System.arraycopy(((LongVector) keys[0]).values(), offset, codes, codeOffset, count);
            return;
        }
        if (layouts.length > 0 && tryPackFirstLayout(keys, offset, count, codes, codeOffset)) {
            return;
        }
        for (int index = 0; index < count; index++) {
            codes[codeOffset + index] = computeCode(keys, offset + index);
        }
    }

    /** Packs a column at a time, and returns whether every key fits the first layout, whose tag is 0. */
    private boolean tryPackFirstLayout(ColumnVector[] keys, int offset, int count, long[] codes, int codeOffset) {
        Arrays.fill(codes, codeOffset, codeOffset + count, 0);
        long overflow = 0;
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            long[] values = ((LongVector) keys[keyIndex]).values();
            int bitCount = layouts[0][keyIndex];
            for (int index = 0; index < count; index++) {
                overflow |= values[offset + index] >>> bitCount;
                codes[codeOffset + index] = codes[codeOffset + index] << bitCount | values[offset + index];
            }
        }
        return overflow == 0;
    }

    private long computeCode(ColumnVector[] keys, int rowIndex) {
        for (int layoutIndex = 0; layoutIndex < layouts.length; layoutIndex++) {
            long packed = 0;
            long overflow = 0;
            for (int index = 0; index < keys.length; index++) {
                long value = ((LongVector) keys[index]).values()[rowIndex];
                int bitCount = layouts[layoutIndex][index];
                overflow |= value >>> bitCount;
                packed = packed << bitCount | value;
            }
            if (overflow == 0) {
                return (long) layoutIndex << PACKED_BITS | packed;
            }
        }
        long hash = 0;
        for (ColumnVector key : keys) {
            long value = key instanceof BytesVector bytes
                    ? ByteArrays.hashBytes(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex])
                    : ((LongVector) key).values()[rowIndex];
            hash = CodeHashes.computeHash(hash + value);
        }
        return HASHED_TAG << PACKED_BITS | (long) format << FORMAT_SHIFT | (hash & hashMask);
    }

    /** Stores the inline form of a row of the normalized {@code keys}, which is absent if its {@code code} is exact. */
    public void encodeKey(long code, ColumnVector[] keys, int rowIndex, InlineKey target) {
        if (isExact(code)) {
            target.clearKey();
        } else {
            target.encodeKey(columns, keys, rowIndex);
        }
    }

    /** Adds the code and the row id of each selected row to {@code target}, and its inline key if {@code storesKeys}. */
    public void collectEntries(RowSelection selection, boolean storesKeys, RunEntries target) {
        InlineKey key = new InlineKey();
        long[] rowIds = selection.getRowIds();
        long[] codes = new long[GATHER_ROW_COUNT];
        ColumnVector[] keyColumns = new ColumnVector[columns.size()];
        List<VectorBuffer> buffers =
                columns.stream().map(column -> new VectorBuffer(column.type())).toList();
        List<EncodedColumn> stored =
                columns.stream().map(selection.data()::loadAdaptedColumn).toList();
        for (int from = 0; from < rowIds.length; from += GATHER_ROW_COUNT) {
            int count = Math.min(GATHER_ROW_COUNT, rowIds.length - from);
            for (int index = 0; index < keyColumns.length; index++) {
                VectorBuffer buffer = buffers.get(index);
                buffer.reset();
                stored.get(index).gather(selection.rowIndexes(), from, from + count, buffer);
                keyColumns[index] = buffer.toVector();
            }
            ColumnVector[] keys = normalizeKeys(keyColumns, count);
            computeCodes(keys, 0, count, codes, 0);
            for (int index = 0; index < count; index++) {
                target.addEntry(codes[index], rowIds[from + index]);
                if (storesKeys) {
                    encodeKey(codes[index], keys, index, key);
                    for (int wordIndex = key.getWordCount() - 1; wordIndex >= 0; wordIndex--) {
                        target.setLastKeyWord(wordIndex, key.getWord(wordIndex));
                    }
                }
            }
        }
    }

    /** Returns the normalized keys of the selected rows. */
    public ColumnVector[] readKeys(RowSelection selection) {
        ColumnVector[] keys = new ColumnVector[columns.size()];
        for (int index = 0; index < keys.length; index++) {
            VectorBuffer buffer = new VectorBuffer(columns.get(index).type());
            selection
                    .data()
                    .loadAdaptedColumn(columns.get(index))
                    .gather(selection.rowIndexes(), 0, selection.getRowCount(), buffer);
            keys[index] = buffer.toVector();
        }
        return normalizeKeys(keys, selection.getRowCount());
    }

    /** Returns the normalized keys of the first {@code count} of {@code rowIndexes}, each in its element of {@code rowGroups}. For the replay thread. */
    public ColumnVector[] readKeys(RowGroup[] rowGroups, int[] rowIndexes, int count, ValueGatherer gatherer) {
        VectorBuffer[] buffers = gatherer.startColumns(columns);
        ScatteredReader reader = gatherer.getReader();
        int[] keyIndexes = Vectors.createRange(0, buffers.length);
        for (int start = 0; start < count; ) {
            reader.startRound(keyIndexes);
            int end = start;
            for (; end < count && !reader.isRoundFull(); end++) {
                reader.addRow(rowGroups[end].getData().getKeyAddresses(columns), rowIndexes[end]);
            }
            reader.loadValues();
            for (int keyIndex : keyIndexes) {
                for (int row = 0; row < end - start; row++) {
                    reader.appendValue(keyIndex, row, buffers[keyIndex]);
                }
            }
            start = end;
        }
        ColumnVector[] keys = new ColumnVector[buffers.length];
        Arrays.setAll(keys, index -> buffers[index].toVector());
        return normalizeKeys(keys, count);
    }

    /** Returns whether two normalized keys are equal. */
    public static boolean hasEqualKeys(ColumnVector[] left, int leftIndex, ColumnVector[] right, int rightIndex) {
        for (int index = 0; index < left.length; index++) {
            if (!hasEqualValues(left[index], leftIndex, right[index], rightIndex)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasEqualValues(ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        if (left instanceof BytesVector leftBytes && right instanceof BytesVector rightBytes) {
            int leftStart = leftBytes.starts()[leftIndex];
            int rightStart = rightBytes.starts()[rightIndex];
            return Arrays.equals(
                    leftBytes.data(),
                    leftStart,
                    leftStart + leftBytes.lengths()[leftIndex],
                    rightBytes.data(),
                    rightStart,
                    rightStart + rightBytes.lengths()[rightIndex]);
        }
        return ((LongVector) left).values()[leftIndex] == ((LongVector) right).values()[rightIndex];
    }
}
