package io.livemirror.distribution.differential;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/** Reads the statements and queries of a sqllogictest file that apply to PostgreSQL. */
final class SqlLogicFile {
    /** A statement that must succeed, or a query. */
    record Entry(String sql, boolean isQuery, boolean isOrdered) {}

    private SqlLogicFile() {}

    static List<Entry> readEntries(Path file) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (String block : Files.readString(file).replace("\r", "").split("\n\n", -1)) {
            Deque<String> lines = block.lines()
                    .filter(line -> !line.startsWith("#") && !line.isBlank())
                    .takeWhile(line -> !line.startsWith("----"))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            boolean applies = true;
            while (!lines.isEmpty() && lines.getFirst().matches("(skipif|onlyif) .*")) {
                String condition = lines.removeFirst();
                applies &= condition.startsWith("onlyif") == condition.startsWith(" postgresql", "onlyif".length());
            }
            String header = applies && !lines.isEmpty() ? lines.removeFirst() : "";
            if (header.startsWith("halt")) {
                break;
            } else if (header.startsWith("query") || header.startsWith("statement ok")) {
                String sql = String.join("\n", lines);
                entries.add(new Entry(
                        sql, header.startsWith("query"), header.contains("nosort") && sql.contains("ORDER BY")));
            }
        }
        return entries;
    }
}
