package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.binder.ValueWeights.Weight;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the aggregates and window functions of a view whose result can decide whether it shows a row or a value. Each one counts as such,
 * unless only the operations that are listed here lie between it and the view's columns: arithmetic, formatting, and labels for its
 * ranges. None of them has a threshold, which shows a value on one side and hides it on the other, unless fewer rows cannot reach the
 * side that shows it. See journal/bugs/access43-shifted-mask-of-a-sum.md.
 */
final class AggregateConditions {
    private static final Set<String> TOTAL_FUNCTION_NAMES = Set.of("sum", "count", "approx_count_distinct");
    private static final Set<String> MEAN_FUNCTION_NAMES = Set.of("avg", "stddev", "stddev_pop", "stddev_samp");

    /** Each operand of these contributes to the result, whatever the others are. */
    private static final Set<String> COMBINING_FUNCTION_NAMES =
            Set.of("+", "-", "||", "concat", "concat_ws", "format", "json_build_object", "jsonb_build_object");

    private static final Set<String> ROUNDING_FUNCTION_NAMES =
            Set.of("round", "trunc", "ceil", "floor", "extract", "date_part");

    /** With constants as their other operands, these transform each value in the same way, and select no part of a list. */
    private static final Set<String> UNIFORM_FUNCTION_NAMES = Set.of(
            "sqrt",
            "cbrt",
            "^",
            "power",
            "pow",
            "exp",
            "ln",
            "log",
            "log10",
            "ceiling",
            "/",
            "div",
            "%",
            "mod",
            "to_timestamp",
            "date",
            "date_trunc",
            "date_bin",
            "timezone",
            "age",
            "justify_interval",
            "justify_hours",
            "justify_days",
            "pg_size_pretty",
            "upper",
            "lower",
            "initcap",
            "length",
            "char_length",
            "cardinality",
            "array_length",
            "json_array_length",
            "jsonb_array_length",
            "array_to_string",
            "array_to_json",
            "to_json",
            "to_jsonb",
            "jsonb_pretty",
            "md5");

    /** These return one row's value, as a LIMIT does. */
    private static final Set<String> SELECTING_FUNCTION_NAMES = Set.of("first_value", "last_value", "nth_value");

    private static final Set<TypeKind> LIST_KINDS =
            Set.of(TypeKind.ARRAY, TypeKind.JSON, TypeKind.JSONB, TypeKind.BYTEA);

    private static final Value CONSTANT = new Value(Form.TOTAL, Set.of(), Set.of());

    private final ValueWeights weights;
    private final Map<Integer, Value> valuesByColumnId = new HashMap<>();
    private final Map<Integer, List<Value>> valuesByCteId = new HashMap<>();
    private final Set<Expression> countColumns = new HashSet<>();
    private final Set<LogicalNode> decidingNodes = new HashSet<>();

    /** From the most specific. */
    private enum Form {
        /** A sum or a count, which more rows do not normally turn into zero. */
        TOTAL,
        /** Like a total, but more rows can bring it near zero, so that rounding gives it a threshold. */
        MEAN,
        /** A row's value, an aggregate, or a sum of multiples of those. */
        LINEAR,
        OTHER;

        Form widenTo(Form other) {
            return compareTo(other) < 0 ? other : this;
        }
    }

    /**
     * {@code variables} are what the value is a function of, and {@code nodes} compute the aggregates among those.
     *
     * @param hasAbsoluteValue whether it has {@code abs} of an aggregate, which another term can cancel on one side of zero
     */
    private record Value(Form form, Set<Expression> variables, Set<LogicalNode> nodes, boolean hasAbsoluteValue) {
        Value(Form form, Set<Expression> variables, Set<LogicalNode> nodes) {
            this(form, variables, nodes, false);
        }

        Value withForm(Form newForm, Set<Expression> newVariables) {
            return new Value(newForm, newVariables, nodes, hasAbsoluteValue);
        }

        boolean isLinear() {
            return form != Form.OTHER;
        }

        /** Returns whether the value stays zero or null if rows are left out. */
        boolean isSafeFactor() {
            return form == Form.TOTAL || form == Form.MEAN || nodes.isEmpty();
        }
    }

