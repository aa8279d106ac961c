package io.livemirror.definition.relation;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;

/** Evaluates the expressions of statements that are not queries. */
public final class Constants {
    private Constants() {}

    public static Literal evaluateExpression(Expression expression, EvaluationContext context) {
        if (ConstantFolder.fold(expression, context) instanceof Literal literal) {
            return literal;
        }
        throw LivemirrorException.createUnsupported("a volatile function outside a query");
    }
}
