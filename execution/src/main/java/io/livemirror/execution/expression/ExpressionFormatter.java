package io.livemirror.execution.expression;

import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Case;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expression.Parameter;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Prints expressions for EXPLAIN. */
public final class ExpressionFormatter {
    private final IntFunction<String> columnNames;

    private ExpressionFormatter(IntFunction<String> columnNames) {
        this.columnNames = columnNames;
    }

    public static String format(Expression expression, IntFunction<String> columnNames) {
        return new ExpressionFormatter(columnNames).formatNode(expression);
    }

    private String formatNode(Expression expression) {
        return switch (expression) {
            case Literal literal -> formatLiteral(literal);
            case ColumnReference column -> columnNames.apply(column.index());
            case Parameter parameter -> "$" + (parameter.index() + 1);
            case OuterReference reference -> "outer_" + reference.id();
            case Call call
            when !OverloadResolver.isOperator(call.name()) -> call.name() + formatList(call.arguments(), ", ");
            case Call call
            when call.arguments().size() == 1 ->
                "(" + call.name() + " " + formatNode(call.arguments().getFirst()) + ")";
            case Call call -> formatList(call.arguments(), " " + call.name() + " ");
            case Comparison comparison ->
                formatList(
                        List.of(comparison.left(), comparison.right()),
                        " " + comparison.operator().getSymbol() + " ");
            case Cast cast -> formatNode(cast.operand()) + "::" + cast.type().formatName();
            case And and -> formatList(and.operands(), " AND ");
            case Or or -> formatList(or.operands(), " OR ");
            case Not not -> "(NOT " + formatNode(not.operand()) + ")";
            case IsNull isNull -> "(" + formatNode(isNull.operand()) + " IS NULL)";
            case Case conditional ->
                conditional.branches().stream()
                        .map(branch ->
                                " WHEN " + formatNode(branch.condition()) + " THEN " + formatNode(branch.result()))
                        .collect(Collectors.joining(
                                "", "CASE", " ELSE " + formatNode(conditional.otherwise()) + " END"));
            case Coalesce coalesce -> "COALESCE" + formatList(coalesce.operands(), ", ");
            case InList inList -> "(" + formatNode(inList.operand()) + " IN " + formatList(inList.values(), ", ") + ")";
            case ArrayComparison comparison ->
                format(
                        comparison.predicate(),
                        index -> index == 0
                                ? formatNode(comparison.operand())
                                : (comparison.all() ? "ALL (" : "ANY (") + formatNode(comparison.array()) + ")");
        };
    }

    private String formatList(List<Expression> expressions, String separator) {
        return expressions.stream().map(this::formatNode).collect(Collectors.joining(separator, "(", ")"));
    }

    private static String formatLiteral(Literal literal) {
        Object value = Literals.toObject(literal);
        if (value == null || value instanceof Boolean) {
            return value == null ? "NULL" : value.toString();
        }
        // A JSON path has no output function, and keeps the text that it was written with.
        String text = literal.type().kind() == TypeKind.JSONPATH
                ? (String) value
                : TextFormat.formatObject(literal.type(), value, ZoneOffset.UTC);
        return literal.type().kind().getCategory() == 'N' ? text : "'" + text.replace("'", "''") + "'";
    }
}
