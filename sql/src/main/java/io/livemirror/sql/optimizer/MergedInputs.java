package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.OrderKey;
import io.livemirror.sql.logical.WindowInvocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Builds a sort-merge join on a {@link RangeCondition} as a window over the union of both inputs. In its order, the matches
 * of an outer row are the inner rows before it, so no pair is ever formed. Each instance builds one plan.
 */
final class MergedInputs {
    private static final WindowFrame PRECEDING_ROWS = new WindowFrame(
            WindowFrame.Unit.ROWS,
            WindowFrame.DEFAULT.start(),
            WindowFrame.DEFAULT.end(),
            WindowFrame.Exclusion.NO_OTHERS);

    private final ColumnAllocator allocator;
    private final LogicalNode outer;
    private final LogicalNode inner;
    private final List<ColumnReference> columns = new ArrayList<>();
    private final List<Expression> outerValues = new ArrayList<>();
    private final List<Expression> innerValues = new ArrayList<>();
    private final List<Expression> innerConjuncts = new ArrayList<>();
    private final List<Expression> partitionKeys = new ArrayList<>();
    private final List<OrderKey> orderKeys = new ArrayList<>();
    private final ColumnReference isInner;

    /** The result has {@code outerColumns} under their own ids. */
    MergedInputs(
            LogicalNode outer,
            List<ColumnReference> outerColumns,
            LogicalNode inner,
            RangeCondition condition,
            ColumnAllocator allocator) {
        this.allocator = allocator;
        this.outer = outer;
        this.inner = inner;
        isInner = addColumn(allocator.allocateColumn(DataType.BOOLEAN), Literal.FALSE, Literal.TRUE);
        outerColumns.forEach(column -> addColumn(column, column, Literal.ofNull(column.type())));
        condition.equalities().forEach(equality -> partitionKeys.add(addOperands(equality)));
        orderKeys.add(new OrderKey(addOperands(condition.inequality()), condition.matchesLargerValues(), true));
        orderKeys.add(new OrderKey(isInner, condition.matchesEqualValues(), false));
    }

    /** Returns each outer row with the results of {@code calls} over its matches. */
    LogicalNode aggregateMatches(List<AggregateInvocation> calls) {
        return selectOuterRows(computeRunningAggregates(calls.stream()
                .map(call -> new AggregateInvocation(
                        call.column(),
                        call.name(),
                        call.arguments().stream().map(this::addInnerValue).toList(),
                        false,
                        call.filter() == null
                                ? isInner
                                : addColumn(allocator.allocateColumn(DataType.BOOLEAN), Literal.FALSE, call.filter()),
                        List.of()))
                .toList()));
    }

    /** Returns each outer row with the {@code innerColumns} of its nearest match, or of the first of those by {@code tieKeys}. */
    LogicalNode joinNearestMatch(
            List<ColumnReference> innerColumns, List<OrderKey> tieKeys, boolean keepsUnmatchedRows) {
        tieKeys.forEach(key ->
                orderKeys.add(new OrderKey(addInnerValue(key.value()), !key.isDescending(), !key.isNullsFirst())));
        List<WindowInvocation> firstValues = innerColumns.stream()
                .map(column -> new WindowInvocation(
                        AggregateInvocation.of(column, "first_value", List.of(addInnerValue(column))),
                        false,
                        PRECEDING_ROWS))
                .toList();
        ColumnReference matchCount = allocator.allocateColumn(DataType.BIGINT);
        LogicalNode counted = computeRunningAggregates(
                List.of(new AggregateInvocation(matchCount, "count", List.of(), false, isInner, List.of())));

        // The rows of one count are an inner row and the outer rows to which it is nearest.
        Window spread = new Window(
                Stream.concat(partitionKeys.stream(), Stream.of(matchCount)).toList(),
                List.of(new OrderKey(isInner, true, false)),
                firstValues);
        Expression hasMatch =
                new Comparison(ComparisonOperator.GREATER, matchCount, Literal.ofLong(DataType.BIGINT, 0));
        return selectOuterRows(
                LogicalNode.of(spread, counted.addFilter(keepsUnmatchedRows ? List.of() : List.of(hasMatch))));
    }

    private LogicalNode computeRunningAggregates(List<AggregateInvocation> calls) {
        SetOperation union = new SetOperation(SetOperator.UNION, true, columns, List.of(outerValues, innerValues));
        return LogicalNode.of(
                new Window(
                        partitionKeys,
                        orderKeys,
                        calls.stream()
                                .map(call -> new WindowInvocation(call, true, PRECEDING_ROWS))
                                .toList()),
                LogicalNode.of(union, outer, inner.addFilter(innerConjuncts)));
    }

    private LogicalNode selectOuterRows(LogicalNode rows) {
        return rows.addFilter(List.of(new Expression.Not(isInner)));
    }

    private ColumnReference addOperands(Comparison comparison) {
        if (comparison.operator().isStrict()) {
            innerConjuncts.add(new Expression.Not(new Expression.IsNull(comparison.right())));
        }
        DataType type = Objects.requireNonNull(RangeCondition.findCommonType(comparison));
        return addColumn(
                allocator.allocateColumn(type),
                Coercions.castExplicitly(comparison.left(), type),
                Coercions.castExplicitly(comparison.right(), type));
    }

    private Expression addInnerValue(Expression value) {
        return addColumn(allocator.allocateColumn(value.type()), Literal.ofNull(value.type()), value);
    }

    private ColumnReference addColumn(ColumnReference column, Expression outerValue, Expression innerValue) {
        columns.add(column);
        outerValues.add(outerValue);
        innerValues.add(innerValue);
        return column;
    }
}
