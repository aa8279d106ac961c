package io.livemirror.session;

import io.livemirror.core.batch.BatchStream;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.sql.relation.Relation.Column;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows in COPY's text, CSV or binary format, where each row is one CopyData message as clients expect, or as a
 * {@link BatchStream}.
 */
final class CopyEncoder {
    static final byte[] BINARY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final byte[] END_MARKER = {'\\', '.'};
    /** The escape letters of the control characters from backspace (8) to carriage return (13). */
    static final String CONTROL_ESCAPES = "btnvfr";

    private final CopyOptions options;
    private final RowFormat format;
    private final ResultReceiver receiver;
    private final boolean isBinary;
    private final OutputBuffer line = new OutputBuffer();

    CopyEncoder(CopyOptions options, List<Column> columns, ZoneId timeZone, ResultReceiver receiver) {
        this.options = options;
        this.isBinary = options.format() == CopyOptions.Format.BINARY;
        this.format = RowFormat.of(columns, isBinary, timeZone);
        this.receiver = receiver;
    }

    void writeHeader() {
        List<Column> columns = format.columns();
        boolean isBatchStream = options.format() == CopyOptions.Format.BATCHES;
        receiver.onCopyStart(isBinary || isBatchStream, columns.size());
        if (isBatchStream) {
            receiver.onCopyData(BatchStream.encodeHeader(columns.stream()
                    .map(column -> hasMoneyFormat(column) ? DataType.TEXT : column.type())
                    .toList()));
        } else if (isBinary) {
            // PostgreSQL sends the header with the first row, and psycopg's row parser relies on that.
            line.putBytes(BINARY_HEADER);
        } else if (options.hasHeader()) {
            for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
                appendField(columnIndex, columns.get(columnIndex).name().getBytes(StandardCharsets.UTF_8), false);
            }
            sendLine();
        }
    }

    /** A type's OID does not say which currency and fraction digits a stored amount has, so such a column is sent as text. */
    private static boolean hasMoneyFormat(Column column) {
        return column.type().details() instanceof MoneyFormat;
    }

    private Batch formatMoney(Batch batch) {
        ColumnVector[] vectors = batch.columns().clone();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            if (hasMoneyFormat(format.columns().get(columnIndex))) {
                @Nullable Object[] texts = new Object[batch.rowCount()];
                for (int rowIndex = 0; rowIndex < texts.length; rowIndex++) {
                    texts[rowIndex] = format.encodeValue(batch, columnIndex, rowIndex);
                }
                vectors[columnIndex] = Values.createBytesVector(texts, texts.length, vectors[columnIndex].nulls());
            }
        }
        return new Batch(vectors, batch.rowCount());
    }

    void writeRows(Batch batch) {
        int columnCount = format.columns().size();
        if (options.format() == CopyOptions.Format.BATCHES) {
            receiver.onCopyData(BatchStream.encodeBatch(formatMoney(batch.keepLeadingColumns(columnCount))));
            return;
        }
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (isBinary) {
                line.putShort(columnCount);
            }
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                byte[] value = format.encodeValue(batch, columnIndex, rowIndex);
                if (isBinary) {
                    line.putValue(value);
                } else {
                    appendField(columnIndex, value, options.isAlwaysQuoted()[columnIndex]);
                }
            }
            sendLine();
        }
    }

    void writeTrailer() {
        if (isBinary) {
            line.putShort(-1);
            sendLine();
        }
        receiver.onCopyEnd();
    }

    private void sendLine() {
        if (!isBinary) {
            line.putByte('\n');
        }
        receiver.onCopyData(line.copyBytes());
        line.truncate(0);
    }

    private void appendField(int columnIndex, byte @Nullable [] value, boolean isAlwaysQuoted) {
        Values.checkByteCount(line.getLength());
        if (columnIndex > 0) {
            line.putByte(options.delimiter());
        }
        if (value == null) {
            line.putBytes(options.nullText());
        } else if (options.format() == CopyOptions.Format.TEXT) {
            appendEscaped(value);
        } else if (isAlwaysQuoted || needsQuotes(value)) {
            appendQuoted(value);
        } else {
            line.putBytes(value);
        }
    }

    private void appendEscaped(byte[] value) {
        int start = 0;
        for (int index = 0; index < value.length; index++) {
            byte character = value[index];
            boolean isControl = character >= '\b' && character <= '\r';
            if (isControl || character == '\\' || character == options.delimiter()) {
                line.putBytes(value, start, index - start);
                line.putByte('\\');
                line.putByte(isControl ? CONTROL_ESCAPES.charAt(character - '\b') : character);
                start = index + 1;
            }
        }
        line.putBytes(value, start, value.length - start);
    }

    private boolean needsQuotes(byte[] value) {
        for (byte character : value) {
            if (character == options.delimiter()
                    || character == options.quote()
                    || character == '\n'
                    || character == '\r') {
                return true;
            }
        }
        return Arrays.equals(value, options.nullText())
                || (format.columns().size() == 1 && Arrays.equals(value, END_MARKER));
    }

    private void appendQuoted(byte[] value) {
        line.putByte(options.quote());
        for (byte character : value) {
            if (character == options.quote() || character == options.escape()) {
                line.putByte(options.escape());
            }
            line.putByte(character);
        }
        line.putByte(options.quote());
    }
}
