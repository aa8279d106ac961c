package io.livemirror.server.export;

import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.function.BiConsumer;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/** The Parquet type of a column, and how its text values are written. A type that Parquet cannot hold exactly is text. */
record ParquetColumn(PrimitiveType parquetType, BiConsumer<RecordConsumer, String> writer) {
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final int UUID_BYTES = 16;

    static ParquetColumn create(String name, DataType type) {
        return switch (type.kind()) {
            case BOOLEAN ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.BOOLEAN).named(name),
                        (output, text) -> output.addBoolean(parseLong(type, text) != 0));
            case SMALLINT -> createInteger(name, type, LogicalTypeAnnotation.intType(Short.SIZE, true));
            case INTEGER -> createInteger(name, type, LogicalTypeAnnotation.intType(Integer.SIZE, true));
            case BIGINT ->
                new ParquetColumn(
                        Types.optional(INT64).named(name), (output, text) -> output.addLong(Long.parseLong(text)));
            case REAL ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.FLOAT).named(name),
                        (output, text) -> output.addFloat(Float.parseFloat(text)));
            case DOUBLE ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.DOUBLE).named(name),
                        (output, text) -> output.addDouble(Double.parseDouble(text)));
            case NUMERIC -> createNumeric(name, type);
            case DATE -> createDate(name);
            case TIME -> createMicros(name, type, LogicalTypeAnnotation.timeType(false, MICROS));
            case TIMESTAMP, TIMESTAMPTZ ->
                createMicros(
                        name, type, LogicalTypeAnnotation.timestampType(type.kind() == TypeKind.TIMESTAMPTZ, MICROS));
            case UUID ->
                createBytes(
                        Types.optional(FIXED_LEN_BYTE_ARRAY)
                                .length(UUID_BYTES)
                                .as(LogicalTypeAnnotation.uuidType())
                                .named(name),
                        type);
            case BYTEA -> createBytes(Types.optional(BINARY).named(name), type);
            case JSON, JSONB -> createText(name, LogicalTypeAnnotation.jsonType());
            default -> createText(name, LogicalTypeAnnotation.stringType());
        };
    }

    private static ParquetColumn createInteger(String name, DataType type, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(INT32).as(annotation).named(name),
                (output, text) -> output.addInteger((int) parseLong(type, text)));
    }

    /** The infinities become the extreme values of equal magnitude, which is DuckDB's convention. */
    private static ParquetColumn createDate(String name) {
        return new ParquetColumn(
                Types.optional(INT32).as(LogicalTypeAnnotation.dateType()).named(name),
                (output, text) -> output.addInteger(
                        Math.clamp(parseLong(DataType.DATE, text), -Integer.MAX_VALUE, Integer.MAX_VALUE)));
    }

    private static ParquetColumn createMicros(String name, DataType type, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(INT64).as(annotation).named(name),
                (output, text) -> output.addLong(Math.max(parseLong(type, text), -Long.MAX_VALUE)));
    }

    private static ParquetColumn createNumeric(String name, DataType type) {
        if (type.precision() == DataType.UNSPECIFIED
                || type.precision() > MAX_DECIMAL_PRECISION
                || type.scale() < 0
                || type.scale() > type.precision()) {
            return createText(name, LogicalTypeAnnotation.stringType());
        }
        LogicalTypeAnnotation annotation = LogicalTypeAnnotation.decimalType(type.scale(), type.precision());
        return type.precision() <= DataType.MAX_LONG_PRECISION
                ? new ParquetColumn(
                        Types.optional(INT64).as(annotation).named(name),
                        (output, text) ->
                                output.addLong(parseUnscaled(name, type, text).longValueExact()))
                : new ParquetColumn(
                        Types.optional(BINARY).as(annotation).named(name),
                        (output, text) -> output.addBinary(Binary.fromConstantByteArray(
                                parseUnscaled(name, type, text).toByteArray())));
    }

    private static ParquetColumn createBytes(PrimitiveType parquetType, DataType type) {
        return new ParquetColumn(
                parquetType,
                (output, text) -> output.addBinary(
                        Binary.fromConstantByteArray(TextFormat.parseBytes(type, text, ZoneOffset.UTC))));
    }

    private static ParquetColumn createText(String name, LogicalTypeAnnotation annotation) {
        return new ParquetColumn(
                Types.optional(BINARY).as(annotation).named(name),
                (output, text) -> output.addBinary(Binary.fromString(text)));
    }

    private static long parseLong(DataType type, String text) {
        return TextFormat.parseLong(type, text, ZoneOffset.UTC);
    }

    private static BigInteger parseUnscaled(String name, DataType type, String text) {
        if (text.equals("NaN")) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "column \"%s\" holds NaN, which a Parquet decimal cannot; use --query and cast it to text or double precision"
                            .formatted(name));
        }
        return new BigDecimal(text).setScale(type.scale()).unscaledValue();
    }
}
