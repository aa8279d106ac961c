package io.livemirror.connector.postgres.source;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table of the publication, with everything whose change can alter its rows without a message in the stream.
 *
 * @param keyNames the columns of its replica identity
 * @param keyProblem why the table has no usable key and how to give it one, or null
 * @param membership identifies the catalog rows through which it is published
 * @param fileNodes by relation OID, of the table or of each leaf partition; a rewrite changes one
 */
public record PublishedTable(
        int oid,
        String schemaName,
        String name,
        boolean isPartitioned,
        List<PublishedColumn> columns,
        List<String> keyNames,
        @Nullable String keyProblem,
        @Nullable String rowFilter,
        String membership,
        Map<Long, Long> fileNodes) {
    /** Returns the quoted, qualified name. */
    public String formatName() {
        return SourceConnection.quoteName(schemaName) + "." + SourceConnection.quoteName(name);
    }

    /** Returns the table for FROM or LOCK: with its partitions, but without inheritance children, which are published apart. */
    public String formatRelation() {
        return (isPartitioned ? "" : "ONLY ") + formatName();
    }

    /** Returns a query of the published rows and columns that also satisfy {@code condition}. */
    public String formatQuery(String condition) {
        String columnNames = columns.stream()
                .map(column -> SourceConnection.quoteName(column.name()))
                .collect(Collectors.joining(", "));
        return "SELECT %s FROM %s WHERE %s%s"
                .formatted(
                        columnNames, formatRelation(), condition, rowFilter == null ? "" : " AND (" + rowFilter + ")");
    }

    /** Returns the definition of a new mirrored table. Only its key is NOT NULL, because shards can differ. */
    public TableSchema createSchema() {
        return new TableSchema(
                0,
                1,
                schemaName,
                name,
                columns.stream()
                        .map(column -> new ColumnSchema(
                                column.number(),
                                column.name(),
                                column.type(),
                                !keyNames.contains(column.name()),
                                column.missingValue()))
                        .toList(),
                keyNames.stream()
                        .flatMap(keyName ->
                                columns.stream().filter(column -> column.name().equals(keyName)))
                        .map(PublishedColumn::number)
                        .toList());
    }
}
