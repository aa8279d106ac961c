package io.livemirror.execution.scan;

import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyList;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.ColumnCondition.OneOf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognizes the filters that name all the values of a column that they accept, so that an index can find their rows. */
public final class KeyLookups {
    private KeyLookups() {}

    /** Returns whether the scan's filter gives values, possibly parameters, for the whole primary key or for one of {@code indexedColumnIds}. */
    public static boolean isLookup(TableScan scan, Collection<Integer> indexedColumnIds) {
        Expression filter = scan.filter();
        List<Integer> columnIds = new ArrayList<>();
        for (Expression conjunct : filter == null ? List.<Expression>of() : Expressions.splitConjuncts(filter)) {
            int column = findComparedColumn(conjunct);
            if (column >= 0) {
                columnIds.add(scan.columnIds().get(column));
            }
        }
        List<Integer> keyColumnIds = scan.table().keyColumnIds();
        return (!keyColumnIds.isEmpty() && columnIds.containsAll(keyColumnIds))
                || !Collections.disjoint(columnIds, indexedColumnIds);
    }

    /** Returns the column that {@code predicate} requires to equal one of some values, or -1. */
    private static int findComparedColumn(Expression predicate) {
        return switch (predicate) {
            case Comparison(ComparisonOperator operator, Expression left, Expression right)
            when operator == ComparisonOperator.EQUAL ->
                Math.max(findComparedColumn(left, List.of(right)), findComparedColumn(right, List.of(left)));
            case InList list -> findComparedColumn(list.operand(), list.values());
            case Expression.ArrayComparison any
            when isMembership(any) -> findComparedColumn(any.operand(), List.of(any.array()));
            case Expression.Or or -> {
                int column = findComparedColumn(or.operands().getFirst());
                yield column >= 0
                                && or.operands().stream()
                                        .skip(1)
                                        .allMatch(operand -> findComparedColumn(operand) == column)
                        ? column
                        : -1;
            }
            default -> -1;
        };
    }

    private static int findComparedColumn(Expression operand, List<Expression> values) {
        if (!((operand instanceof Expression.Cast cast ? cast.operand() : operand) instanceof ColumnReference column)
                || values.size() > ColumnCondition.MAX_VALUE_COUNT) {
            return -1;
        }
        for (Expression value : values) {
            if (!(value instanceof Literal) && Expressions.containsNode(value, ColumnReference.class::isInstance)) {
                return -1;
            }
        }
        return column.index();
    }

    private static boolean isMembership(Expression.ArrayComparison comparison) {
        return !comparison.all()
                && comparison.predicate()
                        instanceof Comparison(ComparisonOperator operator, ColumnReference _, ColumnReference _)
                && operator == ComparisonOperator.EQUAL;
    }

    /** Returns, by column id, what the rows of a scan must satisfy. */
    static Map<Integer, ColumnCondition> findConditions(
            TableScan scan, ScanFilter filter, List<ColumnFilter> runtimeFilters) {
        Map<Integer, ColumnCondition> conditions = new HashMap<>();
        if (scan.filter() == null && runtimeFilters.isEmpty()) {
            return conditions;
        }
        List<DataType> types = PlanNodes.getColumnTypes(scan);
        for (ColumnRange range : filter.ranges()) {
            if (!range.isNegated()) {
                conditions.put(
                        scan.columnIds().get(range.column()),
                        range.lower() == range.upper()
                                ? new OneOf(
                                        new LongVector(
                                                new long[] {range.lower()},
                                                null,
                                                types.get(range.column()).scale()),
                                        1)
                                : new ColumnCondition.Between(range.lower(), range.upper()));
            }
        }
        for (Expression predicate : filter.predicates()) {
            int column = findComparedColumn(predicate);
            VectorBuffer values = column < 0 ? null : new VectorBuffer(types.get(column));
            if (values != null && collectValues(predicate, column, types, values)) {
                addValues(conditions, scan.columnIds().get(column), values);
            }
        }
        for (ColumnFilter runtimeFilter : runtimeFilters) {
            if (runtimeFilter.values() instanceof KeyList keys) {
                VectorBuffer values = new VectorBuffer(types.get(runtimeFilter.column()));
                for (Literal key : keys.toLiterals()) {
                    if (keys.keys() instanceof LongVector) {
                        values.appendLong(key.longValue());
                    } else {
                        values.appendBytes(key.bytesValue(), 0, key.bytesValue().length);
                    }
                }
                addValues(conditions, scan.columnIds().get(runtimeFilter.column()), values);
            }
        }
        return conditions;
    }

