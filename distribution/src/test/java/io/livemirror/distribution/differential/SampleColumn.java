package io.livemirror.distribution.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** A column of every sample table, from values.txt. Its {@code name} is also its type's name in templates.txt. */
record SampleColumn(String name, String sqlType, List<String> ordinaryValues, List<String> allValues) {
    static final List<SampleColumn> ALL =
            readLines("values.txt").stream().map(SampleColumn::parse).toList();

    static final List<String> OPAQUE_TYPES = List.of("int4range", "point", "timetz", "varbit", "tsvector", "address");

    static List<String> readLines(String resourceName) {
        try (InputStream input = SampleColumn.class.getResourceAsStream(resourceName)) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static SampleColumn parse(String line) {
        String[] parts = line.split(" \\|\\| ", -1);
        String[] header = parts[0].split(" ", 2);
        return new SampleColumn(
                header[0],
                header[1],
                List.of(parts[1].split(" \\| ", -1)),
                List.of((parts[1] + " | " + parts[2]).split(" \\| ", -1)));
    }

    static Optional<SampleColumn> findByName(String name) {
        return ALL.stream().filter(column -> column.name.equals(name)).findFirst();
    }

    static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    String formatColumnName() {
        return "c_" + name;
    }
}
