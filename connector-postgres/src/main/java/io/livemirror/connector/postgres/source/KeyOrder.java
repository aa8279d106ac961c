package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.read.KeyRange;
import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The order of a table's keys on the source, which only the server can evaluate. A key is the texts of its columns. */
public final class KeyOrder {
    /** A domain is replaced by its base type, so that no CHECK runs. The operators are those of the default operator class, as in ORDER BY. */
    private static final String CAST_QUERY = """
            WITH RECURSIVE typed AS (
                SELECT atttypid AS type_oid, attcollation FROM pg_attribute WHERE attrelid = ?::int4::oid AND attnum = ?
                UNION ALL
                SELECT typbasetype, attcollation FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype = 'd')
            SELECT '::' || format_type(type_oid, -1) || CASE WHEN attcollation = 0 THEN '' ELSE ' COLLATE ' || attcollation::regcollation END,
                   coalesce((SELECT o.oprnamespace FROM pg_opclass c JOIN pg_am m ON m.oid = c.opcmethod AND m.amname = 'btree'
                             JOIN pg_amop a ON a.amopfamily = c.opcfamily AND a.amoplefttype = type_oid AND a.amoprighttype = type_oid
                             JOIN pg_operator o ON o.oid = a.amopopr AND o.oprname = '>'
                             WHERE c.opcdefault AND c.opcintype = type_oid), 'pg_catalog'::regnamespace)::regnamespace::text
            FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype <> 'd'""";

    /** Tests for a type in a key whose input runs a CHECK that can fail or that another role controls, that needs a schema's privilege, or that lacks the usual operators. */
    private static final String SUPPORT_QUERY = """
            WITH RECURSIVE contained AS (
                SELECT atttypid AS oid, false AS is_nested FROM pg_attribute WHERE attrelid = ?::int4::oid AND attnum = ?
                UNION
                SELECT part.oid, is_nested OR t.typtype <> 'd' FROM contained JOIN pg_type t ON t.oid = contained.oid CROSS JOIN LATERAL (
                    SELECT t.typelem UNION ALL SELECT t.typbasetype
                    UNION ALL SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = t.typrelid AND f.attnum > 0
                    UNION ALL SELECT r.rngsubtype FROM pg_range r WHERE t.oid IN (r.rngtypid, r.rngmultitypid)) part(oid))
            SELECT EXISTS (
                SELECT FROM contained JOIN pg_type t USING (oid) JOIN pg_roles r ON r.oid = t.typowner
                WHERE CASE WHEN is_nested THEN EXISTS (
                               SELECT FROM pg_constraint WHERE contypid = t.oid AND NOT (convalidated AND (r.rolsuper OR r.rolname = current_user)))
                           ELSE t.typtype <> 'd' AND (NOT has_schema_privilege(t.typnamespace, 'USAGE')
                               OR (t.oid >= 16384 AND t.typtype = 'b' AND t.typelem = 0
                                   AND NOT EXISTS (SELECT FROM pg_operator WHERE oprname = '>' AND oprleft = t.oid AND oprright = t.oid))) END)::text""";

    /** It follows the key in a bound of the order of the texts, because a GRANT can change which order a new load chooses. */
    private static final String TEXT_ORDER_MARKER = "text order";

    private final boolean isTextOrder;
    private final List<String> columnNames;
    private final List<UnaryOperator<String>> casts = new ArrayList<>();
    private final List<String> operatorSchemas = new ArrayList<>();

    private KeyOrder(SourceConnection connection, PublishedTable table, boolean isTextOrder) throws SQLException {
        this.isTextOrder = isTextOrder;
        columnNames = table.keyNames().stream().map(SourceConnection::quoteName).toList();
        for (PublishedColumn column : table.listKeyColumns()) {
            if (isTextOrder || NameVersions.hasNames(table, column.number())) {
                // Not every name or value can be parsed again, so the order is that of the texts. Each chunk then scans
                // the table.
                casts.add("concat(%s) COLLATE \"C\""::formatted);
                operatorSchemas.add("pg_catalog");
                continue;
            }
            connection.queryRows(
                    CAST_QUERY,
                    row -> {
                        String cast = row.getString(1);
                        return casts.add(value -> value + cast) && operatorSchemas.add(row.getString(2));
                    },
                    table.oid(),
                    column.number());
        }
        if (casts.size() != columnNames.size()) {
            throw new LivemirrorException(SqlState.SERIALIZATION_FAILURE, "a key column was dropped during its load");
        }
    }

