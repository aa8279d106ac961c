package io.livemirror.workload.suite;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** One query of a suite, in PostgreSQL's dialect and in DuckDB's. */
public record SuiteQuery(String name, String sql, String duckDbSql) {
    /**
     * Reads a resource in which each query follows a line {@code -- NAME}. If DuckDB needs another text, that follows a
     * line {@code -- DuckDB}.
     */
    public static List<SuiteQuery> readQueries(String resourceName) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(SuiteQuery.class.getResourceAsStream(resourceName), resourceName)) {
            return Pattern.compile("(?m)^-- (?!DuckDB)")
                    .splitAsStream(new String(input.readAllBytes(), StandardCharsets.UTF_8))
                    .filter(section -> !section.isBlank())
                    .map(SuiteQuery::parseSection)
                    .toList();
        }
    }

    private static SuiteQuery parseSection(String section) {
        int nameLength = section.indexOf('\n');
        String[] texts = section.substring(nameLength).split("-- DuckDB", -1);
        return new SuiteQuery(
                section.substring(0, nameLength).strip(), texts[0].strip(), texts[texts.length - 1].strip());
    }
}
