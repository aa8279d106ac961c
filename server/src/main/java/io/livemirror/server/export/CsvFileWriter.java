package io.livemirror.server.export;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes CSV with a header, in which NULL is an empty field and an empty string is {@code ""}, as COPY does. */
final class CsvFileWriter implements RowFileWriter {
    private static final String FORMULA_PREFIXES = "=+-@\t\r";

    private final Writer output;
    private final List<Column> columns;
    private final boolean escapesFormulas;
    private long escapedCount;

    CsvFileWriter(Path file, List<Column> columns, boolean escapesFormulas) throws IOException {
        output = Files.newBufferedWriter(file);
        this.columns = columns;
        this.escapesFormulas = escapesFormulas;
        writeFields(columns.stream().map(Column::name).toArray(String[]::new), true);
    }

    @Override
    public void writeRow(@Nullable String[] values) throws IOException {
        writeFields(values, false);
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (escapedCount > 0) {
            System.err.printf(
                    "%,d text values got a leading apostrophe, so that a spreadsheet does not run them as formulas. --exact-text omits it.%n",
                    escapedCount);
        }
    }

    private void writeFields(@Nullable String[] values, boolean isHeader) throws IOException {
        for (int index = 0; index < values.length; index++) {
            String value = values[index];
            if (value != null) {
                output.write(
                        quote(isHeader || columns.get(index).type().kind().isString() ? escapeFormula(value) : value));
            }
            output.write(index == values.length - 1 ? '\n' : ',');
        }
    }

    private String escapeFormula(String text) {
        if (!escapesFormulas || text.isEmpty() || FORMULA_PREFIXES.indexOf(text.charAt(0)) < 0) {
            return text;
        }
        escapedCount++;
        return "'" + text;
    }

    private static String quote(String value) {
        boolean needsQuotes = value.isEmpty() || value.chars().anyMatch(character -> "\",\r\n".indexOf(character) >= 0);
        return needsQuotes ? '"' + value.replace("\"", "\"\"") + '"' : value;
    }
}
