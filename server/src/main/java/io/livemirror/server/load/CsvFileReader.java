package io.livemirror.server.load;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads UTF-8 CSV with a header, in which NULL is an empty field and an empty string is {@code ""}, as COPY writes it. */
final class CsvFileReader implements RowFileReader {
    private static final String DELIMITERS = ",;\t|";

    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private int columnCount = Integer.MAX_VALUE;

    /** If {@code chosenDelimiter} is null, the header shows it. A space after each one there marks such spaces as padding. */
    CsvFileReader(Path file, @Nullable Character chosenDelimiter) throws IOException {
        String header = readFirstLine(file).replaceAll("\"[^\"]*\"", "name");
        char delimiter = chosenDelimiter != null
                ? chosenDelimiter
                : (char) DELIMITERS
                        .chars()
                        .filter(candidate -> header.indexOf(candidate) >= 0)
                        .findFirst()
                        .orElse(',');
        List<String> names = List.of(header.split(Pattern.quote(String.valueOf(delimiter)), 0));
        boolean isPadded =
                names.size() > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" ") && !name.isBlank());
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(isPadded)
                .setNullString("")
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
        parser = format.parse(new InputStreamReader(
                BOMInputStream.builder().setPath(file).get(), StandardCharsets.UTF_8.newDecoder()));
        records = parser.iterator();
    }

    @Override
    public List<String> readColumnNames() throws IOException {
        @Nullable String[] header = readRow();
        if (header == null) {
            throw new IOException("the file is empty; expected a header of column names");
        }
        columnCount = countFields(header);
        return Arrays.stream(header, 0, columnCount)
                .map(name -> name == null ? "" : name.strip())
                .toList();
    }

    @Override
    public @Nullable String @Nullable [] readRow() throws IOException {
        try {
            while (records.hasNext()) {
                @Nullable String[] values = records.next().values();
                int fieldCount = countFields(values);
                if (fieldCount > 0) {
                    return values.length > columnCount && fieldCount <= columnCount
                            ? Arrays.copyOf(values, columnCount)
                            : values;
                }
            }
            return null;
        } catch (UncheckedIOException exception) {
            throw new IOException("it is not valid UTF-8 CSV: " + exception.getMessage(), exception);
        }
    }

    @Override
    public String describePosition() {
        return "line " + parser.getCurrentLineNumber();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** Decodes bytes as they are, since only ASCII matters here and the parser reports an invalid encoding. */
    private static String readFirstLine(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> !line.isBlank()).findFirst().orElse("");
        }
    }

    /** Ignores the blank fields that spreadsheets append for unused rows and columns. */
    private static int countFields(@Nullable String[] values) {
        int count = values.length;
        while (count > 0 && Objects.requireNonNullElse(values[count - 1], "").isBlank()) {
            count--;
        }
        return count;
    }
}
