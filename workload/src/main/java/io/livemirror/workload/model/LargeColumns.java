package io.livemirror.workload.model;

import io.livemirror.core.memory.ByteArrays;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The columns in which the large workload's tables differ from the default ones: uuid ids, and a random text. */
final class LargeColumns {
    /** Also the mask of the bits of a payload's value that hold its length. */
    static final int MAX_PAYLOAD_LENGTH = TextEncoder.MAX_LENGTH - 1;

    private static final Set<String> ID_COLUMN_NAMES = Set.of("parcel_id", "order_id");
    private static final byte[] BASE64_DIGITS =
            "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(StandardCharsets.US_ASCII);
    private static final int BITS_PER_DIGIT = 6;
    private static final int DIGITS_PER_HASH = Long.SIZE / BITS_PER_DIGIT;

    /** The two digits of each 12 bits. */
    private static final short[] DIGIT_PAIRS = new short[1 << (2 * BITS_PER_DIGIT)];

    static {
        for (int bits = 0; bits < DIGIT_PAIRS.length; bits++) {
            DIGIT_PAIRS[bits] = (short)
                    (BASE64_DIGITS[bits % BASE64_DIGITS.length] | BASE64_DIGITS[bits >>> BITS_PER_DIGIT] << Byte.SIZE);
        }
    }

    private LargeColumns() {}

    static List<Column> convertColumns(List<Column> defaultColumns) {
        return Stream.concat(
                        defaultColumns.stream()
                                .map(column -> ID_COLUMN_NAMES.contains(column.name())
                                        ? Column.ofUuid(column.index(), column.name())
                                        : column),
                        Stream.of(Column.ofText(defaultColumns.size(), "payload", LargeColumns::encodePayload)))
                .toList();
    }

    /** Returns the value of a random text of {@code length} characters. It is never negative, so it is not a null. */
    static long choosePayload(long randomBits, int length) {
        return ((randomBits >>> 1) & ~(long) MAX_PAYLOAD_LENGTH) | length;
    }

    private static int encodePayload(long value, byte[] target) {
        int length = (int) (value & MAX_PAYLOAD_LENGTH);
        for (int start = 0; start < length; start += DIGITS_PER_HASH) {
            long bits = Hashing.mixBits(value + start * Hashing.GOLDEN_GAMMA);
            // The last pair can have one excess digit, for which the target has room.
            for (int offset = 0; offset < DIGITS_PER_HASH && start + offset < length; offset += 2) {
                ByteArrays.putShort(
                        target,
                        start + offset,
                        DIGIT_PAIRS[(int) (bits >>> (offset * BITS_PER_DIGIT)) & (DIGIT_PAIRS.length - 1)]);
            }
        }
        return length;
    }
}
