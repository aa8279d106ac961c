package io.livemirror.execution.function.regex;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;

/** The UTF-8 text that the automata of one regular expression read. Positions are indexes into {@link #data}. */
final class RegexInput {
    private static final int RESERVATION_UNIT_BYTES = 1024;

    byte[] data = {};
    int start;
    int end;
    private long automatonBytes;

    void setText(byte[] textData, int textStart, int textLength) {
        data = textData;
        start = textStart;
        end = textStart + textLength;
    }

    /** Returns the character that starts at {@code position}, or -1 at the end. */
    int readNext(int position) {
        return position == end ? -1 : Utf8.readCodePoint(data, position);
    }

    /** Returns the character that ends at {@code position}, or -1 at the start. */
    int readPrevious(int position) {
        return position == start ? -1 : readNext(Utf8.skipCodePointsBackward(data, start, position, 1));
    }

    long getReservedBytes() {
        return automatonBytes;
    }

    /** Counts a change in the size of one of the automata, and reserves their total. */
    void reserveBytes(long byteCount) {
        automatonBytes += byteCount;
        ThreadBudget.reserveForVector(RESERVATION_UNIT_BYTES, (int) (automatonBytes / RESERVATION_UNIT_BYTES));
    }
}
