package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.TypeKind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the tables and columns that can be mirrored, but on which a query's answer would surprise its author. */
public record SchemaAdvisor(SourceConnection connection, List<PublishedTable> tables) {
    /** Ends a warning about a reference table, in place of a source's name. */
    public static final String ANY_SOURCE = "SOURCE ...";

    private static String formatReferenceAdvice(PublishedTable table, String evidence) {
        return "table %s looks like a reference table, since %s. If every shard has a copy, joins with it fail; run ALTER TABLE %1$s SET REFERENCE %3$s"
                .formatted(table.formatName(), evidence, ANY_SOURCE);
    }

    /** Judges by one shard's definitions alone which tables every shard may have a copy of. */
    List<String> describeReferenceTables() throws SQLException {
        String shardKeyName = findShardKeyName();
        List<String> warnings = new ArrayList<>();
        for (PublishedTable table : tables) {
            if (shardKeyName != null) {
                if (table.columns().stream().noneMatch(column -> column.name().equals(shardKeyName))) {
                    warnings.add(formatReferenceAdvice(
                            table, "it lacks the column " + shardKeyName + " that most tables have"));
                }
            } else if (isLookupTable(table)) {
                warnings.add(formatReferenceAdvice(table, "it is small, and only the target of foreign keys"));
            }
        }
        return warnings;
    }

    /** Names the opaque columns, and those that this machine cannot sort. */
    List<String> describeColumns() {
        List<String> warnings = new ArrayList<>();
        Map<String, List<String>> columnsByProblem = new TreeMap<>();
        for (PublishedTable table : tables) {
            for (PublishedColumn column : table.columns()) {
                String name = table.formatName() + "." + SourceConnection.quoteName(column.name());
                String orderProblem =
                        column.type().details() instanceof Collation collation ? collation.findOrderProblem() : null;
                if (column.type().kind() == TypeKind.OPAQUE) {
                    warnings.add(
                            "column %s has the opaque type %s: queries can only select it, test it for NULL and cast it to text"
                                    .formatted(name, column.type().formatName()));
                } else if (orderProblem != null) {
                    columnsByProblem
                            .computeIfAbsent(orderProblem, _ -> new ArrayList<>())
                            .add(name);
                }
            }
        }
        columnsByProblem.forEach((problem, names) -> warnings.add(
                "ORDER BY, <, min and max fail on %s, because %s".formatted(String.join(", ", names), problem)));
        return warnings;
    }

    /** Returns the first column of a composite key, if at least half of the tables have a column of that name. */
    private @Nullable String findShardKeyName() {
        Map<String, Long> tableCounts = tables.stream()
                .flatMap(table -> table.columns().stream().map(PublishedColumn::name))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return tables.stream()
                .filter(table -> table.keyNames().size() > 1)
                .map(table -> table.keyNames().getFirst())
                .filter(name -> 2 * tableCounts.getOrDefault(name, 0L) >= tables.size())
                .findFirst()
                .orElse(null);
    }

    private boolean isLookupTable(PublishedTable table) throws SQLException {
        return !connection.queryRows("""
                SELECT FROM pg_class c WHERE oid = ?::int4::oid AND reltuples < 100000
                  AND EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid AND conrelid <> c.oid)
                  AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND confrelid NOT IN (0, c.oid))""", _ -> true, table.oid()).isEmpty();
    }
}
