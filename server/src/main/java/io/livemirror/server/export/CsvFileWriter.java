package io.livemirror.server.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.session.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** Writes CSV with a header, in which NULL is an empty field and an empty string is {@code ""}, as COPY does. */
final class CsvFileWriter implements BatchFileWriter {
    private static final Pattern SIGNED_DIGITS = Pattern.compile("[-+][-0-9 .,/()]*");
    private static final String FORMULA_PREFIXES = "=+-@\t\r";

    private final OutputStream output;
    private final List<Column> columns;
    private final boolean escapesFormulas;
    private final LongAdder escapedCount = new LongAdder();

    CsvFileWriter(Path file, List<Column> columns, boolean escapesFormulas) throws IOException {
        output = Files.newOutputStream(file);
        this.columns = columns;
        this.escapesFormulas = escapesFormulas;
        OutputBuffer header = new OutputBuffer();
        for (int index = 0; index < columns.size(); index++) {
            appendValue(header, columns.get(index).name().getBytes(UTF_8), true);
            appendSeparator(header, index);
        }
        header.transferTo(output);
    }

    @Override
    public EncodedChunk encodeChunk(List<Batch> batches) {
        OutputBuffer text = new OutputBuffer();
        for (Batch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                appendRow(text, batch, rowIndex);
            }
        }
        return () -> text.transferTo(output);
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (escapedCount.sum() > 0) {
            System.err.printf(
                    "%,d text values got a leading apostrophe, so that a spreadsheet does not run them as formulas. --exact-text omits it.%n",
                    escapedCount.sum());
        }
    }

    private void appendRow(OutputBuffer text, Batch batch, int rowIndex) {
        for (int index = 0; index < columns.size(); index++) {
            ColumnVector vector = batch.columns()[index];
            if (!vector.isNull(rowIndex)) {
                DataType type = columns.get(index).type();
                appendValue(
                        text,
                        TextFormat.format(type, vector, rowIndex, ZoneOffset.UTC),
                        type.kind().isString() || type.details() instanceof NamedType);
            }
            appendSeparator(text, index);
        }
    }

    private void appendSeparator(OutputBuffer text, int columnIndex) {
        text.putByte(columnIndex == columns.size() - 1 ? '\n' : ',');
    }

    private void appendValue(OutputBuffer text, byte[] value, boolean isString) {
        boolean isQuoted = needsQuotes(value);
        if (isQuoted) {
            text.putByte('"');
        }
        if (escapesFormulas && isString && isFormula(value)) {
            escapedCount.increment();
            text.putByte('\'');
        }
        if (!isQuoted) {
            text.putBytes(value);
            return;
        }
        for (byte character : value) {
            if (character == '"') {
                text.putByte('"');
            }
            text.putByte(character);
        }
        text.putByte('"');
    }

    /** A signed number or a telephone number names no function or cell, so it stays as it is. */
    private static boolean isFormula(byte[] value) {
        return value.length > 0
                && FORMULA_PREFIXES.indexOf(value[0]) >= 0
                && !SIGNED_DIGITS.matcher(new String(value, UTF_8)).matches();
    }

    private static boolean needsQuotes(byte[] value) {
        for (byte character : value) {
            if (character == '"' || character == ',' || character == '\r' || character == '\n') {
                return true;
            }
        }
        return value.length == 0;
    }
}