    private static void addValues(Map<Integer, ColumnCondition> conditions, int columnId, VectorBuffer values) {
        if (!(conditions.get(columnId) instanceof OneOf known && known.count() <= values.getRowCount())) {
            conditions.put(columnId, new OneOf(values.toVector(), values.getRowCount()));
        }
    }

    /** Returns the key columns of every key that satisfies {@code conditions}, or null if they are not known. */
    static @Nullable Batch findKeys(TableSchema table, Map<Integer, ColumnCondition> conditions) {
        List<OneOf> parts = new ArrayList<>();
        for (int columnId : table.keyColumnIds()) {
            // The primary index can compare these types by their stored bytes.
            if (!(conditions.get(columnId) instanceof OneOf values)
                    || hasSeveralSpellings(
                            table.columns().get(table.findColumnIndex(columnId)).type())) {
                return null;
            }
            parts.add(values);
        }
        return parts.isEmpty() ? null : OneOf.combineValues(parts);
    }

    private static boolean hasSeveralSpellings(DataType type) {
        return type.kind() == TypeKind.CITEXT || type.kind() == TypeKind.CHAR;
    }

    /** Adds the values of {@code column} that {@code predicate} accepts, and returns whether they are known. */
    private static boolean collectValues(Expression predicate, int column, List<DataType> types, VectorBuffer values) {
        return switch (predicate) {
            case Expression.Or or ->
                or.operands().stream().allMatch(operand -> collectValues(operand, column, types, values));
            case InList list ->
                list.values().stream().allMatch(value -> collectValue(list.operand(), value, column, types, values));
            case Expression.ArrayComparison any ->
                any.array() instanceof Literal array
                        && Literals.toObject(array) instanceof List<?> elements
                        && elements.size() <= ColumnCondition.MAX_VALUE_COUNT
                        && elements.stream()
                                .allMatch(element -> collectValue(
                                        any.operand(),
                                        Literals.fromObject(array.type().getElementType(), element),
                                        column,
                                        types,
                                        values));
            case Comparison(ComparisonOperator _, Literal left, Expression right) ->
                collectValue(right, left, column, types, values);
            case Comparison comparison -> collectValue(comparison.left(), comparison.right(), column, types, values);
            default -> false;
        };
    }

    private static boolean collectValue(
            Expression operand, Expression value, int column, List<DataType> types, VectorBuffer values) {
        if (!(value instanceof Literal literal)) {
            return false;
        }
        if (literal.isNull()) {
            return true;
        }
        Comparison equality = new Comparison(ComparisonOperator.EQUAL, operand, literal);
        ColumnRange range = new RangeExtractor(types).findEquivalentRange(equality);
        if (range != null) {
            values.appendLong(range.lower());
            return true;
        }
        DataType type = types.get(column);
        byte[] bytes = findEqualBytes(equality, column, type);
        if (operand instanceof ColumnReference && literal.type().kind() == type.kind()) {
            if (hasSeveralSpellings(type)) {
                bytes = literal.bytesValue();
            } else if (type.kind() == TypeKind.NUMERIC && type.getPhysicalType() == PhysicalType.BYTES) {
                bytes = Literals.fromObject(type, Literals.toObject(literal)).bytesValue();
            }
        }
        if (bytes != null) {
            values.appendBytes(bytes, 0, bytes.length);
        }
        return bytes != null;
    }
    /** Returns the constant that {@code predicate} requires {@code column} to equal byte for byte, or null. */
    static byte @Nullable [] findEqualBytes(Expression predicate, int column, DataType type) {
        boolean isComparedByBytes = switch (ValueOrder.getEqualityType(type).kind()) {
            case TEXT, VARCHAR, UUID, BYTEA -> true;
            default -> false;
        };
        if (!isComparedByBytes
                || !(predicate instanceof Comparison comparison)
                || comparison.operator() != ComparisonOperator.EQUAL) {
            return null;
        }
        boolean isLiteralFirst = comparison.left() instanceof Literal;
        return (isLiteralFirst ? comparison.right() : comparison.left()) instanceof ColumnReference reference
                        && reference.index() == column
                        && (isLiteralFirst ? comparison.left() : comparison.right()) instanceof Literal literal
                        && !literal.isNull()
                ? literal.bytesValue()
                : null;
    }
}
