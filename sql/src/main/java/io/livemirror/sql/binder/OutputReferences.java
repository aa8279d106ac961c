package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.expression.Expression;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.SyntaxTrees;
import io.livemirror.sql.logical.OrderKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the items of ORDER BY, GROUP BY and DISTINCT ON, which can name an output column or give its ordinal. */
record OutputReferences(
        List<NamedColumn> outputs,
        List<Map.Entry<ExpressionNode, NamedColumn>> outputsByNode,
        ExpressionBinder binder) {
    List<OrderKey> bindSortItems(List<Query.SortItem> items) {
        return items.stream()
                .map(item -> new OrderKey(
                        bindKey(item.expression(), "ORDER BY", List.of()), item.descending(), item.nullsFirst()))
                .toList();
    }

    /** Binds one key. A bare name refers to an output column unless one of {@code preferredColumns} has it. */
    Expression bindKey(ExpressionNode node, String clauseName, List<NamedColumn> preferredColumns) {
        return BindingErrors.runAtPosition(node.position(), () -> {
            Expression output = switch (node) {
                case ExpressionNode.Constant constant -> findByOrdinal(constant, clauseName);
                case ExpressionNode.ColumnName(List<String> parts, int _)
                when parts.size() == 1 && Scope.findColumn(preferredColumns, parts.getFirst()) == null ->
                    findByName(parts.getFirst(), clauseName);
                case ExpressionNode.ColumnName _ -> null;
                default -> findRepeatedOutput(node);
            };
            return BindingErrors.checkComparable(output == null ? binder.bindExpression(node) : output);
        });
    }

    /** Each binding of a subquery or a window call makes a new column, so only the syntax shows that a key repeats one. */
    private @Nullable Expression findRepeatedOutput(ExpressionNode node) {
        return outputsByNode.stream()
                .filter(output ->
                        output.getValue().fields().isEmpty() && SyntaxTrees.areEquivalent(output.getKey(), node))
                .map(output -> output.getValue().getScalarValue())
                .findFirst()
                .orElse(null);
    }

    private Expression findByOrdinal(ExpressionNode.Constant constant, String clauseName) {
        if (constant.kind() != ExpressionNode.ConstantKind.INTEGER
                || constant.text().length() > 9) {
            throw new LivemirrorException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName);
        }
        int ordinal = Integer.parseInt(constant.text());
        if (ordinal < 1 || ordinal > outputs.size()) {
            throw new LivemirrorException(
                    SqlState.INVALID_COLUMN_REFERENCE, clauseName + " position " + ordinal + " is not in select list");
        }
        return outputs.get(ordinal - 1).getScalarValue();
    }

    private @Nullable Expression findByName(String name, String clauseName) {
        List<Expression> matches = outputs.stream()
                .filter(column -> column.name().equals(name))
                .map(NamedColumn::getScalarValue)
                .distinct()
                .toList();
        if (matches.size() > 1) {
            throw new LivemirrorException(SqlState.AMBIGUOUS_COLUMN, clauseName + " \"" + name + "\" is ambiguous");
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }
}
