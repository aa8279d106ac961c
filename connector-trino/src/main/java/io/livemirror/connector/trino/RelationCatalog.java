package io.livemirror.connector.trino;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the definitions of tables and views from {@code pg_catalog}. */
final class RelationCatalog {
    private static final String USER_SCHEMAS = "nspname NOT IN ('pg_catalog', 'information_schema', 'system')";

    private final SqlClient client;

    RelationCatalog(SqlClient client) {
        this.client = client;
    }

    List<String> listSchemaNames() {
        try (SqlConnection connection = client.openConnection(List.of())) {
            return connection.queryRows(
                    "SELECT nspname FROM pg_catalog.pg_namespace WHERE " + USER_SCHEMAS,
                    row -> row.getString(1).toLowerCase(Locale.ENGLISH));
        }
    }

    List<RemoteRelation> listRelations() {
        try (SqlConnection connection = client.openConnection(List.of())) {
            return queryRelations(connection);
        }
    }

    /** Returns a scan of all rows of the relation, or null if there is none. */
    @Nullable
    TableScan findScan(SchemaTableName name) {
        try (SqlConnection connection = client.openConnection(List.of())) {
            List<RemoteRelation> matches = queryRelations(connection).stream()
                    .filter(relation -> relation.toTrinoName().equals(name))
                    .toList();
            if (matches.size() > 1) {
                throw createAmbiguous("relations "
                        + matches.stream().map(RemoteRelation::quoteName).toList());
            }
            return matches.isEmpty()
                    ? null
                    : new TableScan(
                            matches.getFirst(),
                            queryColumns(connection, matches.getFirst()),
                            TupleDomain.all(),
                            OptionalLong.empty());
        }
    }

    private static List<RemoteRelation> queryRelations(SqlConnection connection) {
        return connection.queryRows(
                "SELECT nspname, relname, c.oid, relkind = 'v', reltuples FROM pg_catalog.pg_class c"
                        + " JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v') AND "
                        + USER_SCHEMAS,
                row -> new RemoteRelation(
                        row.getString(1), row.getString(2), row.getLong(3), row.getBoolean(4), row.getDouble(5)));
    }

    private static List<RelationColumn> queryColumns(SqlConnection connection, RemoteRelation relation) {
        List<RelationColumn> columns = connection.queryRows(
                "SELECT attname, atttypid, atttypmod FROM pg_catalog.pg_attribute WHERE attnum > 0 AND attrelid = %s ORDER BY attnum"
                        .formatted(relation.oid()),
                row -> RelationColumn.create(row.getString(1), row.getInt(2), row.getInt(3)));
        Set<String> names = new HashSet<>();
        for (RelationColumn column : columns) {
            if (!names.add(column.name())) {
                throw createAmbiguous("the columns named %s of %s".formatted(column.name(), relation.quoteName()));
            }
        }
        Stream<RelationColumn> hiddenColumns = relation.isView()
                ? Stream.of(RelationColumn.SNAPSHOT_TIMESTAMP)
                : Stream.of(RelationColumn.SOURCE, RelationColumn.SNAPSHOT_TIMESTAMP);
        return Stream.concat(columns.stream(), hiddenColumns.filter(column -> !names.contains(column.name())))
                .toList();
    }

    private static TrinoException createAmbiguous(String subject) {
        return new TrinoException(
                StandardErrorCode.AMBIGUOUS_NAME, subject + " differ only in letter case, which Trino ignores");
    }
}
