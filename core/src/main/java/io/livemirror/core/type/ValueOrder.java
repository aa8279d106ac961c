package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The SQL order and equality of every type, as keys. Long keys compare as signed integers and byte keys as unsigned
 * strings; two keys are equal exactly if the values are. Keys of different types, or modifiers, are not comparable.
 * The exception to that order is {@link PartialKeys}.
 */
public final class ValueOrder {
    /** A rank, an exponent, 19 digits and a terminator. */
    private static final int MAX_SHORT_NUMERIC_KEY_LENGTH = 25;

    /** Precedes an element that is not null in the key of an array. */
    static final byte ELEMENT_MARKER = 1;

    private ValueOrder() {}

    /** Returns whether each stored value of {@code type} is its own key. */
    public static boolean isIdentity(DataType type) {
        return findSortingCollation(type) == null
                && switch (type.kind()) {
                    case CITEXT, MONEY, INET, CIDR, ENUM -> false;
                    case REAL, DOUBLE, INTERVAL, JSONB, ARRAY, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                        false;
                    case NUMERIC -> type.getPhysicalType() == PhysicalType.LONG;
                    case CHAR -> type.precision() != DataType.UNSPECIFIED;
                    default -> true;
                };
    }

    /** Returns the type with the cheapest keys that are equal exactly if values of {@code type} are. Their order may differ. */
    public static DataType getEqualityType(DataType type) {
        return type.kind() == TypeKind.CITEXT || type.kind() == TypeKind.ARRAY
                ? type.removeCollation()
                : type.getStoredType();
    }

    /** Returns whether {@code type} is stored as text, and equal values can have different output texts. */
    public static boolean hasDistinctEqualTexts(DataType type) {
        return switch (type.getScalarKind()) {
            case CITEXT -> true;
            case NUMERIC, REAL, DOUBLE, INTERVAL, JSONB, CHAR -> type.kind() == TypeKind.ARRAY;
            default -> false;
        };
    }

    /** Like {@link #getEqualityType}, for the output texts that tables store, most of which need no parsing. */
    public static DataType getPrimaryKeyType(DataType type) {
        return hasDistinctEqualTexts(type) ? getEqualityType(type) : type.getStoredType();
    }

    /** Returns the collation of {@code type}, or null if it sorts by code point. */
    private static @Nullable Collation findSortingCollation(DataType type) {
        return type.details() instanceof Collation collation && !collation.sortsByCodePoint() ? collation : null;
    }

    /** Returns the collation of {@code type} if that alone keeps its stored values from being their keys, and otherwise null. */
    private static @Nullable Collation findDirectCollation(DataType type) {
        return type.kind() == TypeKind.TEXT
                        || type.kind() == TypeKind.VARCHAR
                        || (type.kind() == TypeKind.CHAR && type.precision() != DataType.UNSPECIFIED)
                ? findSortingCollation(type)
                : null;
    }

    /** Returns whether two values of {@code type} are better compared by {@link #compare} than by their keys. */
    public static boolean needsComparator(DataType type) {
        return findSortingCollation(type) != null;
    }

    /** Returns whether PostgreSQL can sort and group the type. */
    public static boolean isComparable(DataType type) {
        return type.kind() != TypeKind.JSON && type.elementKind() != TypeKind.JSON;
    }

    public static long toKeyLong(DataType type, long value) {
        return type.kind().isFloatingPoint() ? toDoubleKey(value) : value;
    }

    /** Adding 0.0 turns -0.0 into 0.0, and doubleToLongBits gives every NaN the bits above infinity. */
    public static long toDoubleKey(long bits) {
        long canonical = Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
        return canonical ^ ((canonical >> 63) >>> 1);
    }

    public static byte[] toKeyBytes(DataType type, byte[] data, int start, int length) {
        return isIdentity(type) && type.kind() != TypeKind.NUMERIC
                ? Arrays.copyOfRange(data, start, start + length)
                : toKeyBytes(type, Values.fromBytes(type, data, start, length));
    }

    /** Returns the byte key of a boxed value of any type. */
    public static byte[] toKeyBytes(DataType type, Object value) {
        return switch (value) {
            case String text -> encodeString(type, text);
            case Money money -> Values.toBytes(money.units() ^ Long.MIN_VALUE);
            case Inet inet -> inet.toKeyBytes();
            case byte[] bytes -> bytes;
            case Numeric numeric -> encodeNumeric(numeric);
            case Interval interval -> {
                byte[] key = new byte[Interval.BYTES];
                interval.writeKey(key, 0);
                yield key;
            }
            case JsonValue json -> encodeJson(json);
            case ObjectIdentifier identifier -> Values.toBytes(identifier.oid());
            case List<?> elements -> encodeArray(type.getElementType(), elements);
            default -> Values.toBytes(toKeyLong(type, Values.toLong(value)) ^ Long.MIN_VALUE);
        };
    }

