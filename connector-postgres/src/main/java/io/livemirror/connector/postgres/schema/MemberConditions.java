package io.livemirror.connector.postgres.schema;

import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.TableMember;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Identifies the mirrored rows of one partition or child by their keys. */
public final class MemberConditions {
    private static final Pattern RANGE_BOUND =
            Pattern.compile("FOR VALUES FROM \\(((?:'[^']*+'|[^')])*+)\\) TO \\((.*)\\)", Pattern.DOTALL);

    private MemberConditions() {}

    /** Returns the condition that matches the rows of the relation {@code oid}, or null if there is none. */
    public static @Nullable String formatCondition(TableMapping mapping, PublishedTable table, long oid) {
        if (table.hierarchy().hasMemberKeys()) {
            return formatColumn(mapping, PublishedColumn.TABLE_OID) + " = " + table.getMemberKey(oid);
        }
        StringJoiner condition = new StringJoiner(" AND ");
        Map<Long, TableMember> members = table.hierarchy().members();
        for (TableMember member = members.get(oid); member != null; member = members.get(member.parentOid())) {
            String bound = member.bound();
            if (bound == null || !table.keyNames().containsAll(member.boundColumnNames())) {
                return null;
            }
            String columns = member.boundColumnNames().stream()
                    .flatMap(name -> table.columns().stream()
                            .filter(column -> column.name().equals(name)))
                    .map(column -> formatColumn(mapping, column))
                    .collect(Collectors.joining(", ", "(", ")"));
            Matcher range = RANGE_BOUND.matcher(bound);
            if (range.matches()) {
                condition.add(
                        range.group(1).startsWith("MINVALUE") ? "true" : columns + " >= (" + range.group(1) + ")");
                condition.add(range.group(2).startsWith("MAXVALUE") ? "true" : columns + " < (" + range.group(2) + ")");
            } else {
                condition.add(columns + bound.substring("FOR VALUES".length()));
            }
        }
        return condition.length() == 0 ? null : condition.toString();
    }

    private static String formatColumn(TableMapping mapping, PublishedColumn column) {
        return Purge.formatColumnName(mapping.findFilledColumnId(column.number()));
    }
}
