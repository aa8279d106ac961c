package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.ColumnVector;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary input and output of every type. Input enforces the type's modifiers. */
public final class BinaryFormat {
    private static final byte JSONB_VERSION = 1;
    private static final byte IPV4_FAMILY = 2;
    private static final byte IPV6_FAMILY = 3;
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int NUMERIC_NAN = 0xC000;
    private static final int NUMERIC_POSITIVE_INFINITY = 0xD000;
    private static final int NUMERIC_NEGATIVE_INFINITY = 0xF000;

    private BinaryFormat() {}

    /** Parses a value of a type whose physical type is LONG. */
    public static long parseLong(DataType type, byte[] data) {
        return Values.toLong(parseObject(type, data));
    }

    /** Parses a value of a type whose physical type is BYTES. */
    public static byte[] parseBytes(DataType type, byte[] data) {
        return Values.toBytes(parseObject(type, data));
    }

    /** Parses a value of any type to the class that {@link Values} names. */
    public static Object parseObject(DataType type, byte[] data) {
        ByteBuffer input = ByteBuffer.wrap(data);
        try {
            Object value = readValue(type, input);
            if (input.hasRemaining()) {
                throw createInvalid(type);
            }
            return TypeModifiers.applyModifiers(type, value, false);
        } catch (BufferUnderflowException underflow) {
            throw createInvalid(type);
        }
    }

