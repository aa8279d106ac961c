package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import java.util.IdentityHashMap;

/** Limits the size of bound expressions. BETWEEN and a simple CASE repeat an operand, so nesting them doubles it. */
final class ExpressionSizes {
    private static final int MAX_NODE_COUNT = 200_000;

    /** Repeated operands are shared objects, so each is measured once. */
    private final IdentityHashMap<Expression, Long> nodeCounts = new IdentityHashMap<>();

    void checkSize(Expression expression) {
        ThreadBudget.checkCancellation();
        if (expression instanceof Literal literal && literal.type().kind() == TypeKind.NUMERIC) {
            // An exponent makes the value far longer than the text that was reserved.
            ThreadBudget.holdBytes(literal.bytesValue().length);
        }
        if (countNodes(expression) > MAX_NODE_COUNT) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX, "expression exceeds the limit of " + MAX_NODE_COUNT + " nodes");
        }
    }

    private long countNodes(Expression expression) {
        if (expression instanceof Literal
                || (expression instanceof Expression.Cast cast && cast.operand() instanceof Literal)) {
            // The cast of a constant, which may be implicit, is folded into it.
            return 1;
        }
        Long cached = nodeCounts.get(expression);
        if (cached != null) {
            return cached;
        }
        long count = 1;
        for (Expression child : Expressions.getChildren(expression)) {
            count += countNodes(child);
        }
        nodeCounts.put(expression, count);
        return count;
    }
}
