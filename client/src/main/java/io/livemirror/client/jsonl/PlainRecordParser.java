package io.livemirror.client.jsonl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.protocol.change.ChangeRow;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses a line in place if it is plain: valid, without escapes, exponents or nested values, and with its table before
 * its key and row. Most lines are. It declines every other line, so {@link ChangeRecord} defines the format and its errors.
 */
final class PlainRecordParser {
    private static final int MAX_DIGIT_COUNT = 18;
    private static final long NOT_AN_INTEGER = Long.MIN_VALUE;
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    private final Function<String, RowParser> tables;
    private byte[] data = new byte[0];
    private int position;
    private int end;

    /** The bytes of the last string or number. */
    private int tokenStart;

    private int tokenEnd;
    private long tokenInteger;

    PlainRecordParser(Function<String, RowParser> tables) {
        this.tables = tables;
    }

    /** Returns the current line's record, or null if the line is not plain. */
    @Nullable
    ChangeRecord parseLine(LineReader line) {
        data = line.getBuffer();
        position = line.getStart();
        end = position + line.getLength();
        ChangeRecord parsed = new ChangeRecord();
        try {
            if (!skipSymbol('{')) {
                return null;
            }
            do {
                if (!readString() || !skipSymbol(':') || !readField(parsed)) {
                    return null;
                }
            } while (skipSymbol(','));
            return skipSymbol('}') && peekByte() == 0 && position == end ? parsed : null;
        } catch (LivemirrorException _) {
            return null;
        }
    }

    private boolean readField(ChangeRecord parsed) {
        boolean isPlain;
        if (isToken("op")) {
            isPlain = parsed.operation == null && readString();
            parsed.setOperation(getTokenText());
        } else if (isToken("table")) {
            isPlain = parsed.table == null && readString();
            parsed.table = isPlain ? tables.apply(getTokenText()) : null;
        } else if (isToken("row")) {
            isPlain = parsed.table != null && !parsed.hasRow && readRow(parsed.table, parsed.table.row);
            parsed.hasRow = true;
        } else if (isToken("key")) {
            isPlain = parsed.table != null && !parsed.hasKey && readRow(parsed.table, parsed.table.key);
            parsed.hasKey = true;
        } else if (isToken("sequence")) {
            isPlain = readInteger();
            parsed.sequence = tokenInteger;
        } else if (isToken("commit_timestamp")) {
            isPlain = readTimestamp();
            parsed.commitTimestamp = tokenInteger;
        } else if (isToken("timestamp")) {
            isPlain = readTimestamp();
            parsed.timestamp = tokenInteger;
        } else {
            isPlain = false;
        }
        return isPlain;
    }

    private boolean readTimestamp() {
        if (!readString()) {
            return readInteger();
        }
        String text = getTokenText();
        tokenInteger = ChangeRecord.parseTimestamp(text);
        return ChangeRecord.startsWithYear(text);
    }

    private boolean readRow(RowParser table, ChangeRow target) {
        target.clear();
        if (!skipSymbol('{')) {
            return false;
        }
        int columnIndex = -1;
        do {
            if (!readString() || !skipSymbol(':')) {
                return false;
            }
            columnIndex = table.findColumnIndex(data, tokenStart, tokenEnd, columnIndex);
            if (columnIndex < 0 || !target.isOmitted(columnIndex) || !readValue(table, target, columnIndex)) {
                return false;
            }
        } while (skipSymbol(','));
        return skipSymbol('}');
    }

    private boolean readValue(RowParser table, ChangeRow target, int columnIndex) {
        DataType type = table.getType(columnIndex);
        TypeKind kind = type.kind();
        if (readString()) {
            if ((kind == TypeKind.TEXT || kind == TypeKind.VARCHAR)
                    && ValueValidator.isValidBytes(type, data, tokenStart, tokenEnd - tokenStart)) {
                target.setBytes(columnIndex, data, tokenStart, tokenEnd - tokenStart);
                return true;
            }
        } else if (kind.isInteger()) {
            if (readInteger()) {
                target.setLong(columnIndex, tokenInteger);
                return ValueValidator.isValidLong(type, tokenInteger);
            }
            return readNull(target, columnIndex);
        } else if (!readNumber() && !readWord(TRUE) && !readWord(FALSE)) {
            return readNull(target, columnIndex);
        }
        table.setText(target, columnIndex, getTokenText());
        return true;
    }

    private boolean readNull(ChangeRow target, int columnIndex) {
        target.setNull(columnIndex);
        return readWord(NULL);
    }

    /** Like the other token readers, this consumes nothing but whitespace if it returns false. */
    private boolean readString() {
        if (peekByte() != '"') {
            return false;
        }
        int start = position + 1;
        int combinedBits = 0;
        for (int index = start; index < end; index++) {
            int character = data[index];
            if (character == '"') {
                if (combinedBits < 0 && !Utf8.isValidText(data, start, index - start)) {
                    return false;
                }
                selectToken(start, index, index + 1);
                return true;
            }
            if (character == '\\' || (character & 0xFF) < ' ') {
                return false;
            }
            combinedBits |= character;
        }
        return false;
    }

    private boolean readInteger() {
        if (!readNumber()) {
            return false;
        }
        position = tokenInteger == NOT_AN_INTEGER ? tokenStart : position;
        return tokenInteger != NOT_AN_INTEGER;
    }

    private boolean readNumber() {
        boolean isNegative = peekByte() == '-';
        int firstDigit = isNegative ? position + 1 : position;
        int index = firstDigit;
        long magnitude = 0;
        for (; isDigit(index); index++) {
            magnitude = magnitude * 10 + (data[index] - '0');
        }
        int digitCount = index - firstDigit;
        if (digitCount == 0 || digitCount > MAX_DIGIT_COUNT || (digitCount > 1 && data[firstDigit] == '0')) {
            return false;
        }
        tokenInteger = isNegative ? -magnitude : magnitude;
        if (isDigit(index + 1) && data[index] == '.') {
            tokenInteger = NOT_AN_INTEGER;
            do {
                index++;
            } while (isDigit(index));
        }
        selectToken(position, index, index);
        return true;
    }

    private boolean readWord(byte[] word) {
        int wordEnd = position + word.length;
        if (wordEnd > end || !Arrays.equals(data, position, wordEnd, word, 0, word.length)) {
            return false;
        }
        selectToken(position, wordEnd, wordEnd);
        return true;
    }

    private boolean isDigit(int index) {
        return index < end && data[index] >= '0' && data[index] <= '9';
    }

    private boolean skipSymbol(char symbol) {
        if (peekByte() != symbol) {
            return false;
        }
        position++;
        return true;
    }

    /** Skips whitespace, and returns the next byte, or 0 at the end of the line. */
    private byte peekByte() {
        for (; position < end; position++) {
            byte character = data[position];
            if (character != ' ' && character != '\r') {
                return character;
            }
        }
        return 0;
    }

    private void selectToken(int start, int exclusiveEnd, int nextPosition) {
        tokenStart = start;
        tokenEnd = exclusiveEnd;
        position = nextPosition;
    }

    private boolean isToken(String asciiText) {
        if (tokenEnd - tokenStart != asciiText.length()) {
            return false;
        }
        for (int index = 0; index < asciiText.length(); index++) {
            if (data[tokenStart + index] != asciiText.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    private String getTokenText() {
        return new String(data, tokenStart, tokenEnd - tokenStart, UTF_8);
    }
}