    private static Object readValue(DataType type, ByteBuffer input) {
        return switch (type.kind()) {
            case BOOLEAN -> input.get() != 0;
            case SMALLINT -> (long) input.getShort();
            case INTEGER -> (long) input.getInt();
            case OID -> Integer.toUnsignedLong(input.getInt());
            case BIGINT -> input.getLong();
            case REAL -> (double) input.getFloat();
            case DOUBLE -> input.getDouble();
            case NUMERIC -> readNumeric(input);
            case DATE -> {
                int days = input.getInt();
                yield days == Integer.MAX_VALUE
                        ? DateTimes.POSITIVE_INFINITY
                        : days == Integer.MIN_VALUE
                                ? DateTimes.NEGATIVE_INFINITY
                                : DateTimes.checkDate(days + DateTimes.POSTGRES_EPOCH_DAYS);
            }
            case TIME -> {
                long micros = input.getLong();
                if (!ValueValidator.isValidLong(DataType.TIME, micros)) {
                    throw DateTimes.createOutOfRange("time");
                }
                yield micros;
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                long micros = input.getLong();
                yield DateTimes.isInfinite(micros)
                        ? micros
                        : DateTimes.addMicros(micros, DateTimes.POSTGRES_EPOCH_MICROS);
            }
            case INTERVAL -> Interval.fromBytes(readBytes(input, Interval.BYTES), 0, Interval.BYTES);
            case UUID -> readBytes(input, 16);
            case MONEY -> new Money(input.getLong());
            case INET, CIDR -> readInet(type, input);
            case BYTEA -> readBytes(input, input.remaining());
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                TextFormat.parseObject(type, Integer.toUnsignedString(input.getInt()), ZoneOffset.UTC);
            case ARRAY -> readArray(type, input);
            default -> {
                if ((type.kind() == TypeKind.JSONB || type.kind() == TypeKind.JSONPATH)
                        && input.get() != JSONB_VERSION) {
                    throw createInvalid(type);
                }
                byte[] text = readBytes(input, input.remaining());
                yield TextFormat.parseObject(type, Utf8.decodeText(text, 0, text.length), ZoneOffset.UTC);
            }
        };
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        if (length < 0 || length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }

    private static Numeric readNumeric(ByteBuffer input) {
        int digitCount = Short.toUnsignedInt(input.getShort());
        int weight = input.getShort();
        int sign = Short.toUnsignedInt(input.getShort());
        int scale = Short.toUnsignedInt(input.getShort());
        StringBuilder digits = new StringBuilder("0");
        for (int index = 0; index < digitCount; index++) {
            int digit = input.getShort();
            if (digit < 0 || digit > 9999) {
                throw createInvalid(DataType.NUMERIC);
            }
            digits.append(Integer.toString(10000 + digit), 1, 5);
        }
        return switch (sign) {
            case NUMERIC_NAN -> Numeric.NAN;
            case NUMERIC_POSITIVE_INFINITY -> Numeric.POSITIVE_INFINITY;
            case NUMERIC_NEGATIVE_INFINITY -> Numeric.NEGATIVE_INFINITY;
            default -> {
                if ((sign != 0 && sign != NUMERIC_NEGATIVE) || scale > Numeric.MAX_SCALE) {
                    throw createInvalid(DataType.NUMERIC);
                }
                BigDecimal magnitude = new BigDecimal(new BigInteger(digits.toString()), 4 * (digitCount - 1 - weight))
                        .setScale(scale, RoundingMode.DOWN);
                yield Numeric.of(sign == 0 ? magnitude : magnitude.negate());
            }
        };
    }

    private static List<@Nullable Object> readArray(DataType type, ByteBuffer input) {
        int dimensionCount = input.getInt();
        input.getInt(); // The flag for null elements is redundant.
        int elementOid = input.getInt();
        // A client can still have the OID that an enum had before it was renamed.
        boolean mayBeFormerOid = type.details() instanceof EnumType && elementOid >= NamedType.FIRST_OID;
        if (elementOid != type.getElementType().getOid() && !mayBeFormerOid) {
            throw createInvalid(type);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        if (dimensionCount < 0 || dimensionCount > ArrayText.MAX_DIMENSION_COUNT) {
            throw createInvalid(type);
        }
        List<ShapedArray.Dimension> dimensions = ShapedArray.decodeDimensions(input, dimensionCount);
        long elementCount = Math.min(dimensionCount, 1);
        for (ShapedArray.Dimension dimension : dimensions) {
            elementCount = Math.clamp(elementCount * dimension.length(), 0, Integer.MAX_VALUE);
        }
        while (elements.size() < elementCount) {
            int length = input.getInt();
            elements.add(length == -1 ? null : parseObject(type.getElementType(), readBytes(input, length)));
        }
        return ShapedArray.applyDimensions(elements, dimensions);
    }

    private static Inet readInet(DataType type, ByteBuffer input) {
        byte family = input.get();
        int maskLength = Byte.toUnsignedInt(input.get());
        input.get(); // The flag for cidr is redundant.
        int bitCount = family == IPV4_FAMILY ? Inet.IPV4_BITS : Inet.IPV6_BITS;
        if ((family != IPV4_FAMILY && family != IPV6_FAMILY) || input.get() != bitCount / Byte.SIZE) {
            throw createInvalid(type);
        }
        BigInteger address = new BigInteger(1, readBytes(input, bitCount / Byte.SIZE));
        return InetText.parse(type.kind(), new Inet(address, bitCount, maskLength, false).formatWithMask());
    }

    private static byte[] formatInet(Inet value) {
        int length = value.bitCount() / Byte.SIZE;
        return ByteBuffer.allocate(Integer.BYTES + length)
                .put(value.bitCount() == Inet.IPV4_BITS ? IPV4_FAMILY : IPV6_FAMILY)
                .put((byte) value.maskLength())
                .put((byte) (value.isCidr() ? 1 : 0))
                .put((byte) length)
                .put(value.address().setBit(value.bitCount()).toByteArray(), 1, length)
                .array();
    }

    /** Returns the binary form of a row that is not null. */
    public static byte[] format(DataType type, ColumnVector vector, int rowIndex) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, NAME, JSON, BYTEA, UUID, INTERVAL -> Values.copyBytes(vector, rowIndex);
            case JSONB -> addJsonbVersion(Values.copyBytes(vector, rowIndex));
            default -> formatObject(type, Values.read(type, vector, rowIndex));
        };
    }

