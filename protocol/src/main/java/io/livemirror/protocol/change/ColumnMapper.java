package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps the columns that a client sent to a table's current definition, which may have added, dropped or widened
 * columns since, and optionally validates their values.
 */
final class ColumnMapper {
    /** Replay parses such a key to compare it, which takes up to 50 times its size. PostgreSQL's indexes accept far less. */
    private static final int MAX_PARSED_KEY_BYTES = 1 << 20;
    /** A value or its start and length, and its two flags. */
    private static final int VALUE_BYTES = Long.BYTES + 2;

    private final TableSchema schema;
    private final int sentVersion;
    private final byte[] operations;
    private final boolean validates;
    private final boolean allowsOmittedKeys;
    private boolean @Nullable [] insertFlags;

    ColumnMapper(TableSchema schema, int sentVersion, byte[] operations, boolean validates, boolean allowsOmittedKeys) {
        this.allowsOmittedKeys = allowsOmittedKeys;
        this.schema = schema;
        this.sentVersion = sentVersion;
        this.operations = operations;
        this.validates = validates;
    }

    /** Returns about how much memory the mapping of one row adds to {@code sentColumns}. */
    static int estimateAddedRowBytes(List<SentColumn> sentColumns, TableSchema schema) {
        int byteCount = 0;
        for (int columnIndex = 0; columnIndex < schema.columns().size(); columnIndex++) {
            ColumnSchema column = schema.columns().get(columnIndex);
            SentColumn sent = findColumn(sentColumns, column.id(), columnIndex);
            if (sent == null || !sent.type().equals(column.type().getStoredType())) {
                byteCount += VALUE_BYTES + Math.abs(column.type().scale());
            }
        }
        return byteCount;
    }

    SentColumn mapRowColumn(List<SentColumn> sentColumns, int columnIndex, int rowCount) {
        ColumnSchema column = schema.columns().get(columnIndex);
        SentColumn sent = findColumn(sentColumns, column.id(), columnIndex);
        return mapColumn(sent == null ? createAddedColumn(column, rowCount) : sent, column, rowCount);
    }

