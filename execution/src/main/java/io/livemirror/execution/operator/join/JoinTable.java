package io.livemirror.execution.operator.join;

import io.livemirror.core.Thresholds;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyList;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowRanges;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.storage.ColumnCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The rows of a join's build side in memory, and their indexes. Immutable, so threads and sources can share it. */
final class JoinTable {
    /** Up to this size, text columns are output as dictionaries, which lets consumers work once per build row. */
    private static final int MAX_DICTIONARY_ROWS = 4096;

    /** Keeps every array of a table within the range of an int. */
    private static final long MAX_TABLE_BYTES =
            Thresholds.chooseValue("JoinTable.MAX_TABLE_BYTES", 2_000_000_000, 128 << 10, 512 << 10);

    final Batch rows;
    final ColumnVector[] keys;
    final KeyEncoding encoding;
    final JoinIndex index;
    /** The encoding of the definite keys alone. */
    final KeyEncoding definiteEncoding;
    /** For a null-aware join: all rows by their definite keys alone. */
    final @Nullable JoinIndex definiteIndex;
    /** For a null-aware join: the rows that have an unknown key, by their definite keys. */
    final @Nullable JoinIndex unknownRowIndex;

    private final JoinDefinition definition;
    private final ColumnVector[] outputColumns;

    JoinTable(JoinDefinition definition, Batch rows, OperatorContext context) {
        this.definition = definition;
        this.rows = rows;
        int rowCount = rows.rowCount();
        keys = definition.rightKeys.computeKeys(rows);
        encoding = new KeyEncoding(definition, keys, keys.length, rowCount, context);
        index = new JoinIndex(
                computeCodes(encoding, context),
                definition.findUnmatchableRows(keys, keys.length, rowCount),
                rowCount,
                encoding.isExact() && !definition.type.hasRightColumns() && definition.condition == null,
                context);
        if (definition.hasNullAwareKeys()) {
            definiteEncoding = new KeyEncoding(definition, keys, definition.definiteKeyCount, rowCount, context);
            long[] codes = computeCodes(definiteEncoding, context);
            boolean[] unmatchable = definition.findUnmatchableRows(keys, definition.definiteKeyCount, rowCount);
            definiteIndex = new JoinIndex(codes, unmatchable, rowCount, false, context);
            boolean[] excluded = new boolean[rowCount];
            for (int row = 0; row < rowCount; row++) {
                excluded[row] = (unmatchable != null && unmatchable[row]) || !definition.hasUnknownKey(keys, row);
            }
            unknownRowIndex = new JoinIndex(codes, excluded, rowCount, false, context);
        } else {
            definiteEncoding = encoding;
            definiteIndex = null;
            unknownRowIndex = null;
        }
        outputColumns = rows.columns().clone();

        for (int column = 0;
                column < outputColumns.length && rowCount > 0 && rowCount <= MAX_DICTIONARY_ROWS;
                column++) {
            if (rows.columns()[column] instanceof BytesVector bytes
                    && definition.rightTypes.get(column).kind() != TypeKind.NUMERIC
                    && bytes.nulls() == null) {
                outputColumns[column] = new DictionaryVector(Vectors.createRange(0, rowCount), null, bytes, rowCount);
            }
        }
    }

    /** Reserves the memory for a table of {@code rowCount} rows of {@code rowBytes} in total, if it is available. */
    static boolean tryReserve(MemoryReservation memory, long rowBytes, long rowCount) {
        long tableBytes = rowBytes + JoinIndex.BYTES_PER_ROW * rowCount;
        return tableBytes <= RowBuffer.UNRESERVED_BYTES
                || (tableBytes <= MAX_TABLE_BYTES && memory.tryResize(tableBytes));
    }

    ColumnVector selectColumn(int column, int[] buildRows, int count) {

        return outputColumns[column].select(buildRows, count);
    }

    ColumnVector getOutputColumn(int column) {
        return outputColumns[column];
    }

    /** Returns filters on the left input's columns that accept every row with a match. */
    List<ColumnFilter> createRuntimeFilters(OperatorContext context) {
        List<ColumnFilter> filters = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            JoinKey key = definition.keys.get(keyIndex);
            if (keys[keyIndex] instanceof LongVector values
                    && (key.nullMode() != JoinKey.NullMode.EQUAL || values.nulls() == null)
                    && ValueFilter.supportsType(definition.leftTypes.get(key.leftColumn()))) {
                KeySet keySet = encoding.isIdentity()
                        ? index.getKeySet()
                        : KeySet.build(values.values(), values.nulls(), rows.rowCount(), context);
                filters.add(new ColumnFilter(key.leftColumn(), keySet));
            }
            DataType type = definition.rightTypes.get(key.rightColumn());
            if (rows.rowCount() <= ColumnCondition.MAX_VALUE_COUNT
                    && (key.nullMode() != JoinKey.NullMode.EQUAL || keys[keyIndex].nulls() == null)
                    && areKeysStored(definition.leftTypes.get(key.leftColumn()), keys[keyIndex])
                    && areKeysStored(type, keys[keyIndex])) {
                filters.add(new ColumnFilter(key.leftColumn(), new KeyList(type, keys[keyIndex], rows.rowCount())));
            }
        }
        return filters;
    }

    private static boolean areKeysStored(DataType type, ColumnVector keys) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, UUID, BYTEA -> true;
            default -> keys instanceof LongVector && ValueFilter.supportsType(type);
        };
    }

    private long[] computeCodes(KeyEncoding keyEncoding, OperatorContext context) {
        if (keyEncoding.isIdentity()) {
            return ((LongVector) keys[0]).values();
        }
        long[] codes = new long[rows.rowCount()];
        RowRanges.forEachRange(
                codes.length, context, (start, end) -> keyEncoding.computeCodes(keys, start, end, codes));
        return codes;
    }
}