    public static byte[] formatObject(DataType type, Object value) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, OID ->
                formatInteger(Values.toLong(value), type.kind().getLength());
            case REAL -> formatInteger(Float.floatToIntBits(((Double) value).floatValue()), Float.BYTES);
            case NUMERIC -> formatNumeric((Numeric) value);
            case MONEY -> formatInteger(((Money) value).units(), Long.BYTES);
            case INET, CIDR -> formatInet((Inet) value);
            case DATE ->
                formatInteger(
                        DateTimes.isInfinite((Long) value)
                                ? (Long) value >> Integer.SIZE
                                : (Long) value - DateTimes.POSTGRES_EPOCH_DAYS,
                        Integer.BYTES);
            case TIMESTAMP, TIMESTAMPTZ ->
                formatInteger(
                        (Long) value - (DateTimes.isInfinite((Long) value) ? 0 : DateTimes.POSTGRES_EPOCH_MICROS),
                        Long.BYTES);
            case CHAR -> Values.toBytes(TypeModifiers.addPadding(type, (String) value));
            case INTERNAL_CHAR -> Arrays.copyOf(Values.toBytes(value), 1);
            case JSONB, JSONPATH ->
                addJsonbVersion(Values.toBytes(TextFormat.formatObject(type, value, ZoneOffset.UTC)));
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                formatInteger(((ObjectIdentifier) value).oid(), Integer.BYTES);
            case ARRAY -> formatArray(type.getElementType(), (List<?>) value);
            default -> Values.toBytes(value);
        };
    }

    private static byte[] addJsonbVersion(byte[] text) {
        return ByteBuffer.allocate(1 + text.length).put(JSONB_VERSION).put(text).array();
    }

    private static byte[] formatInteger(long value, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (value >> (8 * (length - 1 - index)));
        }
        return bytes;
    }

    private static byte[] formatNumeric(Numeric value) {
        if (!value.isFinite()) {
            int sign = value.isNaN()
                    ? NUMERIC_NAN
                    : value.getSign() > 0 ? NUMERIC_POSITIVE_INFINITY : NUMERIC_NEGATIVE_INFINITY;
            return formatInteger((long) sign << 16, Long.BYTES);
        }
        BigDecimal magnitude = value.toBigDecimal().abs().stripTrailingZeros();
        String digits = value.isZero()
                ? ""
                : magnitude
                        .setScale(Math.ceilDiv(magnitude.scale(), 4) * 4)
                        .unscaledValue()
                        .toString();
        int digitCount = Math.ceilDiv(digits.length(), 4);
        ByteBuffer output = ByteBuffer.allocate(Long.BYTES + digitCount * Short.BYTES);
        output.putShort((short) digitCount).putShort((short) value.getWeight());
        output.putShort((short) (value.getSign() < 0 ? NUMERIC_NEGATIVE : 0)).putShort((short) value.getScale());
        for (int end = digits.length() - 4 * (digitCount - 1); end <= digits.length(); end += 4) {
            output.putShort((short) Integer.parseInt(digits, Math.max(end - 4, 0), end, 10));
        }
        return output.array();
    }

    private static byte[] formatArray(DataType elementType, List<?> elements) {
        List<ShapedArray.Dimension> dimensions = ShapedArray.getDimensions(elements);
        ByteBuffer header = ByteBuffer.allocate(3 * Integer.BYTES);
        header.putInt(dimensions.size())
                .putInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0)
                .putInt(elementType.getOid());

        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(header.array());
        output.writeBytes(ShapedArray.encodeDimensions(dimensions));
        for (Object element : elements) {
            Values.writeElement(output, element == null ? null : formatObject(elementType, element));
        }
        return output.toByteArray();
    }

    private static LivemirrorException createInvalid(DataType type) {
        return new LivemirrorException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type.formatName());
    }
}
