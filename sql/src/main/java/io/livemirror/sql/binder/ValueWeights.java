package io.livemirror.sql.binder;

import static io.livemirror.sql.binder.AggregateConditions.isLiteral;
import static io.livemirror.sql.binder.AggregateConditions.isNumber;
import static io.livemirror.sql.binder.AggregateConditions.isZero;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds how the constants and operators of a view weight the stored values, also through its aggregates and subqueries. */
final class ValueWeights {
    /** From the most specific. */
    enum Weight {
        /** Sums and products of stored values, counts, 0 and 1. */
        UNIT,
        /** It has another constant or a function. */
        SCALED,
        /** It has a scaled term or bound beside another one, so the view chooses where one outweighs the other. */
        UNEVEN,
        /** The view makes some of its terms negative, so more rows can cancel it. */
        SIGNED;

        Weight limitTo(Weight other) {
            return compareTo(other) > 0 ? other : this;
        }
    }

    private final Map<Expression, List<Expression>> definitionsByColumn = new HashMap<>();
    private final Set<Expression> aggregateColumns = new HashSet<>();
    private final Map<Expression, Weight> weightsByColumn = new HashMap<>();

    ValueWeights(LogicalNode plan) {
        Map<Integer, List<Expression>> valuesByCteId = new HashMap<>();
        for (LogicalOperator operator : plan.listOperators()) {
            switch (operator) {
                case LogicalOperator.Compute compute -> addAssignments(compute.assignments());
                case LogicalOperator.GroupingSets sets -> addAssignments(sets.keys());
                case LogicalOperator.Aggregate aggregate -> {
                    addAssignments(aggregate.keys());
                    aggregate.calls().forEach(this::addCall);
                }
                case LogicalOperator.Window window -> window.calls().forEach(call -> addCall(call.call()));
                case LogicalOperator.Values values -> addRows(values.columns(), values.rows());
                case LogicalOperator.SetOperation set -> addRows(set.columns(), set.inputValues());
                case LogicalOperator.With with -> valuesByCteId.put(with.cteId(), with.values());
                case LogicalOperator.CteScan scan
                when valuesByCteId.containsKey(scan.cteId()) ->
                    addRows(scan.columns(), List.of(valuesByCteId.getOrDefault(scan.cteId(), List.of())));
                case LogicalOperator.BindReference bind ->
                    definitionsByColumn.put(
                            new Expression.OuterReference(
                                    bind.referenceId(), bind.value().type()),
                            List.of(bind.value()));
                default -> {}
            }
        }
    }

    Weight findWeight(Expression expression) {
        List<Expression> operands = Expressions.getChildren(expression);
        return switch (expression) {
            case Literal literal ->
                literal.isNull() || isLiteral(literal, "[01](\\.0*)?")
                        ? Weight.UNIT
                        : isLiteral(literal, "-.*") ? Weight.SIGNED : Weight.SCALED;
            case Expression.ColumnReference _, Expression.OuterReference _ -> findColumnWeight(expression);
            case Expression.Condition _ -> Weight.UNIT;
            case Expression.Case choice ->
                findMaxWeight(Stream.concat(
                                choice.branches().stream().map(Expression.When::result), Stream.of(choice.otherwise()))
                        .toList());
            case Expression.Coalesce _ -> findCombinedWeight(operands);
            case Expression.Call call -> findCallWeight(call.name(), operands);
            default -> findMaxWeight(operands);
        };
    }

    private Weight findCallWeight(String functionName, List<Expression> operands) {
        return switch (functionName) {
            case "*", "nullif" -> findMaxWeight(operands);
            case "+", "greatest" -> findCombinedWeight(operands);
            case "abs" -> findMaxWeight(operands).limitTo(Weight.UNEVEN);
            case "-" -> isUnsignedDifference(operands) ? findMaxWeight(operands) : Weight.SIGNED;
            default -> {
                Weight weight = findMaxWeight(operands);
                yield weight == Weight.UNIT ? Weight.SCALED : weight;
            }
        };
    }

    /** A duration is no signed amount, and neither is the complement of a stored fraction or percentage. */
    private static boolean isUnsignedDifference(List<Expression> operands) {
        if (operands.size() != 2) {
            return false;
        }
        Expression subtrahend = AggregateConditions.removeExactCasts(operands.getLast());
        return !isNumber(operands.getFirst())
                || (isLiteral(operands.getFirst(), "1(\\.0*)?")
                        && (AggregateConditions.isCall(subtrahend, "/")
                                || subtrahend instanceof Expression.ColumnReference
                                || subtrahend instanceof Expression.Coalesce));
    }

    private Weight findCombinedWeight(List<Expression> operands) {
        Weight weight = findMaxWeight(operands);
        return weight == Weight.SCALED
                        && operands.stream().filter(operand -> !isZero(operand)).count() > 1
                ? Weight.UNEVEN
                : weight;
    }

    private Weight findColumnWeight(Expression column) {
        // The first entry ends the recursion if a column is among its own definitions.
        Weight weight = weightsByColumn.putIfAbsent(column, Weight.UNIT);
        if (weight == null) {
            weight = findMaxWeight(definitionsByColumn.getOrDefault(column, List.of()));
            // The terms of an aggregate's argument belong to one row, so fewer rows do not separate them.
            weight = weight == Weight.UNEVEN && aggregateColumns.contains(column) ? Weight.SCALED : weight;
            weightsByColumn.put(column, weight);
        }
        return weight;
    }

    private Weight findMaxWeight(List<Expression> expressions) {
        return expressions.stream()
                .map(this::findWeight)
                .max(Comparator.naturalOrder())
                .orElse(Weight.UNIT);
    }

    private void addAssignments(List<Assignment> assignments) {
        assignments.stream()
                .filter(assignment -> !assignment.column().equals(assignment.value()))
                .forEach(assignment -> definitionsByColumn.put(assignment.column(), List.of(assignment.value())));
    }

    private void addCall(AggregateInvocation call) {
        aggregateColumns.add(call.column());
        if (!call.name().equals("count") && !call.name().equals("approx_count_distinct")) {
            definitionsByColumn.put(call.column(), call.arguments());
        }
    }

    private void addRows(List<Expression.ColumnReference> columns, List<List<Expression>> rows) {
        for (int index = 0; index < columns.size(); index++) {
            int columnIndex = index;
            Expression column = columns.get(index);
            List<Expression> values =
                    rows.stream().map(row -> row.get(columnIndex)).toList();
            if (!values.equals(List.of(column))) {
                definitionsByColumn.put(column, values);
            }
        }
    }
}