    private AggregateConditions(LogicalNode plan) {
        weights = new ValueWeights(plan);
    }

    /** Returns the nodes that compute such results. */
    static Set<LogicalNode> findDecidingNodes(BoundQuery view) {
        AggregateConditions conditions = new AggregateConditions(view.plan());
        conditions.visitNode(view.plan());
        view.columns().forEach(column -> conditions.deriveValue(column.value()));
        return conditions.decidingNodes;
    }

    private void visitNode(LogicalNode node) {
        LogicalOperator operator = node.getOperator();
        if (operator instanceof LogicalOperator.With with) {
            visitNode(node.getInput());
            valuesByCteId.put(with.cteId(), deriveValues(with.values()));
            visitNode(node.getSecondInput());
            return;
        }
        node.getInputs().forEach(this::visitNode);
        switch (operator) {
            case LogicalOperator.Compute compute -> assignValues(compute.assignments());
            case LogicalOperator.GroupingSets sets -> assignValues(sets.keys());
            case LogicalOperator.Aggregate aggregate -> {
                assignValues(aggregate.keys());
                aggregate.calls().forEach(call -> assignResult(call, node));
            }
            case LogicalOperator.Window window -> window.calls().forEach(call -> assignResult(call.call(), node));
            case LogicalOperator.CteScan scan -> {
                List<Value> values = valuesByCteId.getOrDefault(scan.cteId(), List.of());
                for (int index = 0; index < values.size(); index++) {
                    assignAlternatives(scan.columns().get(index), List.of(values.get(index)));
                }
            }
            case LogicalOperator.SetOperation set
            when set.kind() == SetOperator.UNION -> {
                for (int index = 0; index < set.columns().size(); index++) {
                    List<Value> values = new ArrayList<>();
                    for (List<Expression> input : set.inputValues()) {
                        values.add(deriveValue(input.get(index)));
                    }
                    assignAlternatives(set.columns().get(index), values);
                }
            }
            case LogicalOperator.Sort _ -> {}
            default ->
                deriveValues(OperatorRewriter.getExpressions(operator))
                        .forEach(value -> decidingNodes.addAll(value.nodes));
        }
    }

    private void assignValues(List<Assignment> assignments) {
        assignments.forEach(
                assignment -> valuesByColumnId.put(assignment.column().index(), deriveValue(assignment.value())));
    }

    private void assignAlternatives(ColumnReference column, List<Value> values) {
        Value merged = mergeValues(values);
        Set<Expression> variables = new HashSet<>(Set.of(column));
        values.stream()
                .filter(value -> !value.nodes.isEmpty() && value.variables.size() > 1)
                .forEach(value -> variables.addAll(value.variables));
        valuesByColumnId.put(column.index(), merged.withForm(merged.form, variables));
    }

    private void assignResult(AggregateInvocation call, LogicalNode node) {
        List<Expression> operands = new ArrayList<>(call.arguments());
        Optional.ofNullable(call.filter()).ifPresent(operands::add);
        List<Value> values = deriveValues(operands);
        Set<LogicalNode> nodes = new HashSet<>(applyFunction(values).nodes);
        if (call.filter() != null) {
            decidingNodes.addAll(values.getLast().nodes);
        }
        nodes.add(node);
        Form form = TOTAL_FUNCTION_NAMES.contains(call.name())
                ? Form.TOTAL
                : MEAN_FUNCTION_NAMES.contains(call.name()) ? Form.MEAN : Form.LINEAR;
        for (Value value : values) {
            form = value.nodes.isEmpty() ? form : form.widenTo(value.form);
        }
        if (call.name().equals("count") && form == Form.TOTAL) {
            countColumns.add(call.column());
        }
        if (SELECTING_FUNCTION_NAMES.contains(call.name()) || comparesSeveralVariables(call)) {
            decidingNodes.add(node);
        }
        // A function of an ordered list can select an element by its sort key.
        List<Expression> sorted = new ArrayList<>(call.arguments());
        call.orderKeys().forEach(key -> sorted.add(key.value()));
        Set<Expression> variables = new HashSet<>(Set.of(call.column()));
        Set<Expression> sortedVariables = mergeValues(deriveValues(sorted)).variables;
        if (!call.orderKeys().isEmpty() && sortedVariables.size() > 1) {
            variables.addAll(sortedVariables);
        }
        valuesByColumnId.put(
                call.column().index(), new Value(form, variables, nodes, mergeValues(values).hasAbsoluteValue));
    }

