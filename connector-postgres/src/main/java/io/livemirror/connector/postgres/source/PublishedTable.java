package io.livemirror.connector.postgres.source;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table of the publication, with everything whose change can alter its rows without a message in the stream.
 *
 * @param keyNames the columns of its replica identity
 * @param keyProblem why the table has no usable key and how to give it one, or null
 * @param rowFilterOid the {@code pg_publication_rel} row that has its row filter, or 0
 * @param membership identifies the catalog rows through which it is published
 * @param fileNodes by relation OID, of the table or of each leaf partition; a rewrite changes one
 * @param versions by name, the identity of each catalog row that DDL replaces for good, even if later DDL undoes its effect
 * @param hasUnexplainedFile whether its file may come from {@code SET LOGGED}, with no entry in {@code versions} to tell
 */
public record PublishedTable(
        int oid,
        String schemaName,
        String name,
        boolean isPartitioned,
        List<PublishedColumn> columns,
        List<String> keyNames,
        @Nullable String keyProblem,
        long rowFilterOid,
        String membership,
        Map<Long, Long> fileNodes,
        Map<String, String> versions,
        boolean hasUnexplainedFile) {
    public PublishedTable {
        // Version 1 of the stored state has no versions.
        versions = Objects.requireNonNullElse(versions, Map.of());
    }

    /** Returns the quoted, qualified name. */
    public String formatName() {
        return SourceConnection.quoteName(schemaName) + "." + SourceConnection.quoteName(name);
    }

    /** Returns the table for FROM or LOCK: with its partitions, but without inheritance children, which are published apart. */
    public String formatRelation() {
        return (isPartitioned ? "" : "ONLY ") + formatName();
    }

    /** Returns a query of the published rows and columns, to which {@code AND condition} can be appended. */
    public String formatQuery(SourceConnection connection) throws SQLException {
        String filter = connection.queryText(
                "SELECT coalesce(max(pg_get_expr(prqual, prrelid)), 'true') FROM pg_publication_rel WHERE oid = ?::int8::oid",
                rowFilterOid);
        String columnNames = columns.stream()
                .map(column -> SourceConnection.quoteName(column.name()))
                .collect(Collectors.joining(", "));
        return "SELECT %s FROM %s WHERE (%s)".formatted(columnNames, formatRelation(), filter);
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
