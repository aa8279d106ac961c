package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.io.ByteArrayOutputStream;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts between vectors and boxed values, for code that works on one value at a time. The classes are Boolean, Long
 * (integers, dates and times), Double, {@link Numeric}, String (character types and json), {@link Interval}, byte[]
 * (bytea and uuid), {@link JsonValue}, {@link ObjectIdentifier}, {@link Money}, {@link Inet}
 * and List (arrays). SQL NULL is null.
 */
public final class Values {
    /** The limit on one value, and on the values of one vector together. */
    public static final int MAX_BYTES = 1 << 28;

    private Values() {}

    public static ColumnVector createNulls(DataType type, int rowCount) {
        boolean[] nulls = new boolean[rowCount];
        Arrays.fill(nulls, true);
        if (type.getPhysicalType() == PhysicalType.LONG) {
            return new LongVector(new long[rowCount], nulls, type.scale());
        }
        int[] zeros = new int[rowCount];
        return new BytesVector(new byte[0], zeros, zeros, nulls);
    }

    /** Receives a byte string without a copy. */
    @FunctionalInterface
    public interface SliceFunction<T> {
        T apply(byte[] data, int start, int length);
    }

    /** Applies {@code function} to one row of a vector of byte strings. */
    public static <T> T readSlice(ColumnVector vector, int rowIndex, SliceFunction<T> function) {
        if (vector instanceof DictionaryVector dictionary) {
            return readSlice(dictionary.dictionary(), dictionary.codes()[rowIndex], function);
        }
        BytesVector bytes = (BytesVector) vector;
        return function.apply(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
    }

    public static byte[] copyBytes(ColumnVector vector, int rowIndex) {
        return readSlice(vector, rowIndex, (data, start, length) -> Arrays.copyOfRange(data, start, start + length));
    }

    public static @Nullable Object readNullable(DataType type, ColumnVector vector, int rowIndex) {
        return vector.isNull(rowIndex) ? null : read(type, vector, rowIndex);
    }

    /** Returns the value of a row that is not null. */
    public static Object read(DataType type, ColumnVector vector, int rowIndex) {
        return vector instanceof LongVector longs
                ? fromLong(type.kind(), longs.values()[rowIndex], longs.scale())
                : readSlice(vector, rowIndex, (data, start, length) -> fromBytes(type, data, start, length));
    }

    public static Object fromLong(TypeKind kind, long value, int scale) {
        return switch (kind) {
            case BOOLEAN -> value != 0;
            case REAL, DOUBLE -> Double.longBitsToDouble(value);
            case NUMERIC -> Numeric.ofUnscaled(value, scale);
            default -> value;
        };
    }

    public static Object fromBytes(DataType type, byte[] data, int start, int length) {
        // The value as UTF-16, and a result of its size that a function builds from it.
        ThreadBudget.reserveForVector(length, 4);
        return switch (type.kind()) {
            case NUMERIC -> Numeric.fromBytes(data, start, length);
            case INTERVAL -> Interval.fromBytes(data, start, length);
            case UUID, BYTEA -> Arrays.copyOfRange(data, start, start + length);
            case JSONB -> JsonParser.parse(new String(data, start, length, UTF_8));
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> ObjectIdentifier.fromBytes(data, start, length);
            case MONEY -> Money.fromBytes(data, start, length);
            case INET, CIDR -> InetText.parse(type.kind(), new String(data, start, length, UTF_8));
            case ARRAY ->
                length > 0 && ArrayText.isTextForm(data[start])
                        ? TextFormat.parseStoredArray(type, new String(data, start, length, UTF_8))
                        : decodeArray(type.getElementType(), ByteBuffer.wrap(data, start, length));
            default -> new String(data, start, length, UTF_8);
        };
    }

    public static long toLong(Object value) {
        return switch (value) {
            case Long integer -> integer;
            case Boolean flag -> flag ? 1 : 0;
            case Double real -> Double.doubleToLongBits(real);
            case Numeric numeric -> numeric.toUnscaled();
            default -> (Integer) value;
        };
    }

    /** Returns the byte form of {@code value}; 8 big-endian bytes for a kind that is always LONG. */
    public static byte[] toBytes(Object value) {
        return switch (value) {
            case String text -> text.getBytes(UTF_8);
            case byte[] bytes -> bytes;
            case Numeric numeric -> numeric.toBytes();
            case Interval interval -> interval.toBytes();
            case JsonValue json -> json.format().getBytes(UTF_8);
            case ObjectIdentifier identifier -> identifier.toBytes();
            case Money money -> money.toBytes();
            case Inet inet -> inet.toString().getBytes(UTF_8);
            case List<?> elements -> encodeArray(elements);
            default -> ByteBuffer.allocate(Long.BYTES).putLong(toLong(value)).array();
        };
    }

    /** Returns a vector of the first {@code count} values. Numerics become longs if they share a scale and fit. */
    public static ColumnVector createVector(DataType type, @Nullable Object[] values, int count) {
        boolean[] nulls = null;
        for (int index = 0; index < count; index++) {
            if (values[index] == null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[index] = true;
            }
        }
        int scale = type.getPhysicalType() == PhysicalType.LONG
                ? type.scale()
                : type.kind() == TypeKind.NUMERIC ? findCommonScale(values, count) : -1;
        if (scale < 0) {
            return createBytesVector(values, count, nulls);
        }
        long[] longs = new long[count];
        for (int index = 0; index < count; index++) {
            Object value = values[index];
            if (value != null) {
                longs[index] = toLong(
                        value instanceof Numeric numeric && numeric.getScale() != scale
                                ? numeric.round(scale, RoundingMode.HALF_UP)
                                : value);
            }
        }
        return new LongVector(longs, nulls, scale);
    }

    /** Returns a vector of the byte forms of the first {@code count} values. */
    public static BytesVector createBytesVector(@Nullable Object[] values, int count, boolean @Nullable [] nulls) {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        int[] starts = new int[count];
        int[] lengths = new int[count];
        for (int index = 0; index < count; index++) {
            Object value = values[index];
            if (value != null) {
                byte[] bytes = toBytes(value);
                checkByteCount((long) data.size() + bytes.length);
                starts[index] = data.size();
                lengths[index] = bytes.length;
                data.writeBytes(bytes);
            }
        }
        return new BytesVector(data.toByteArray(), starts, lengths, nulls);
    }

    /** Replaces an array or a jsonb value by its byte form, which is far smaller, for {@link #createVector}. */
    public static @Nullable Object compactValue(@Nullable Object value) {
        return value instanceof List || value instanceof JsonValue ? toBytes(value) : value;
    }

    /** Returns about the length of a result of {@link #compactValue}, or 0 for a type whose values are short. */
    public static long estimateLength(@Nullable Object value) {
        return switch (value) {
            case String text -> text.length();
            case byte[] bytes -> bytes.length;
            case Numeric numeric -> numeric.estimateByteLength();
            case null, default -> 0;
        };
    }

    /** Fails if computed values of {@code byteCount} exceed the limit of a batch or the free query memory. */
    public static void checkByteCount(long byteCount) {
        if (byteCount > MAX_BYTES) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "computed values of " + byteCount + " bytes exceed the limit of " + MAX_BYTES + " bytes per batch");
        }
        // The boxed values, a buffer that doubles, and the vector.
        ThreadBudget.reserveForVector(byteCount, 4);
    }

    /** Returns the scale with which longs hold all the numerics, or -1. */
    private static int findCommonScale(@Nullable Object[] values, int count) {
        int scale = -1;
        for (int index = 0; index < count; index++) {
            if (values[index] instanceof Numeric numeric && !numeric.isNaN()) {
                if (!numeric.fitsLong() || (scale >= 0 && scale != numeric.getScale())) {
                    return -1;
                }
                scale = numeric.getScale();
            }
        }
        return Math.max(scale, 0);
    }

    private static byte[] encodeArray(List<?> elements) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        if (elements instanceof ShapedArray) {
            List<ShapedArray.Dimension> dimensions = ShapedArray.getDimensions(elements);
            output.writeBytes(toBytes((long) ShapedArray.MARKER << Integer.SIZE | dimensions.size()));
            output.writeBytes(ShapedArray.encodeDimensions(dimensions));
        }
        for (Object element : elements) {
            writeElement(output, element == null ? null : toBytes(element));
        }
        return output.toByteArray();
    }

    /** Writes a 4-byte length, which is -1 for null, and the bytes. */
    static void writeElement(ByteArrayOutputStream output, byte @Nullable [] bytes) {
        output.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt(bytes == null ? -1 : bytes.length)
                .array());
        if (bytes != null) {
            checkByteCount((long) output.size() + bytes.length);
            output.writeBytes(bytes);
        }
    }

    private static List<@Nullable Object> decodeArray(DataType elementType, ByteBuffer input) {
        List<@Nullable Object> elements = new ArrayList<>();
        while (input.hasRemaining()) {
            ThreadBudget.reserveForObjects(elements.size());
            int length = input.getInt();
            if (length == ShapedArray.MARKER) {
                List<ShapedArray.Dimension> dimensions = ShapedArray.decodeDimensions(input, input.getInt());
                return ShapedArray.applyDimensions(decodeArray(elementType, input), dimensions);
            } else if (length < 0) {
                elements.add(null);
            } else if (elementType.kind().getPhysicalType() == PhysicalType.LONG) {
                elements.add(fromLong(elementType.kind(), input.getLong(), 0));
            } else {
                elements.add(fromBytes(elementType, input.array(), input.arrayOffset() + input.position(), length));
                input.position(input.position() + length);
            }
        }
        return elements;
    }

    /** Applies {@code mapper} to each element of {@code array} that is not null. */
    public static List<@Nullable Object> mapElements(Object array, Function<Object, @Nullable Object> mapper) {
        List<@Nullable Object> mapped = new ArrayList<>();
        long byteCount = 0;
        for (Object element : (List<?>) array) {
            mapped.add(element == null ? null : mapper.apply(element));
            byteCount += estimateLength(mapped.getLast());
            checkByteCount(byteCount);
        }
        return array instanceof ShapedArray shaped
                ? ShapedArray.applyDimensions(mapped, ShapedArray.getDimensions(shaped))
                : mapped;
    }
}