    /** Returns whether one part of a text or an array can select another, as in {@code max(version || note)}. */
    private boolean comparesSeveralVariables(AggregateInvocation call) {
        if (!call.name().equals("min") && !call.name().equals("max")) {
            return false;
        }
        Expression argument = call.arguments().getFirst();
        // A pivot's condition only leaves out rows, as FILTER does.
        if (argument instanceof Expression.Case pivot
                && pivot.branches().size() == 1
                && pivot.otherwise() instanceof Literal literal
                && literal.isNull()) {
            argument = pivot.branches().getFirst().result();
        }
        TypeKind kind = argument.type().kind();
        return (kind.isString() || kind == TypeKind.ARRAY)
                && deriveValue(argument).variables.size() > 1;
    }

    private List<Value> deriveValues(List<Expression> expressions) {
        return expressions.stream().map(this::deriveValue).toList();
    }

    private Value deriveValue(Expression expression) {
        if (expression instanceof ColumnReference column) {
            return valuesByColumnId.getOrDefault(column.index(), new Value(Form.LINEAR, Set.of(column), Set.of()));
        }
        if (expression instanceof Expression.OuterReference) {
            return new Value(Form.LINEAR, Set.of(expression), Set.of());
        }
        List<Value> operands = deriveOperands(expression);
        Value merged = mergeValues(operands);
        if (merged.nodes.isEmpty()) {
            return merged.variables.isEmpty() ? CONSTANT : new Value(Form.LINEAR, merged.variables, Set.of());
        }
        boolean hasOneVariableOperand = operands.stream()
                        .filter(operand -> !operand.variables.isEmpty())
                        .count()
                == 1;
        if (hasMaskingWeight(expression, operands, hasOneVariableOperand)) {
            decidingNodes.addAll(merged.nodes);
        }
        Form form = hasOneVariableOperand ? findScaledForm(expression, operands, merged.form) : null;
        if (form != null) {
            boolean isAbsoluteValue = isCall(expression, "abs");
            return new Value(form, merged.variables, merged.nodes, merged.hasAbsoluteValue || isAbsoluteValue);
        }
        form = expression instanceof Expression.Call call && merged.isLinear()
                ? findCombinedForm(call.name(), operands)
                : null;
        boolean canCancel = merged.hasAbsoluteValue
                && !hasOneVariableOperand
                && (isCall(expression, "+") || isCall(expression, "-"));
        if (form != null && !canCancel) {
            return merged.withForm(form, hasOneVariableOperand ? merged.variables : Set.of(expression));
        }
        // One variable, such as a list or a sum, can be both the condition and the hidden value.
        if (!isUniform(expression, operands, hasOneVariableOperand)) {
            decidingNodes.addAll(merged.nodes);
        }
        return applyFunction(operands);
    }

    /** Returns whether the view weights an aggregate so that more rows can make a factor zero, a value null or a divisor dominant. */
    private boolean hasMaskingWeight(Expression expression, List<Value> operands, boolean hasOneVariableOperand) {
        List<Expression> children = Expressions.getChildren(expression);
        BiPredicate<Integer, Weight> reachesWeight =
                (index, weight) -> !operands.get(index).nodes.isEmpty()
                        && weights.findWeight(children.get(index)).compareTo(weight) >= 0;
        return (isCall(expression, "/") && reachesWeight.test(1, Weight.UNEVEN))
                || (isCall(expression, "nullif") && reachesWeight.test(0, Weight.SIGNED))
                || (isCall(expression, "*")
                        && !hasOneVariableOperand
                        && (reachesWeight.test(0, Weight.SIGNED) || reachesWeight.test(1, Weight.SIGNED)));
    }

