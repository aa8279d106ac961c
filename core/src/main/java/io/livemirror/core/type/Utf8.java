package io.livemirror.core.type;

import static io.livemirror.core.memory.ByteArrays.HIGH_BITS;
import static io.livemirror.core.memory.ByteArrays.LOW_BITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import java.util.function.IntUnaryOperator;

/** Checks and measures UTF-8 without decoding it. */
public final class Utf8 {

    private Utf8() {}

    public static String mapCodePoints(String text, IntUnaryOperator mapper) {
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
            result.appendCodePoint(mapper.applyAsInt(text.codePointAt(index)));
        }
        return result.toString();
    }

    public static boolean isContinuation(byte value) {
        return value < (byte) 0xC0;
    }

    public static int countCodePoints(byte[] data, int start, int length) {
        int count = length;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = ByteArrays.getPartialLong(data, start + offset, length - offset);
            count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
        }
        return count;
    }

    /** Returns the character that starts at {@code start} of valid text. */
    public static int readCodePoint(byte[] data, int start) {
        if (data[start] >= 0) {
            return data[start];
        }
        int length = Integer.numberOfLeadingZeros(~(data[start] << 24));
        int codePoint = data[start] & (0x7F >> length);
        for (int index = start + 1; index < start + length; index++) {
            codePoint = codePoint << 6 | (data[index] & 0x3F);
        }
        return codePoint;
    }

    /** Returns the index {@code count} code points before {@code end}, at least {@code start}. */
    public static int skipCodePointsBackward(byte[] data, int start, int end, long count) {
        int index = end;
        for (long remaining = count; remaining > 0 && index > start; ) {
            remaining -= isContinuation(data[--index]) ? 0 : 1;
        }
        return index;
    }

    /** Returns the index {@code count} code points after {@code start}, at most {@code end}. */
    public static int skipCodePoints(byte[] data, int start, int end, long count) {
        int index = start;
        for (long skipped = 0; skipped < count && index < end; skipped++) {
            do {
                index++;
            } while (index < end && isContinuation(data[index]));
        }
        return index;
    }

    /** Returns whether the bytes are well-formed UTF-8 without NUL, as PostgreSQL requires of text. */
    public static boolean isValidText(byte[] data, int start, int length) {
        int end = start + length;
        int index = start;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            long word = ByteArrays.getLong(data, index);
            if (((word | (word - LOW_BITS)) & HIGH_BITS) != 0) {
                break;
            }
        }
        while (index < end) {
            int sequenceLength = data[index] > 0 ? 1 : measureSequence(data, index, end);
            if (sequenceLength == 0) {
                return false;
            }
            index += sequenceLength;
        }
        return true;
    }

    /** Returns the length of the multi-byte sequence at {@code start}, or 0 if it is malformed. */
    private static int measureSequence(byte[] data, int start, int end) {
        int length = Integer.numberOfLeadingZeros(~(data[start] << 24));
        if (length < 2 || length > 4 || start + length > end) {
            return 0;
        }
        for (int index = start + 1; index < start + length; index++) {
            if (!isContinuation(data[index])) {
                return 0;
            }
        }
        int codePoint = readCodePoint(data, start);
        int minimum = length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000;
        boolean isSurrogate = codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
        return codePoint >= minimum && codePoint <= Character.MAX_CODE_POINT && !isSurrogate ? length : 0;
    }

    /** Decodes bytes from a client, and fails if they are not valid text. */
    public static String decodeText(byte[] data, int start, int length) {
        if (!isValidText(data, start, length)) {
            throw createInvalidEncoding();
        }
        return new String(data, start, length, UTF_8);
    }

    /** Fails if {@code text} holds NUL or an unpaired surrogate. */
    static String checkText(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isHighSurrogate(character)
                    && index + 1 < text.length()
                    && Character.isLowSurrogate(text.charAt(index + 1))) {
                index++;
            } else if (character == 0 || Character.isSurrogate(character)) {
                throw createInvalidEncoding();
            }
        }
        return text;
    }

    private static LivemirrorException createInvalidEncoding() {
        return new LivemirrorException(
                SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
}