    /** Returns the key of each row: longs if the physical type of {@code type} is LONG, and byte strings otherwise. */
    public static ColumnVector toKeyVector(DataType type, ColumnVector vector, int rowCount) {
        if (type.kind().isFloatingPoint()) {
            long[] values = ((LongVector) vector).values();
            long[] keys = new long[rowCount];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                keys[rowIndex] = toDoubleKey(values[rowIndex]);
            }
            return new LongVector(keys, vector.nulls());
        }
        if (type.kind() == TypeKind.INTERVAL) {
            return toIntervalKeys(Vectors.toBytes(vector, rowCount), rowCount);
        }
        Collation collation = findDirectCollation(type);
        if (collation != null) {
            return toCollationKeys(collation, vector, rowCount);
        }
        boolean isIdentity = isIdentity(type);
        if (isIdentity
                && (type.kind() != TypeKind.NUMERIC
                        || (vector instanceof LongVector longs && longs.scale() == type.scale()))) {
            return vector;
        }
        if (!isIdentity && vector instanceof LongVector numerics) {
            return toNumericKeys(numerics, rowCount);
        }
        @Nullable Object[] keys = new Object[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Object value = Values.readNullable(type, vector, rowIndex);
            keys[rowIndex] = value == null || isIdentity ? value : toKeyBytes(type, value);
        }
        return isIdentity
                ? Values.createVector(type, keys, rowCount)
                : Values.createBytesVector(keys, rowCount, vector.nulls());
    }

    /** Computes the key of each dictionary entry once. */
    private static BytesVector toCollationKeys(Collation collation, ColumnVector texts, int rowCount) {
        if (texts instanceof DictionaryVector codes && codes.dictionarySize() < rowCount) {
            BytesVector keys = toCollationKeys(collation, codes.dictionary(), codes.dictionarySize());
            return new DictionaryVector(codes.codes(), codes.nulls(), keys, codes.dictionarySize()).flatten(rowCount);
        }
        @Nullable Object[] keys = new Object[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            keys[rowIndex] = texts.isNull(rowIndex) ? null : collation.computeKey(Values.copyBytes(texts, rowIndex));
        }
        return Values.createBytesVector(keys, rowCount, texts.nulls());
    }

    /** Returns the result of {@link #encodeNumeric} for each row. */
    private static BytesVector toNumericKeys(LongVector numerics, int rowCount) {
        byte[] keys = new byte[rowCount * MAX_SHORT_NUMERIC_KEY_LENGTH];
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        int start = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = start;
            lengths[rowIndex] = numerics.isNull(rowIndex)
                    ? 0
                    : writeNumericKey(numerics.values()[rowIndex], numerics.scale(), keys, start);
            start += lengths[rowIndex];
        }
        return new BytesVector(keys, starts, lengths, numerics.nulls());
    }

    private static int writeNumericKey(long unscaled, int scale, byte[] keys, int start) {
        long magnitude = Math.abs(unscaled);
        if (magnitude <= 0 || unscaled == LongVector.NUMERIC_NAN) {
            byte[] key = encodeNumeric(Numeric.ofUnscaled(unscaled, scale));
            System.arraycopy(key, 0, keys, start, key.length);
            return key.length;
        }
        int inversion = unscaled < 0 ? -1 : 0;
        int digitCount = NumericVectors.countDigits(magnitude);
        keys[start] = (byte) (2 + Long.signum(unscaled));
        ByteArrays.putLong(keys, start + 1, Integer.reverseBytes((digitCount - scale) ^ Integer.MIN_VALUE ^ inversion));
        for (; magnitude % 10 == 0; magnitude /= 10) {
            digitCount--;
        }
        int terminatorIndex = start + 1 + Integer.BYTES + digitCount;
        keys[terminatorIndex] = (byte) inversion;
        for (int index = terminatorIndex - 1; magnitude > 0; index--, magnitude /= 10) {
            keys[index] = (byte) (('0' + magnitude % 10) ^ inversion);
        }
        return terminatorIndex + 1 - start;
    }

    private static BytesVector toIntervalKeys(BytesVector intervals, int rowCount) {
        BytesVector keys = Interval.allocateVector(rowCount, intervals.nulls());
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!intervals.isNull(rowIndex)) {
                Interval.fromBytes(intervals.data(), intervals.starts()[rowIndex], Interval.BYTES)
                        .writeKey(keys.data(), rowIndex * Interval.BYTES);
            }
        }
        return keys;
    }

    /** Compares two rows that are not null. */
    public static int compare(DataType type, ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        if (left instanceof LongVector leftLongs
                && right instanceof LongVector rightLongs
                && leftLongs.scale() == rightLongs.scale()) {
            return Long.compare(
                    toKeyLong(type, leftLongs.values()[leftIndex]),
                    toKeyLong(type, rightLongs.values()[rightIndex]));
        }
        if (type.kind() == TypeKind.NUMERIC) {
            return NumericVectors.compareRows(left, leftIndex, right, rightIndex);
        }
        Collation collation = findDirectCollation(type);
        if (collation != null) {
            return collation.compareTexts(Values.copyBytes(left, leftIndex), Values.copyBytes(right, rightIndex));
        }
        if (!isIdentity(type)) {
            return compareObjects(type, Values.read(type, left, leftIndex), Values.read(type, right, rightIndex));
        }
        return KeyComparisons.compareValues(left, leftIndex, right, rightIndex);
    }

    public static int compareObjects(DataType type, Object left, Object right) {
        return switch (left) {
            case Long integer -> integer.compareTo((Long) right);
            case Numeric numeric -> numeric.compareTo((Numeric) right);
            case Interval interval -> interval.compareTo((Interval) right);
            default -> {
                PartialKeys partialKeys = PartialKeys.findByType(type);
                byte[] leftKey = toKeyBytes(type, left);
                byte[] rightKey = toKeyBytes(type, right);
                yield partialKeys == null
                        ? Arrays.compareUnsigned(leftKey, rightKey)
                        : partialKeys.compareKeys(leftKey, rightKey);
            }
        };
    }

    private static byte[] encodeString(DataType type, String text) {
        if (type.details() instanceof EnumType definition) {
            return Values.toBytes(definition.getLabelIndex(text));
        }
        String significant = switch (type.kind()) {
            case CHAR -> TypeModifiers.removePadding(text);
            case CITEXT -> Utf8.mapCodePoints(text, Character::toLowerCase);
            default -> text;
        };
        Collation collation = findSortingCollation(type);
        byte[] bytes = significant.getBytes(UTF_8);
        return collation == null ? bytes : collation.computeKey(bytes);
    }

    /** A rank, then the exponent, the digits and a terminator, all inverted for a negative value. */
    private static byte[] encodeNumeric(Numeric numeric) {
        byte rank = (byte) (numeric.isNaN() ? 5 : 2 + numeric.getSign() * (numeric.isFinite() ? 1 : 2));
        if (!numeric.isFinite() || numeric.isZero()) {
            return new byte[] {rank};
        }
        BigDecimal value = numeric.toBigDecimal();
        String digits = numeric.fitsLong()
                ? Long.toString(Math.abs(numeric.toUnscaled()))
                : value.unscaledValue().abs().toString();
        int digitCount = digits.length();
        while (digits.charAt(digitCount - 1) == '0') {
            digitCount--;
        }
        byte[] key = ByteBuffer.allocate(2 + Integer.BYTES + digitCount)
                .put(rank)
                .putInt((digits.length() - value.scale()) ^ Integer.MIN_VALUE)
                .put(digits.getBytes(UTF_8), 0, digitCount)
                .array();
        for (int index = 1; numeric.getSign() < 0 && index < key.length; index++) {
            key[index] = (byte) ~key[index];
        }
        return key;
    }

    /** Elements are escaped and terminated, so a shorter element or array sorts first. Null elements sort last. */
    private static byte[] encodeArray(DataType elementType, List<?> elements) {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        for (Object element : elements) {
            key.write(element == null ? ELEMENT_MARKER + 1 : ELEMENT_MARKER);
            if (element != null) {
                for (byte value : toKeyBytes(elementType, element)) {
                    key.write(value);
                    if (value == 0) {
                        key.write(0xFF);
                    }
                }
                key.write(0);
                key.write(0);
            }
        }
        // Equal elements are ordered by the number of dimensions, their lengths, and their lower bounds.
        List<ShapedArray.Dimension> dimensions = ShapedArray.getDimensions(elements);
        key.write(0);
        key.write(dimensions.size());
        dimensions.forEach(dimension -> key.writeBytes(Values.toBytes(dimension.length())));
        dimensions.forEach(dimension -> key.writeBytes(Values.toBytes(dimension.lowerBound() ^ Long.MIN_VALUE)));
        return key.toByteArray();
    }

    private static byte[] encodeJson(JsonValue json) {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        // PostgreSQL sorts an empty top-level array before every other value.
        if (!(json instanceof JsonValue.JsonArray array && array.elements().isEmpty())) {
            appendJson(key, json);
        }
        return key.toByteArray();
    }

    private static void appendJson(ByteArrayOutputStream key, JsonValue json) {
        switch (json) {
            case JsonValue.JsonNull _ -> key.write(0);
            case JsonValue.JsonString(String value) -> key.writeBytes(("\1" + value + "\0").getBytes(UTF_8));
            case JsonValue.JsonNumber(Numeric value) -> {
                key.write(2);
                key.writeBytes(encodeNumeric(value));
            }
            case JsonValue.JsonBoolean(boolean value) -> key.write(value ? 4 : 3);
            case JsonValue.JsonArray(List<JsonValue> elements) -> {
                key.write(5);
                key.writeBytes(Values.toBytes(elements.size()));
                elements.forEach(element -> appendJson(key, element));
            }
            case JsonValue.JsonObject(Map<String, JsonValue> members) -> {
                key.write(6);
                key.writeBytes(Values.toBytes(members.size()));
                members.forEach((name, value) -> {
                    appendJson(key, new JsonValue.JsonString(name));
                    appendJson(key, value);
                });
            }
        }
    }
}