    /** A divisor's guard against zero hides no value of another dividend. */
    private List<Value> deriveOperands(Expression expression) {
        List<Expression> children = Expressions.getChildren(expression);
        if (!isCall(expression, "/")) {
            return deriveValues(children);
        }
        Value dividend = deriveValue(children.getFirst());
        Expression divisor = removeExactCasts(children.getLast());
        List<Expression> guarded = Expressions.getChildren(divisor);
        boolean isGuard = guarded.size() == 2
                && (divisor instanceof Expression.Coalesce || isCall(divisor, "greatest"))
                && guarded.stream().anyMatch(operand -> isLiteral(operand, "0(\\.[0-9]*)?|1(\\.0*)?"));
        Value value = isGuard ? mergeValues(deriveValues(guarded)) : deriveValue(children.getLast());
        return List.of(dividend, isGuard && value.variables.equals(dividend.variables) ? deriveValue(divisor) : value);
    }

    /** Returns whether {@code expression} shows as much of one value of its only variable as of any other. */
    private boolean isUniform(Expression expression, List<Value> operands, boolean hasOneVariableOperand) {
        return switch (expression) {
            case Expression.Call call ->
                hasOneVariableOperand
                        && (UNIFORM_FUNCTION_NAMES.contains(call.name())
                                || COMBINING_FUNCTION_NAMES.contains(call.name())
                                || isFormattedTime(call));
            case Expression.And _, Expression.Or _, Expression.Not _, Expression.IsNull _ -> true;
            case Expression.Comparison comparison -> isScalar(comparison.left());
            case Expression.InList list -> isScalar(list.operand());
            // The operands are the condition and the result of each branch, and then the ELSE result.
            case Expression.Case choice ->
                IntStream.range(0, operands.size())
                        .filter(index -> index % 2 == 1 || index == operands.size() - 1)
                        .mapToObj(operands::get)
                        .allMatch(result ->
                                result.variables.isEmpty() || (result.isSafeFactor() && testsOnlyForZero(choice)));
            default -> false;
        };
    }

    /** A number's pattern has a threshold instead, above which it prints no digit. */
    private static boolean isFormattedTime(Expression.Call call) {
        return call.name().equals("to_char") && !isNumber(call.arguments().getFirst());
    }

    static boolean isNumber(Expression value) {
        return value.type().kind().getCategory() == 'N';
    }

    /** A text, an array or a document can hold the values of several rows. */
    private static boolean isScalar(Expression value) {
        TypeKind kind = value.type().kind();
        return !kind.isString() && !LIST_KINDS.contains(kind);
    }

    /** Returns whether each condition separates only zero or null from the other values of an aggregate. */
    private boolean testsOnlyForZero(Expression.Case choice) {
        return choice.branches().stream().allMatch(branch -> testsOnlyForZero(branch.condition()));
    }

    private boolean testsOnlyForZero(Expression condition) {
        if (condition instanceof Expression.Comparison comparison) {
            boolean isLeftZero = isZero(comparison.left());
            Expression operand = removeExactCasts(isLeftZero ? comparison.right() : comparison.left());
            boolean isEquality = comparison.operator() == ComparisonOperator.EQUAL
                    || comparison.operator() == ComparisonOperator.NOT_EQUAL;
            return (isLeftZero || isZero(comparison.right()))
                    && (countColumns.contains(operand) || (isEquality && isAggregateColumn(operand)));
        }
        return condition instanceof Expression.IsNull test && isAggregateColumn(test.operand());
    }

    /** A subquery's column that is a function of an aggregate has that aggregate as its variable instead. */
    private boolean isAggregateColumn(Expression expression) {
        return expression instanceof ColumnReference
                && deriveValue(expression).variables.equals(Set.of(expression));
    }