    ColumnVector[] mapKeyColumns(List<SentColumn> sentColumns, int keyCount) {
        ColumnVector[] keys = new ColumnVector[schema.keyColumnIds().size()];
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            int columnId = schema.keyColumnIds().get(keyIndex);
            ColumnSchema column = schema.columns().get(schema.findColumnIndex(columnId));
            SentColumn sent = findColumn(sentColumns, columnId, keyIndex);
            if (sent == null) {
                throw createMalformed("key column \"%s\" is missing".formatted(column.name()));
            }
            if (sent.omitted() != null) {
                throw createMissingKey(column);
            }
            keys[keyIndex] = mapColumn(sent, column, keyCount).vector();
        }
        return keys;
    }

    /** Gives each row that omits a key column the value in its change's key, by which replay indexes the row. */
    void fillOmittedKeys(ColumnVector[] rows, boolean[] @Nullable [] omitted, ColumnVector[] keys) {
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            int columnIndex = schema.findColumnIndex(schema.keyColumnIds().get(keyIndex));
            boolean[] flags = omitted[columnIndex];
            if (flags != null) {
                rows[columnIndex] =
                        fillKeyColumn(schema.columns().get(columnIndex), rows[columnIndex], flags, keys[keyIndex]);
            }
        }
    }

    private ColumnVector fillKeyColumn(
            ColumnSchema column, ColumnVector rowValues, boolean[] omitted, ColumnVector keyValues) {
        VectorBuffer filled = new VectorBuffer(column.type());
        int keyIndex = 0;
        for (byte operation : operations) {
            if (Operation.hasRow(operation)) {
                int rowIndex = filled.getRowCount();
                if (!omitted[rowIndex]) {
                    filled.appendRow(rowValues, rowIndex);
                } else if (Operation.hasKey(operation)) {
                    filled.appendRow(keyValues, keyIndex);
                } else {
                    throw createMissingKey(column);
                }
            }
            keyIndex += Operation.countKeys(operation);
        }
        return filled.toVector();
    }

    private LivemirrorException createMissingKey(ColumnSchema column) {
        return createInvalid(SqlState.NOT_NULL_VIOLATION, column, "a key value is missing");
    }

    private static @Nullable SentColumn findColumn(List<SentColumn> columns, int columnId, int expectedIndex) {
        if (expectedIndex < columns.size() && columns.get(expectedIndex).id() == columnId) {
            return columns.get(expectedIndex);
        }
        return columns.stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElse(null);
    }

    private SentColumn mapColumn(SentColumn sent, ColumnSchema column, int rowCount) {
        DataType storedType = column.type().getStoredType();
        if (validates) {
            validateAbsentValues(sent, column, rowCount);
            validateKeySizes(sent, column, rowCount);
            DataType valueType = sent.type().equals(storedType) ? column.type() : sent.type();
            if (!ColumnPrechecks.isKnownValid(valueType, sent.vector(), rowCount)) {
                validateValues(new SentColumn(sent.id(), valueType, sent.vector(), sent.omitted()), column, rowCount);
            }
        }
        if (sent.type().equals(storedType)) {
            return sent;
        }
        if (sentVersion >= schema.version()) {
            throw createMalformed("column \"%s\" has type %s"
                    .formatted(column.name(), sent.type().formatName()));
        }
        // A real is held as its exact double, which is also what PostgreSQL's widening cast gives.
        DataType textType = sent.type().kind() == TypeKind.REAL ? DataType.DOUBLE : sent.type();
        ColumnVector widened = parseVector(
                storedType,
                rowCount,
                sent.vector().nulls(),
                rowIndex -> sent.vector().isNull(rowIndex) || sent.isOmitted(rowIndex)
                        ? null
                        : formatValue(textType, sent.vector(), rowIndex));
        return new SentColumn(column.id(), column.type(), widened, sent.omitted());
    }

    private static String formatValue(DataType type, ColumnVector vector, int rowIndex) {
        return new String(TextFormat.format(type.removeModifiers(), vector, rowIndex, ZoneOffset.UTC), UTF_8);
    }

    /** Creates a column that the client does not know yet: inserts get its default, and updates keep its value. */
    private SentColumn createAddedColumn(ColumnSchema column, int rowCount) {
        if (sentVersion >= schema.version()) {
            throw createMalformed("column \"%s\" is missing".formatted(column.name()));
        }
        boolean[] isInsert = findInsertRows(rowCount);
        boolean[] omitted = new boolean[rowCount];
        boolean hasUpdate = false;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            omitted[rowIndex] = !isInsert[rowIndex];
            hasUpdate |= omitted[rowIndex];
        }
        boolean[] nulls = column.defaultText() == null ? isInsert : null;
        // All rows share the bytes of one value, because the batch's declared size does not count them.
        ColumnVector value = parseVector(column.type().getStoredType(), 1, null, _ -> column.defaultText());
        ColumnVector vector = nulls == null
                ? value.select(new int[rowCount], rowCount)
                : parseVector(column.type().getStoredType(), rowCount, nulls, _ -> null);
        return new SentColumn(column.id(), column.type(), vector, hasUpdate ? omitted : null);
    }

    private static ColumnVector parseVector(
            DataType type, int rowCount, boolean @Nullable [] nulls, IntFunction<@Nullable String> texts) {
        if (type.getPhysicalType() == PhysicalType.LONG) {
            long[] values = new long[rowCount];
            Arrays.setAll(values, rowIndex -> {
                String text = texts.apply(rowIndex);
                return text == null ? 0 : TextFormat.parseLong(type, text, ZoneOffset.UTC);
            });
            return new LongVector(values, nulls, type.scale());
        }
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            String text = texts.apply(rowIndex);
            starts[rowIndex] = data.size();
            if (text != null) {
                data.writeBytes(TextFormat.parseBytes(type, text, ZoneOffset.UTC));
            }
            lengths[rowIndex] = data.size() - starts[rowIndex];
        }
        return new BytesVector(data.toByteArray(), starts, lengths, nulls);
    }

    private boolean[] findInsertRows(int rowCount) {
        if (insertFlags == null) {
            insertFlags = flagInsertRows(rowCount);
        }
        return insertFlags;
    }

    private boolean[] flagInsertRows(int rowCount) {
        boolean[] isInsert = new boolean[rowCount];
        int rowIndex = 0;
        for (byte operation : operations) {
            if (Operation.hasRow(operation)) {
                isInsert[rowIndex++] = operation == Operation.INSERT;
            }
        }
        return isInsert;
    }

    private void validateAbsentValues(SentColumn sent, ColumnSchema column, int rowCount) {
        if (sent.vector().nulls() == null && sent.omitted() == null) {
            return;
        }
        boolean isKey = schema.keyColumnIds().contains(column.id());
        if ((isKey || !column.nullable()) && sent.vector().nulls() != null) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (sent.vector().isNull(rowIndex)) {
                    throw createInvalid(
                            SqlState.NOT_NULL_VIOLATION, column, "the value is null, but the column is NOT NULL");
                }
            }
        }
        if (sent.omitted() != null) {
            if (isKey && !allowsOmittedKeys) {
                throw createMissingKey(column);
            }
            boolean[] isInsert = findInsertRows(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (isInsert[rowIndex] && sent.isOmitted(rowIndex)) {
                    throw createMalformed("an insert omits column \"%s\"".formatted(column.name()));
                }
            }
        }
    }

    private void validateKeySizes(SentColumn sent, ColumnSchema column, int rowCount) {
        if (!(sent.vector() instanceof BytesVector bytes)
                || bytes.data().length <= MAX_PARSED_KEY_BYTES
                || !schema.keyColumnIds().contains(column.id())
                || ValueOrder.isIdentity(ValueOrder.getPrimaryKeyType(column.type()))) {
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (bytes.lengths()[rowIndex] > MAX_PARSED_KEY_BYTES) {
                throw createInvalid(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        column,
                        "a key value of %d bytes exceeds the limit of %d for type %s"
                                .formatted(
                                        bytes.lengths()[rowIndex],
                                        MAX_PARSED_KEY_BYTES,
                                        column.type().formatName()));
            }
        }
    }

    private void validateValues(SentColumn sent, ColumnSchema column, int rowCount) {
        DataType type = sent.type();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // A parser would reject the empty bytes of an absent value with an exception, which takes microseconds.
            if (sent.vector().isNull(rowIndex) || sent.isOmitted(rowIndex)) {
                continue;
            }
            if (sent.vector() instanceof LongVector longs
                    && !ValueValidator.isValidLong(type, longs.values()[rowIndex])) {
                throw createInvalidValue(column, type, "value " + longs.values()[rowIndex]);
            }
            if (sent.vector() instanceof BytesVector bytes
                    && !ValueValidator.isValidBytes(
                            type, bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex])) {
                throw createInvalidValue(column, type, "a value");
            }
        }
    }

    private LivemirrorException createInvalidValue(ColumnSchema column, DataType type, String description) {
        return createInvalid(
                SqlState.INVALID_BINARY_REPRESENTATION, column, description + " is not a valid " + type.formatName());
    }

    private LivemirrorException createInvalid(SqlState state, ColumnSchema column, String cause) {
        return new LivemirrorException(
                state, "table \"%s\", column \"%s\": %s".formatted(schema.formatName(), column.name(), cause));
    }
}
