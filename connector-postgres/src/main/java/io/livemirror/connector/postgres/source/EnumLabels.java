package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Set;

/** Lists enum values as {@code oid:label}, the format of {@link PublishedColumn#enumLabels}. */
public final class EnumLabels {
    private EnumLabels() {}

    /** Returns the entries of {@code previous} that {@code current} lacks, and that the source's catalog still has. */
    public static Set<String> readKeptLabels(
            SourceConnection connection, Collection<PublishedTable> previous, Collection<PublishedTable> current)
            throws SQLException {
        Set<String> currentLabels = PublishedTable.listEnumLabels(current);
        String[] missingLabels = PublishedTable.listEnumLabels(previous).stream()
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
