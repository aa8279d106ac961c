package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists enum values as {@code oid:label}, the format of {@link PublishedColumn#enumLabels}. */
public final class EnumLabels {
    private EnumLabels() {}

    public static Set<String> listLabels(Collection<PublishedTable> tables) {
        return tables.stream()
                .flatMap(table -> table.columns().stream())
                .flatMap(column -> column.enumLabels().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the entries of {@code previous} that {@code current} lacks, and that the source's catalog still has. */
    public static Set<String> readKeptLabels(
            SourceConnection connection, Collection<PublishedTable> previous, Collection<PublishedTable> current)
            throws SQLException {
        Set<String> currentLabels = listLabels(current);
        String[] missingLabels = listLabels(previous).stream()
                .filter(entry -> !currentLabels.contains(entry))
                .toArray(String[]::new);
        return missingLabels.length == 0
                ? Set.of()
                : Set.copyOf(connection.queryRows(
                        "SELECT entry FROM pg_enum, concat(oid, ':', enumlabel) entry WHERE entry = ANY (?::text[])",
                        row -> row.getString(1),
                        (Object) missingLabels));
    }
}
