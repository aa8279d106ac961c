package io.livemirror.server.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats rows as aligned columns under a header. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public TextTable(List<String> columnNames) {
        widths = new int[columnNames.size()];
        addRow(columnNames);
    }

    public void addRow(List<?> values) {
        List<String> row = values.stream().map(String::valueOf).toList();
        Arrays.setAll(widths, index -> Math.max(widths[index], row.get(index).length()));
        rows.add(row);
    }

    public int getRowCount() {
        return rows.size() - 1;
    }

    public String format() {
        StringBuilder text = new StringBuilder(formatRow(rows.getFirst()));
        text.append(Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("-+-")))
                .append('\n');
        rows.subList(1, rows.size()).forEach(row -> text.append(formatRow(row)));
        return text.toString();
    }

    private String formatRow(List<String> row) {
        return IntStream.range(0, widths.length)
                        .mapToObj(index -> row.get(index)
                                + " ".repeat(widths[index] - row.get(index).length()))
                        .collect(Collectors.joining(" | "))
                        .stripTrailing()
                + "\n";
    }
}
