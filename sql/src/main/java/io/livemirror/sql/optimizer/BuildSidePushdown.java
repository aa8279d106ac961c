package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Computes grouping keys, aggregates' operands and compared values that read only the hash table of a join once per row of that table, instead of once per match. */
record BuildSidePushdown(ColumnAllocator allocator, CardinalityEstimator estimator) {
    private static final double MIN_MATCHES_PER_ROW = 2;
    /** These cannot fail on a row without a match, and their result is not much longer than their argument. */
    private static final Set<String> TEXT_FUNCTIONS =
            Set.of("lower", "upper", "left", "right", "btrim", "ltrim", "rtrim", "length");

    private static final Set<Object> DATE_FIELDS = Set.of("year", "quarter", "month", "week", "day", "dow");

    LogicalNode pushExpressions(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> switch (node.getOperator()) {
            case Aggregate aggregate
            when node.getInput().getOperator() instanceof Join -> pushValues(aggregate, node.getInput());
            case Join join
            when node.getSecondInput().listOperators().stream().anyMatch(Aggregate.class::isInstance) ->
                pushOperands(join, node);
            default -> node;
        });
    }

    private LogicalNode pushValues(Aggregate aggregate, LogicalNode input) {
        if (!(input.getOperator() instanceof Join join)
                || input.isDependentJoin()
                || (join.type() != JoinType.INNER && join.type() != JoinType.LEFT)) {
            return LogicalNode.of(aggregate, input);
        }
        Map<Expression, Assignment> pushed = new LinkedHashMap<>();
        LogicalNode lower = pushValues(
                (Aggregate)
                        OperatorRewriter.mapExpressions(aggregate, value -> replaceBuildValues(value, input, pushed)),
                input.getInput());
        return lower.withInputs(
                input.withInputs(lower.getInput(), input.getSecondInput().addColumns(List.copyOf(pushed.values()))));
    }

    private Expression replaceBuildValues(Expression value, LogicalNode join, Map<Expression, Assignment> pushed) {
        if (value instanceof ColumnReference
                || !join.getSecondInput().getOutputColumns().isReadBy(value)) {
            return value;
        }
        return cannotFail(value) && isRepeated(value, join)
                ? pushed.computeIfAbsent(value, allocator::createAssignment).column()
                : Expressions.mapChildren(value, child -> replaceBuildValues(child, join, pushed));
    }

    private LogicalNode pushOperands(Join join, LogicalNode node) {
        List<Assignment> pushed = new ArrayList<>();
        UnaryOperator<Expression> operandMapper = operand -> {
            if (!isScaledNumeric(operand) || !isRepeated(operand, node)) {
                return operand;
            }
            pushed.add(allocator.createAssignment(operand));
            return pushed.getLast().column();
        };
        List<Expression> conjuncts = join.conjuncts().stream()
                .map(conjunct ->
                        conjunct instanceof Comparison ? Expressions.mapChildren(conjunct, operandMapper) : conjunct)
                .toList();
        return pushed.isEmpty()
                ? node
                : LogicalNode.of(
                        new Join(JoinType.INNER, conjuncts),
                        node.getInput(),
                        node.getSecondInput().addColumns(pushed));
    }

    /** Returns whether {@code expression} reads only the hash table of an inner join, whose rows have several matches. */
    private boolean isRepeated(Expression expression, LogicalNode join) {
        LogicalNode build = join.getSecondInput();
        return ((Join) join.getOperator()).type() == JoinType.INNER
                && !join.isDependentJoin()
                && build.getOutputColumns().containsAll(ColumnSet.of(expression))
                && estimator.estimateRowCount(join) >= MIN_MATCHES_PER_ROW * estimator.estimateRowCount(build);
    }

    /** Returns whether {@code expression} is like {@code 2 * average}, which overflows only at 131,072 digits. */
    private static boolean isScaledNumeric(Expression expression) {
        return expression instanceof Call call
                && call.name().equals("*")
                && call.type().kind() == TypeKind.NUMERIC
                && call.arguments().stream().anyMatch(Literal.class::isInstance)
                && call.arguments().stream().anyMatch(ColumnReference.class::isInstance);
    }

    private static boolean cannotFail(Expression expression) {
        if (!Expressions.isFallibleOperation(expression)) {
            return !(expression instanceof Expression.OuterReference)
                    && Expressions.getChildren(expression).stream().allMatch(BuildSidePushdown::cannotFail);
        }
        if (!(expression instanceof Call call) || call.arguments().isEmpty()) {
            return false;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        if (call.name().equals("extract")) {
            return first instanceof Literal field
                    && !field.isNull()
                    && DATE_FIELDS.contains(Literals.toObject(field))
                    && last.type().kind() == TypeKind.DATE
                    && last instanceof ColumnReference;
        }
        return (TEXT_FUNCTIONS.contains(call.name())
                        || (call.name().equals("split_part")
                                && last instanceof Literal index
                                && index.longValue() != 0))
                && first.type().removeCollation().equals(DataType.TEXT)
                && cannotFail(first)
                && call.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
    }
}
