package io.livemirror.definition.setting;

import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.parser.Identifiers;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A value of {@code search_path}.
 *
 * @param text what SHOW prints
 * @param names without quotes, and with {@code $user} not yet replaced
 */
public record SchemaList(String text, List<String> names) {
    private static final Pattern STORED_ITEM = Pattern.compile("\"(?:[^\"]++|\"\")*+\"(?=,|$)|[^, ][^,]*+");

    static SchemaList parseText(String text) {
        return new SchemaList(text, Identifiers.parseList(text));
    }

    /**
     * Converts a role's stored value to PostgreSQL's syntax. In the catalog an unquoted name keeps its letter case and its spaces, because
     * releases up to 0.5.0 stored the names of ALTER ROLE without quotes.
     */
    static String quoteStoredNames(String storedText) {
        return STORED_ITEM
                .matcher(storedText)
                .results()
                .map(item -> PostgresNames.quoteIdentifier(removeQuotes(item.group())))
                .collect(Collectors.joining(", "));
    }

    private static String removeQuotes(String item) {
        return item.length() >= 2 && item.startsWith("\"") && item.endsWith("\"")
                ? item.substring(1, item.length() - 1).replace("\"\"", "\"")
                : item;
    }
}
