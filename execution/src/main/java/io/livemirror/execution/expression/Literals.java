package io.livemirror.execution.expression;

import io.livemirror.core.type.BinaryFormat;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.Vectors;
import java.math.RoundingMode;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Converts between literals, vectors and boxed values. */
public final class Literals {
    private Literals() {}

    /** Returns the literal for a value of the class that {@link Values} names for {@code type}. */
    public static Literal fromObject(DataType type, @Nullable Object value) {
        if (value == null) {
            return Literal.ofNull(type);
        }
        if (type.getPhysicalType() == PhysicalType.BYTES) {
            return Literal.ofBytes(type, Values.toBytes(value));
        }
        return Literal.ofLong(
                type,
                Values.toLong(
                        value instanceof Numeric numeric ? numeric.round(type.scale(), RoundingMode.HALF_UP) : value));
    }

    public static @Nullable Object toObject(Literal literal) {
        if (literal.isNull()) {
            return null;
        }
        DataType type = literal.type();
        return type.getPhysicalType() == PhysicalType.LONG
                ? Values.fromLong(type.kind(), literal.longValue(), type.scale())
                : Values.fromBytes(type, literal.bytesValue(), 0, literal.bytesValue().length);
    }

    public static Literal fromVector(DataType type, ColumnVector vector, int rowIndex) {
        return fromObject(type, Values.readNullable(type, vector, rowIndex));
    }

    public static Literal parseText(DataType type, String text, ZoneId zone) {
        return fromObject(type, TextFormat.parseObject(type, text, zone));
    }

    public static Literal parseBinary(DataType type, byte[] data) {
        return fromObject(type, BinaryFormat.parseObject(type, data));
    }

    /** Returns {@code rowCount} copies of the value. */
    public static ColumnVector toVector(Literal literal, int rowCount) {
        DataType type = literal.type();
        if (literal.isNull()) {
            return type.kind() == TypeKind.NUMERIC
                    ? Values.createVector(type, new Object[rowCount], rowCount)
                    : Values.createNulls(type, rowCount);
        }
        if (type.getPhysicalType() == PhysicalType.LONG || type.kind() == TypeKind.NUMERIC) {
            return Vectors.repeatValue(
                    Values.createVector(type, new @Nullable Object[] {toObject(literal)}, 1), 0, rowCount);
        }
        byte[] bytes = literal.bytesValue();
        return new DictionaryVector(
                new int[rowCount], null, new BytesVector(bytes, new int[1], new int[] {bytes.length}, null), 1);
    }
}
