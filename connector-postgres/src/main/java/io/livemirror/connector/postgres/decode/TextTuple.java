package io.livemirror.connector.postgres.decode;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row's values in PostgreSQL's text format, as slices of the message that carried them. Reusable. */
public final class TextTuple {
    /** The lengths of a NULL, and of a TOAST value that an update did not change and does not send. */
    static final int NULL = -1;

    static final int UNCHANGED = -2;

    private static final String COPY_ESCAPES = "btnvfr";

    final int[] starts;
    final int[] lengths;
    byte[] data = {};

    public TextTuple(int columnCount) {
        starts = new int[columnCount];
        lengths = new int[columnCount];
    }

    /** Reads the tuples of an Insert, Update or Delete message, and returns whether it has an old one. */
    public static boolean readChange(byte type, ByteBuffer body, TextTuple oldTuple, TextTuple newTuple) {
        if (body.get() == 'N') {
            newTuple.readTupleData(body);
            return false;
        }
        oldTuple.readTupleData(body);
        if (type != 'D') {
            body.get();
            newTuple.readTupleData(body);
            newTuple.fillUnchanged(oldTuple);
        }
        return true;
    }

    public boolean isUnchanged(int index) {
        return lengths[index] == UNCHANGED;
    }

    boolean hasUnchangedValue() {
        for (int length : lengths) {
            if (length == UNCHANGED) {
                return true;
            }
        }
        return false;
    }

    void clearUnchangedValues() {
        for (int index = 0; index < lengths.length; index++) {
            lengths[index] = Math.max(lengths[index], NULL);
        }
    }

    /** Returns null for a NULL or an unchanged value. */
    public @Nullable String findText(int index) {
        return lengths[index] < 0 ? null : new String(data, starts[index], lengths[index], StandardCharsets.UTF_8);
    }

    /** The decoder rejects a change whose key lacks a value. */
    public List<String> readKey(List<Integer> keyIndexes) {
        return keyIndexes.stream()
                .map(index -> Objects.requireNonNullElse(findText(index), ""))
                .toList();
    }

    /** Returns the remaining bytes of {@code message}, followed by this tuple as TupleData. */
    public ByteBuffer appendTo(ByteBuffer message, BitSet unchangedIndexes) {
        ByteBuffer result = ByteBuffer.allocate(
                message.remaining() + Short.BYTES + data.length + lengths.length * (1 + Integer.BYTES));
        result.put(message.duplicate()).putShort((short) lengths.length);
        for (int index = 0; index < lengths.length; index++) {
            if (lengths[index] >= 0) {
                result.put((byte) 't').putInt(lengths[index]).put(data, starts[index], lengths[index]);
            } else {
                result.put((byte) (unchangedIndexes.get(index) ? 'u' : 'n'));
            }
        }
        return result.flip();
    }

    /** Reads pgoutput's TupleData. */
    void readTupleData(ByteBuffer message) {
        data = message.array();
        requireColumnCount(message.getShort());
        for (int index = 0; index < lengths.length; index++) {
            byte kind = message.get();
            if (kind == 't') {
                lengths[index] = message.getInt();
                starts[index] = message.arrayOffset() + message.position();
                message.position(message.position() + lengths[index]);
            } else {
                lengths[index] = kind == 'n' ? NULL : UNCHANGED;
            }
        }
    }

    /** Takes the unchanged values that {@code oldTuple}, of the same message, has: its key, or all under REPLICA IDENTITY FULL. */
    private void fillUnchanged(TextTuple oldTuple) {
        for (int index = 0; index < lengths.length; index++) {
            if (lengths[index] == UNCHANGED && oldTuple.lengths[index] >= 0) {
                starts[index] = oldTuple.starts[index];
                lengths[index] = oldTuple.lengths[index];
            }
        }
    }

    /** Reads a line of COPY's text format, and removes its escapes in place. */
    public void readCopyLine(byte[] line) {
        data = line;
        int columnCount = 0;
        int readIndex = 0;
        while (readIndex < line.length && columnCount < lengths.length) {
            int start = readIndex;
            int writeIndex = start;
            boolean isNull = line[start] == '\\' && line[start + 1] == 'N';
            for (byte character = line[readIndex++];
                    character != '\t' && character != '\n';
                    character = line[readIndex++]) {
                if (character == '\\') {
                    character = line[readIndex++];
                    int controlIndex = COPY_ESCAPES.indexOf(character);
                    character = controlIndex < 0 ? character : (byte) ('\b' + controlIndex);
                }
                line[writeIndex++] = character;
            }
            starts[columnCount] = start;
            lengths[columnCount++] = isNull ? NULL : writeIndex - start;
        }
        requireColumnCount(readIndex < line.length ? columnCount + 1 : columnCount);
    }

    private void requireColumnCount(int columnCount) {
        if (columnCount != lengths.length) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "the source sent %d columns, and %d were expected".formatted(columnCount, lengths.length));
        }
    }
}