    /** Returns the order of {@code bound}, or that of a new load if it is empty. */
    public static KeyOrder readOrder(SourceConnection connection, PublishedTable table, List<String> bound)
            throws SQLException {
        return new KeyOrder(
                connection,
                table,
                bound.isEmpty()
                        ? !canParseKeys(connection, table)
                        : bound.size() > table.keyNames().size());
    }

    private static boolean canParseKeys(SourceConnection connection, PublishedTable table) throws SQLException {
        for (PublishedColumn column : table.listKeyColumns()) {
            if (!NameVersions.hasNames(table, column.number())
                    && Boolean.parseBoolean(connection.queryText(SUPPORT_QUERY, table.oid(), column.number()))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether this is the order of {@code bound}. An empty bound has any order. */
    public boolean isOrderOf(List<String> bound) {
        return bound.isEmpty() || isTextOrder == (bound.size() > casts.size());
    }

    public List<String> createBound(List<String> key) {
        return isTextOrder
                ? Stream.concat(key.stream(), Stream.of(TEXT_ORDER_MARKER)).toList()
                : key;
    }

    /** Returns the conditions of the index ranges that have the keys above {@code lowerKey}, in their order. */
    public List<String> listHigherRanges(List<String> lowerKey) {
        if (lowerKey.isEmpty()) {
            return List.of("true");
        }
        // A row comparison takes all its operators from one schema.
        if (operatorSchemas.stream().distinct().count() == 1) {
            return List.of(formatComparison(">", lowerKey, 0, casts.size()));
        }
        return IntStream.range(0, casts.size())
                .mapToObj(index ->
                        formatEquality(lowerKey, index) + " AND " + formatComparison(">", lowerKey, index, index + 1))
                .toList()
                .reversed();
    }

    /** Returns the clauses that select the first {@code rowCount} rows, and those of other members with the last one's key. */
    public String formatLimit(int rowCount) {
        return " ORDER BY %s FETCH FIRST %d ROWS WITH TIES"
                .formatted(formatCasts(columnNames, 0, casts.size()), rowCount);
    }

    public String formatEquality(List<String> key) {
        return formatEquality(key, casts.size());
    }

    /** Returns, for each of {@code keys}, whether it is in {@code range}. */
    public Map<List<String>, Boolean> testKeys(SourceConnection connection, KeyRange range, Set<List<String>> keys)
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

    private String formatCondition(KeyRange range) {
        return "(%s) AND NOT (%s)"
                .formatted(
                        String.join(" OR ", listHigherRanges(range.lowerKey())),
                        range.upperKey().isEmpty() ? "false" : String.join(" OR ", listHigherRanges(range.upperKey())));
    }

    private String formatEquality(List<String> key, int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> " AND " + formatComparison("=", key, index, index + 1))
                .collect(Collectors.joining("", "true", ""));
    }

    private String formatComparison(String operator, List<String> key, int fromIndex, int toIndex) {
        return "(%s) OPERATOR(%s.%s) (%s)"
                .formatted(
                        formatCasts(columnNames, fromIndex, toIndex),
                        operatorSchemas.get(fromIndex),
                        operator,
                        formatCasts(
                                key.stream().map(SourceConnection::quoteLiteral).toList(), fromIndex, toIndex));
    }

    private String formatCasts(List<String> values, int fromIndex, int toIndex) {
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(index -> casts.get(index).apply(values.get(index)))
                .collect(Collectors.joining(", "));
    }
}
