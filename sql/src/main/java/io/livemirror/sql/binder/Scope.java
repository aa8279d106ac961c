package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.OrderKey;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The names that one level of a query can see.
 *
 * @param ranges the FROM items that can qualify a column name
 * @param columns the columns of unqualified names, in the order of {@code *}
 * @param reads the relations that give {@link DerivedText} its collation. They are fixed, so that equal expressions stay equal.
 */
record Scope(
        @Nullable Scope parent,
        List<Range> ranges,
        List<NamedColumn> columns,
        Map<String, CommonTable> commonTables,
        List<RelationRead> reads) {
    static final Scope EMPTY = new Scope(null, List.of(), List.of(), Map.of(), List.of());

    private static final CommonTable LATER_TABLE = new CommonTable(-1, List.of(), List.of(), List.of(), false);

    /**
     * A FROM item.
     *
     * @param schemaName is set only for a relation without an alias
     * @param isOptional whether an outer join pads the item with nulls
     * @param isScalar whether the item is a function of one column, whose whole row is that column
     */
    record Range(
            @Nullable String schemaName, String name, List<NamedColumn> columns, boolean isOptional, boolean isScalar) {
        Range markOptional() {
            return new Range(schemaName, name, columns, true, isScalar);
        }

        Range markScalar() {
            return new Range(schemaName, name, columns, isOptional, true);
        }
    }

    /**
     * A WITH query. Only the names and types of {@code columns} matter.
     *
     * @param values its outputs, and then its other sort keys
     */
    record CommonTable(
            int cteId,
            List<NamedColumn> columns,
            List<Expression> values,
            List<OrderKey> ordering,
            boolean hasSideEffect) {}

    Scope createChild(List<Range> childRanges, List<NamedColumn> childColumns, BindingContext context) {
        return new Scope(this, childRanges, childColumns, Map.of(), context.listEarlierReads());
    }

    Scope addCommonTable(String name, CommonTable table) {
        return new Scope(this, List.of(), List.of(), Map.of(name, table), reads);
    }

    /** In WITH RECURSIVE, the names of later queries already hide the tables that have them. */
    Scope addLaterTables(List<String> names) {
        return new Scope(
                this,
                List.of(),
                List.of(),
                names.stream().distinct().collect(Collectors.toMap(name -> name, _ -> LATER_TABLE)),
                reads);
    }

    @Nullable
    CommonTable findCommonTable(String name) {
        CommonTable table = commonTables.get(name);
        if (LATER_TABLE.equals(table)) {
            throw LivemirrorException.createUnsupported("a reference to the later WITH query \"" + name + "\"");
        }
        return table != null || parent == null ? table : parent.findCommonTable(name);
    }

    /** Resolves a column name. The name of a FROM item resolves to a record of its columns. */
    NamedColumn resolveColumn(List<String> parts) {
        String name = parts.getLast();
        if (parts.size() > 1) {
            NamedColumn column = findColumn(resolveRange(parts.subList(0, parts.size() - 1)).columns, name);
            if (column == null) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_COLUMN, "column " + String.join(".", parts) + " does not exist");
            }
            return column.readColumn();
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            NamedColumn column = findColumn(scope.columns, name);
            if (column != null) {
                return column.readColumn();
            }
        }
        if (findRange(parts) != null) {
            return resolveRecord(parts);
        }
        throw new LivemirrorException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
    }

    /** Resolves the name of a FROM item to its whole row. */
    NamedColumn resolveRecord(List<String> qualifier) {
        Range range = resolveRange(qualifier);
        if (range.isScalar) {
            return range.columns.getFirst().readColumn().withName(range.name);
        }
        // A table's _source is null only in a row that an outer join pads.
        List<NamedColumn> sourceColumns =
                range.columns.stream().filter(NamedColumn::isHidden).toList();
        if (range.isOptional && sourceColumns.size() != 1) {
            throw LivemirrorException.createUnsupported("the whole row of \"" + range.name
                    + "\", which is not a mirrored table, on the nullable side of an outer join");
        }
        return NamedColumn.ofRecord(
                range.name, range.isOptional ? sourceColumns.getFirst().value() : Literal.TRUE, expandStar(qualifier));
    }

    List<NamedColumn> expandStar(List<String> qualifier) {
        return (qualifier.isEmpty() ? columns : resolveRange(qualifier).columns)
                .stream()
                        .filter(column -> !column.isHidden())
                        .map(NamedColumn::readColumn)
                        .toList();
    }

    /** Returns the name by which this level refers to {@code value}, for error messages. */
    String formatColumnName(Expression value) {
        for (Range range : ranges) {
            for (NamedColumn column : range.columns) {
                if (column.value().equals(value)) {
                    return range.name + "." + column.name();
                }
            }
        }
        return columns.stream()
                .filter(column -> column.value().equals(value))
                .map(NamedColumn::name)
                .findFirst()
                .orElse(ColumnNames.ANONYMOUS);
    }

    static @Nullable NamedColumn findColumn(List<NamedColumn> candidates, String name) {
        NamedColumn match = null;
        for (NamedColumn column : candidates) {
            if (column.name().equals(name)) {
                if (match != null) {
                    throw new LivemirrorException(
                            SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
                }
                match = column;
            }
        }
        return match;
    }

    private Range resolveRange(List<String> qualifier) {
        Range range = findRange(qualifier);
        if (range == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"");
        }
        return range;
    }

    private @Nullable Range findRange(List<String> qualifier) {
        String schemaName = qualifier.size() > 1 ? qualifier.get(qualifier.size() - 2) : null;
        List<Range> matches = ranges.stream()
                .filter(range -> range.name.equals(qualifier.getLast())
                        && (schemaName == null || schemaName.equals(range.schemaName)))
                .toList();
        if (matches.size() > 1) {
            throw new LivemirrorException(
                    SqlState.AMBIGUOUS_ALIAS, "table reference \"" + qualifier.getLast() + "\" is ambiguous");
        }
        return !matches.isEmpty() ? matches.getFirst() : parent == null ? null : parent.findRange(qualifier);
    }
}
