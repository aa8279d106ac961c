package io.livemirror.sql.binder;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Recognizes repeated expressions. Each binding of a subquery or a window call gives a new column or reference, so two of them are
 * compared by their definitions.
 */
final class ResultDefinitions {
    private final Map<Expression, LogicalNode> definitions = new HashMap<>();

    void addDefinition(Expression result, LogicalNode definition) {
        definitions.put(result, definition);
    }

    /** Call this for the outputs of a finished query, whose definitions lack the rows that they were computed from. */
    void removeDefinition(Expression result) {
        definitions.remove(result);
    }

    /** Returns the first of {@code candidates} that {@code value} repeats, or else {@code value}. */
    Expression findEquivalent(Expression value, List<Expression> candidates) {
        return candidates.contains(value)
                ? value
                : candidates.stream()
                        .filter(candidate -> candidate.getClass() == value.getClass()
                                && Expressions.containsNode(candidate, this::isResult)
                                && new Signature(candidate).parts.equals(new Signature(value).parts))
                        .findFirst()
                        .orElse(value);
    }

    private boolean isResult(Expression node) {
        return (node instanceof ColumnReference || node instanceof OuterReference) && definitions.containsKey(node);
    }

    /** An expression and the definitions that it reads, with the ids that those define replaced by negative ordinals. */
    private final class Signature {
        private final List<Object> parts = new ArrayList<>();
        private final Map<Integer, Integer> ordinals = new HashMap<>();

        Signature(Expression expression) {
            parts.add(renumberExpression(expression));
        }

        private Expression renumberExpression(Expression expression) {
            return Expressions.rewriteBottomUp(expression, node -> switch (node) {
                case ColumnReference column -> new ColumnReference(renumberLeaf(node, column.index()), node.type());
                case OuterReference reference -> new OuterReference(renumberLeaf(node, reference.id()), node.type());
                default -> node;
            });
        }

        private int renumberLeaf(Expression leaf, int id) {
            LogicalNode definition = definitions.get(leaf);
            if (definition != null && !ordinals.containsKey(id)) {
                defineId(id);
                List<LogicalOperator> operators = definition.listOperators();
                operators.forEach(operator ->
                        OperatorRewriter.getDefinedColumns(operator).forEach(column -> defineId(column.index())));
                operators.forEach(operator -> parts.add(renumberOperator(operator)));
            }
            return ordinals.getOrDefault(id, id);
        }

        private Object renumberOperator(LogicalOperator operator) {
            OperatorRewriter rewriter = new OperatorRewriter(
                    this::renumberExpression, column -> new ColumnReference(defineId(column.index()), column.type()));
            return switch (rewriter.rewriteOperator(operator)) {
                case LogicalOperator.Scan scan -> List.of(scan.table().schema(), scan.columns());
                case LogicalOperator.BindReference bind ->
                    new LogicalOperator.BindReference(defineId(bind.referenceId()), bind.value());
                case LogicalOperator.With with ->
                    new LogicalOperator.With(defineId(with.cteId()), with.values(), with.materialized());
                case LogicalOperator.RecursiveUnion union ->
                    new LogicalOperator.RecursiveUnion(
                            defineId(union.cteId()), union.isAll(), union.columns(), union.inputValues());
                case LogicalOperator.CteScan scan ->
                    new LogicalOperator.CteScan(ordinals.getOrDefault(scan.cteId(), scan.cteId()), scan.columns());
                case LogicalOperator other -> other;
            };
        }

        private int defineId(int id) {
            return ordinals.computeIfAbsent(id, _ -> -1 - ordinals.size());
        }
    }
}
