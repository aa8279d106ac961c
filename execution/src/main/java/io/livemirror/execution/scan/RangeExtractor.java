package io.livemirror.execution.scan;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Literal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Translates comparisons of a column with constants into ranges of the column's stored longs. */
final class RangeExtractor {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    /** Above every stored numeric except NaN, and far from overflow. */
    private static final BigDecimal MAX_NUMERIC_BOUND = BigDecimal.valueOf(1L << 62);

    private final List<DataType> columnTypes;

    /** A constant in the units of a column: the nearest stored values at or below it, and at or above it. */
    private record Bound(int column, long floor, long ceiling) {}

    RangeExtractor(List<DataType> columnTypes) {
        this.columnTypes = columnTypes;
    }

    /** Returns the range that accepts exactly the rows for which {@code predicate} is true, or null. */
    @Nullable
    ColumnRange findEquivalentRange(Expression predicate) {
        return switch (predicate) {
            case ColumnReference column -> ColumnRange.ofBounds(column.index(), 1, 1);
            case Not(ColumnReference column) -> ColumnRange.ofBounds(column.index(), 0, 0);
            case Comparison(ComparisonOperator operator, Expression left, Literal right) ->
                convertComparison(operator, left, right);
            case Comparison(ComparisonOperator operator, Literal left, Expression right) ->
                convertComparison(operator.swapOperands(), right, left);
            default -> null;
        };
    }

    /** Returns a range around all the values that an IN list or a disjunction accepts, or null. */
    @Nullable
    ColumnRange findEnclosingRange(Expression predicate) {
        List<? extends Expression> alternatives = switch (predicate) {
            case Or or -> or.operands();
            case InList list ->
                list.values().stream()
                        .map(value -> new Comparison(ComparisonOperator.EQUAL, list.operand(), value))
                        .toList();
            default -> List.of();
        };
        ColumnRange enclosing = null;
        for (Expression alternative : alternatives) {
            ColumnRange range = findEquivalentRange(alternative);
            if (range == null || range.isNegated() || (enclosing != null && enclosing.column() != range.column())) {
                return null;
            }
            enclosing = enclosing == null
                    ? range
                    : ColumnRange.ofBounds(
                            range.column(),
                            Math.min(enclosing.lower(), range.lower()),
                            Math.max(enclosing.upper(), range.upper()));
        }
        return enclosing;
    }

    private @Nullable ColumnRange convertComparison(ComparisonOperator operator, Expression operand, Literal literal) {
        Bound bound = literal.isNull() ? null : convertLiteral(operand, literal);
        if (bound == null) {
            return null;
        }
        int column = bound.column;
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> ColumnRange.ofBounds(column, bound.ceiling, bound.floor);
            case NOT_EQUAL -> new ColumnRange(column, bound.ceiling, bound.floor, true);
            case LESS_OR_EQUAL -> ColumnRange.ofBounds(column, Long.MIN_VALUE, bound.floor);
            case GREATER_OR_EQUAL -> ColumnRange.ofBounds(column, bound.ceiling, Long.MAX_VALUE);
            case LESS ->
                bound.ceiling == Long.MIN_VALUE
                        ? null
                        : ColumnRange.ofBounds(column, Long.MIN_VALUE, bound.ceiling - 1);
            case GREATER ->
                bound.floor == Long.MAX_VALUE ? null : ColumnRange.ofBounds(column, bound.floor + 1, Long.MAX_VALUE);
            case DISTINCT -> null;
        };
    }

    private @Nullable Bound convertLiteral(Expression operand, Literal literal) {
        Expression uncast = operand instanceof Cast cast && preservesValue(cast) ? cast.operand() : operand;
        if (!(uncast instanceof ColumnReference reference)) {
            return null;
        }
        int column = reference.index();
        DataType type = columnTypes.get(column);
        TypeKind literalKind = literal.type().kind();
        long value = literal.longValue();
        if (type.getPhysicalType() != PhysicalType.LONG || type.kind().isFloatingPoint()) {
            return null;
        }
        if (literalKind == TypeKind.NUMERIC) {
            return convertNumeric(column, type.scale(), literal);
        }
        if (type.kind() == TypeKind.DATE && literalKind == TypeKind.TIMESTAMP) {
            return value == Long.MIN_VALUE || value == Long.MAX_VALUE
                    ? null
                    : new Bound(column, Math.floorDiv(value, MICROS_PER_DAY), Math.ceilDiv(value, MICROS_PER_DAY));
        }
        boolean hasSameUnit = type.kind() == literalKind || (type.kind().isInteger() && literalKind.isInteger());
        return hasSameUnit ? new Bound(column, value, value) : null;
    }

    private static boolean preservesValue(Cast cast) {
        TypeKind from = cast.operand().type().kind();
        TypeKind to = cast.type().kind();
        return cast.type().precision() == DataType.UNSPECIFIED
                && switch (to) {
                    case INTEGER, BIGINT -> from.isInteger() && from.getLength() <= to.getLength();
                    case NUMERIC -> from.isInteger() || from == TypeKind.NUMERIC;
                    case TIMESTAMP -> from == TypeKind.DATE || from == TypeKind.TIMESTAMP;
                    default -> from == to;
                };
    }

    private static @Nullable Bound convertNumeric(int column, int columnScale, Literal literal) {
        Numeric numeric = literal.type().getPhysicalType() == PhysicalType.LONG
                ? Numeric.ofUnscaled(literal.longValue(), literal.type().scale())
                : Numeric.fromBytes(literal.bytesValue(), 0, literal.bytesValue().length);
        if (!numeric.isFinite()) {
            return null;
        }
        BigDecimal unscaled = numeric.toBigDecimal().movePointRight(columnScale);
        if (unscaled.abs().compareTo(MAX_NUMERIC_BOUND) > 0) {
            return null;
        }
        return new Bound(
                column,
                unscaled.setScale(0, RoundingMode.FLOOR).longValueExact(),
                unscaled.setScale(0, RoundingMode.CEILING).longValueExact());
    }
}
