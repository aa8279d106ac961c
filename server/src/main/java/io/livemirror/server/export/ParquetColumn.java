package io.livemirror.server.export;

import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.BigInteger;
import java.time.ZoneOffset;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/** The Parquet type of a column, and how its values are written. A type that Parquet cannot hold exactly is text. */
record ParquetColumn(PrimitiveType parquetType, ValueWriter writer) {
    @FunctionalInterface
    interface ValueWriter {
        void writeValue(ColumnWriter output, ColumnVector vector, int rowIndex);
    }

    /** The repetition level of every value of a flat schema, and the definition levels of an optional column. */
    private static final int FLAT = 0;

    private static final int ABSENT = 0;
    private static final int PRESENT = 1;
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final int UUID_BYTES = 16;

    static ParquetColumn create(String name, DataType type) {
        return switch (type.kind()) {
            case BOOLEAN ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.BOOLEAN).named(name),
                        (output, vector, rowIndex) -> output.write(readLong(vector, rowIndex) != 0, FLAT, PRESENT));
            case SMALLINT -> createInteger(name, LogicalTypeAnnotation.intType(Short.SIZE, true));
            case INTEGER -> createInteger(name, LogicalTypeAnnotation.intType(Integer.SIZE, true));
            case BIGINT ->
                new ParquetColumn(
                        Types.optional(INT64).named(name),
                        (output, vector, rowIndex) -> output.write(readLong(vector, rowIndex), FLAT, PRESENT));
            case REAL ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.FLOAT).named(name),
                        (output, vector, rowIndex) -> output.write(
                                (float) Double.longBitsToDouble(readLong(vector, rowIndex)), FLAT, PRESENT));
            case DOUBLE ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.DOUBLE).named(name),
                        (output, vector, rowIndex) ->
                                output.write(Double.longBitsToDouble(readLong(vector, rowIndex)), FLAT, PRESENT));
            case NUMERIC -> createNumeric(name, type);
            case DATE -> createDate(name);
            case TIME -> createMicros(name, LogicalTypeAnnotation.timeType(false, MICROS));
            case TIMESTAMP, TIMESTAMPTZ ->
                createMicros(name, LogicalTypeAnnotation.timestampType(type.kind() == TypeKind.TIMESTAMPTZ, MICROS));
            case UUID ->
                createBytes(Types.optional(FIXED_LEN_BYTE_ARRAY)
                        .length(UUID_BYTES)
                        .as(LogicalTypeAnnotation.uuidType())
                        .named(name));
            case BYTEA -> createBytes(Types.optional(BINARY).named(name));
            case JSON, JSONB -> createText(name, type, LogicalTypeAnnotation.jsonType());
            default -> createText(name, type, LogicalTypeAnnotation.stringType());
        };
    }

    void writeValue(ColumnWriter output, ColumnVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            output.writeNull(FLAT, ABSENT);
        } else {
            writer.writeValue(output, vector, rowIndex);
        }
    }

    private static ParquetColumn createInteger(String name, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(INT32).as(annotation).named(name),
                (output, vector, rowIndex) -> output.write((int) readLong(vector, rowIndex), FLAT, PRESENT));
    }

    /** The infinities become the extreme values of equal magnitude, which is DuckDB's convention. */
    private static ParquetColumn createDate(String name) {
        return new ParquetColumn(
                Types.optional(INT32).as(LogicalTypeAnnotation.dateType()).named(name),
                (output, vector, rowIndex) -> output.write(
                        Math.clamp(readLong(vector, rowIndex), -Integer.MAX_VALUE, Integer.MAX_VALUE), FLAT, PRESENT));
    }

    private static ParquetColumn createMicros(String name, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(INT64).as(annotation).named(name),
                (output, vector, rowIndex) ->
                        output.write(Math.max(readLong(vector, rowIndex), -Long.MAX_VALUE), FLAT, PRESENT));
    }

    private static ParquetColumn createNumeric(String name, DataType type) {
        if (type.precision() == DataType.UNSPECIFIED
                || type.precision() > MAX_DECIMAL_PRECISION
                || type.scale() < 0
                || type.scale() > type.precision()) {
            return createText(name, type, LogicalTypeAnnotation.stringType());
        }
        LogicalTypeAnnotation annotation = LogicalTypeAnnotation.decimalType(type.scale(), type.precision());
        return type.precision() <= DataType.MAX_LONG_PRECISION
                ? new ParquetColumn(
                        Types.optional(INT64).as(annotation).named(name),
                        (output, vector, rowIndex) ->
                                output.write(readShortUnscaled(name, type, vector, rowIndex), FLAT, PRESENT))
                : new ParquetColumn(
                        Types.optional(BINARY).as(annotation).named(name),
                        (output, vector, rowIndex) -> output.write(
                                Binary.fromConstantByteArray(readUnscaled(name, type, vector, rowIndex)
                                        .toByteArray()),
                                FLAT,
                                PRESENT));
    }

    private static ParquetColumn createBytes(PrimitiveType parquetType) {
        return new ParquetColumn(
                parquetType,
                (output, vector, rowIndex) ->
                        output.write(Binary.fromConstantByteArray(Values.copyBytes(vector, rowIndex)), FLAT, PRESENT));
    }

    private static ParquetColumn createText(String name, DataType type, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(BINARY).as(annotation).named(name),
                (output, vector, rowIndex) -> output.write(
                        Binary.fromConstantByteArray(TextFormat.format(type, vector, rowIndex, ZoneOffset.UTC)),
                        FLAT,
                        PRESENT));
    }

    private static long readLong(ColumnVector vector, int rowIndex) {
        return ((LongVector) vector).values()[rowIndex];
    }

    private static long readShortUnscaled(String name, DataType type, ColumnVector vector, int rowIndex) {
        return vector instanceof LongVector longs
                        && longs.scale() == type.scale()
                        && longs.values()[rowIndex] != LongVector.NUMERIC_NAN
                ? longs.values()[rowIndex]
                : readUnscaled(name, type, vector, rowIndex).longValueExact();
    }

    private static BigInteger readUnscaled(String name, DataType type, ColumnVector vector, int rowIndex) {
        Numeric value = (Numeric) Values.read(type, vector, rowIndex);
        if (value.isNaN()) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "column \"%s\" holds NaN, which a Parquet decimal cannot; use --query and cast it to text or double precision"
                            .formatted(name));
        }
        return value.toBigDecimal().setScale(type.scale()).unscaledValue();
    }
}
