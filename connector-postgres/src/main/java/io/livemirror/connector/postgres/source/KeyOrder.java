package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.TypeKind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The order of a table's keys on the source, which only the server can evaluate. A key is the texts of its columns. */
public final class KeyOrder {
    /** A domain is replaced by its base type, so that no CHECK runs. */
    private static final String CAST_QUERY = """
            WITH RECURSIVE typed AS (
                SELECT atttypid AS type_oid, attcollation FROM pg_attribute WHERE attrelid = ?::int4::oid AND attnum = ?
                UNION ALL
                SELECT typbasetype, attcollation FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype = 'd')
            SELECT '::' || format_type(type_oid, -1) || CASE WHEN attcollation = 0 THEN '' ELSE ' COLLATE ' || attcollation::regcollation END
            FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype <> 'd'""";

    /** The keys above {@code lowerKey}, up to and including {@code upperKey}. An empty list is no bound. */
    public record Range(List<String> lowerKey, List<String> upperKey) {}

    private final List<String> columnNames;
    private final List<String> casts = new ArrayList<>();

    public KeyOrder(SourceConnection connection, PublishedTable table) throws SQLException {
        columnNames = table.keyNames().stream().map(SourceConnection::quoteName).toList();
        for (PublishedColumn column : table.listKeyColumns()) {
            casts.addAll(connection.queryRows(CAST_QUERY, row -> row.getString(1), table.oid(), column.number()));
        }
        if (casts.size() != columnNames.size()) {
            throw new LivemirrorException(SqlState.SERIALIZATION_FAILURE, "a key column was dropped during its load");
        }
    }

    /** Returns whether the key is unique in the whole table, and the operators of pg_catalog compare it. */
    public static boolean isSupported(PublishedTable table) {
        return !table.hierarchy().hasMemberKeys()
                && table.listKeyColumns().stream()
                        .noneMatch(column -> Set.of(TypeKind.OPAQUE, TypeKind.CITEXT, TypeKind.ARRAY)
                                .contains(column.type().kind()));
    }

    /** Returns the clauses after {@code WHERE} that select the first {@code rowCount} rows above {@code lowerKey}. */
    public String formatNextRows(List<String> lowerKey, int rowCount) {
        return "%s ORDER BY %s LIMIT %d"
                .formatted(formatCondition(new Range(lowerKey, List.of())), formatCasts(columnNames), rowCount);
    }

    /** Returns, for each of {@code keys}, whether it is in {@code range}. */
    public Map<List<String>, Boolean> testKeys(SourceConnection connection, Range range, Set<List<String>> keys)
            throws SQLException {
        List<List<String>> ordered = List.copyOf(keys);
        Object[] arrays = IntStream.range(0, casts.size())
                .mapToObj(index -> ordered.stream().map(key -> key.get(index)).toArray(String[]::new))
                .toArray();
        String query = "SELECT \".index\", %s FROM unnest(%s) WITH ORDINALITY k (%s, \".index\")"
                .formatted(
                        formatCondition(range),
                        String.join(", ", Collections.nCopies(casts.size(), "?::text[]")),
                        String.join(", ", columnNames));
        return connection
                .queryRows(query, row -> Map.entry(ordered.get(row.getInt(1) - 1), row.getBoolean(2)), arrays)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private String formatCondition(Range range) {
        return formatComparison(">", range.lowerKey) + " AND " + formatComparison("<=", range.upperKey);
    }

    private String formatComparison(String operator, List<String> key) {
        return key.isEmpty()
                ? "true"
                : "(%s) %s (%s)"
                        .formatted(
                                formatCasts(columnNames),
                                operator,
                                formatCasts(key.stream()
                                        .map(SourceConnection::quoteLiteral)
                                        .toList()));
    }

    private String formatCasts(List<String> values) {
        return IntStream.range(0, casts.size())
                .mapToObj(index -> values.get(index) + casts.get(index))
                .collect(Collectors.joining(", "));
    }
}
