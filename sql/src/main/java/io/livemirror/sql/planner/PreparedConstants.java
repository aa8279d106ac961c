package io.livemirror.sql.planner;

import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.function.Casts;
import io.livemirror.sql.logical.LogicalNode;
import java.time.ZoneId;

/** Converts a prepared statement's untyped constants in the time zone of its preparation, as PostgreSQL's parser does. */
final class PreparedConstants {
    private PreparedConstants() {}

    static LogicalNode foldConstants(LogicalNode plan, ZoneId timeZone) {
        EvaluationContext context = EvaluationContext.ofTimeZone(timeZone);
        return plan.rewriteExpressions(expression -> Expressions.rewriteBottomUp(
                expression, node -> isZonedConstant(node) ? ConstantFolder.fold(node, context) : node));
    }

    /** A constant such as {@code 'today'} is converted at each execution. */
    private static boolean isZonedConstant(Expression node) {
        return node instanceof Expression.Cast cast
                && cast.operand() instanceof Literal literal
                && literal.type().kind() == TypeKind.UNKNOWN
                && ExpressionProperties.readsTimeZone(cast)
                && !(Literals.toObject(literal) instanceof String text && Casts.isRelativeTime(text));
    }
}