    /** All {@code operands} but one, which has {@code form}, are constants. Returns null for another kind of operation. */
    private @Nullable Form findScaledForm(Expression expression, List<Value> operands, Form form) {
        List<Expression> children = Expressions.getChildren(expression);
        List<Expression> constants = IntStream.range(0, children.size())
                .filter(index -> operands.get(index).variables.isEmpty())
                .mapToObj(children::get)
                .toList();
        Form rounded = form == Form.MEAN ? Form.LINEAR : form;
        // A negative constant, or one in place of null, can move the zero of a total to where more rows reach it.
        Form shifted = form.widenTo(Form.LINEAR);
        Form scaled = constants.stream().anyMatch(AggregateConditions::canBeNegative) ? shifted : form;
        return switch (expression) {
            case Expression.Cast cast -> truncatesList(cast) ? null : isRounding(cast) ? rounded : form;
            case Expression.Coalesce _ -> constants.stream().allMatch(AggregateConditions::isZero) ? form : shifted;
            case Expression.Call call ->
                switch (call.name()) {
                    case "abs" -> form;
                    case "+", "*" -> scaled;
                    case "/" -> operands.getLast().variables.isEmpty() ? scaled : null;
                    case "nullif" -> operands.getFirst().isSafeFactor() && isZero(children.getLast()) ? form : null;
                    case "greatest" ->
                        children.stream()
                                        .map(AggregateConditions::removeExactCasts)
                                        .anyMatch(countColumns::contains)
                                ? form
                                : null;
                    default -> ROUNDING_FUNCTION_NAMES.contains(call.name()) ? rounded : null;
                };
            default -> null;
        };
    }

    private static boolean isRounding(Expression.Cast cast) {
        return !cast.operand().type().kind().isInteger()
                && (cast.type().kind().isInteger() || cast.type().precision() != DataType.UNSPECIFIED);
    }

    static Expression removeExactCasts(Expression expression) {
        return expression instanceof Expression.Cast cast && isScalar(cast) && !isRounding(cast)
                ? removeExactCasts(cast.operand())
                : expression;
    }

    private static boolean canBeNegative(Expression constant) {
        return isLiteral(constant, "-.*")
                || isCall(constant, "-")
                || Expressions.getChildren(constant).stream().anyMatch(AggregateConditions::canBeNegative);
    }

    static boolean isCall(Expression expression, String functionName) {
        return expression instanceof Expression.Call call && call.name().equals(functionName);
    }

    private static boolean truncatesList(Expression.Cast cast) {
        return !isScalar(cast.operand())
                && cast.type().kind().isString()
                && !cast.type().equals(DataType.TEXT)
                && !cast.type().equals(DataType.VARCHAR);
    }

    /** Returns null if one of the linear {@code operands} can hide another. */
    private static @Nullable Form findCombinedForm(String functionName, List<Value> operands) {
        return switch (functionName) {
            case "+" -> mergeValues(operands).form;
            case "*" -> operands.stream().allMatch(Value::isSafeFactor) ? Form.OTHER : null;
            case "/" -> operands.getLast().isSafeFactor() ? Form.LINEAR : null;
            default -> COMBINING_FUNCTION_NAMES.contains(functionName) ? Form.LINEAR : null;
        };
    }

    static boolean isZero(Expression expression) {
        return isLiteral(expression, "0(\\.0*)?");
    }

    static boolean isLiteral(Expression expression, String pattern) {
        return expression instanceof Expression.Cast cast
                ? isLiteral(cast.operand(), pattern)
                : expression instanceof Literal literal
                        && !literal.isNull()
                        && String.valueOf(Literals.toObject(literal)).matches(pattern);
    }

    /** Returns the result of a function that can select among {@code operands}. */
    private Value applyFunction(List<Value> operands) {
        Value merged = mergeValues(operands);
        if (merged.variables.size() > 1) {
            decidingNodes.addAll(merged.nodes);
        }
        return new Value(Form.OTHER, merged.variables, merged.nodes);
    }

    private static Value mergeValues(List<Value> values) {
        Form form = Form.TOTAL;
        Set<Expression> variables = new HashSet<>();
        Set<LogicalNode> nodes = new HashSet<>();
        for (Value value : values) {
            form = form.widenTo(value.form);
            variables.addAll(value.variables);
            nodes.addAll(value.nodes);
        }
        return new Value(form, variables, nodes, values.stream().anyMatch(Value::hasAbsoluteValue));
    }
}
