package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.RowMask;
import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableMember;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Identifies the mirrored rows of one partition or child by their keys. */
public final class MemberConditions {
    private static final Pattern RANGE_BOUND =
            Pattern.compile("FOR VALUES FROM \\(((?:'[^']*+'|[^')])*+)\\) TO \\((.*)\\)", Pattern.DOTALL);

    private static final Set<TypeKind> RANGE_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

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
            if (bound == null
                    || !table.keyNames().containsAll(member.boundColumnNames())
                    || table.listKeyColumns().stream()
                            .filter(key -> NameVersions.hasNames(table, key.number()))
                            .map(PublishedColumn::name)
                            .anyMatch(member.boundColumnNames()::contains)) {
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

    /** Returns the values of the partition {@code oid} if it is a range of one integer or time column of the root. */
    static RowMask.@Nullable Range findRange(TableMapping mapping, PublishedTable table, long oid) {
        TableMember member = table.hierarchy().members().get(oid);
        if (member == null
                || member.bound() == null
                || (int) member.parentOid() != table.oid()
                || table.hierarchy().hasMemberKeys()) {
            return null;
        }
        Matcher range = RANGE_BOUND.matcher(member.bound());
        for (PublishedColumn column : table.listKeyColumns()) {
            DataType type = column.type();
            if (member.boundColumnNames().equals(List.of(column.name()))
                    && RANGE_KINDS.contains(type.kind())
                    && range.matches()
                    && !range.group(2).equals("'-infinity'")) {
                return new RowMask.Range(
                        mapping.findFilledColumnId(column.number()),
                        range.group(1).equals("MINVALUE") ? Long.MIN_VALUE : parseBound(type, range.group(1)),
                        range.group(2).equals("MAXVALUE") ? Long.MAX_VALUE : parseBound(type, range.group(2)) - 1);
            }
        }
        return null;
    }

    private static long parseBound(DataType type, String literal) {
        return TextFormat.parseLong(type, literal.replace("'", ""), ZoneOffset.UTC);
    }

    private static String formatColumn(TableMapping mapping, PublishedColumn column) {
        return Purge.formatColumnName(mapping.findFilledColumnId(column.number()));
    }
}
