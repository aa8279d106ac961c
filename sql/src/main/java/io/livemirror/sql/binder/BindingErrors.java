package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import java.util.function.Supplier;

/** Creates the errors that several binders share. */
final class BindingErrors {
    private BindingErrors() {}

    static LivemirrorException createError(SqlState state, int position, String message) {
        return new LivemirrorException(state, message, position, null);
    }

    /** Runs {@code action}, and gives {@code position} to an error that has none. */
    static <T> T runAtPosition(int position, Supplier<T> action) {
        try {
            return action.get();
        } catch (LivemirrorException exception) {
            throw addPosition(exception, position);
        }
    }

    static LivemirrorException addPosition(LivemirrorException exception, int position) {
        return exception.getPosition() != 0
                ? exception
                : new LivemirrorException(exception.getSqlState(), exception.getMessage(), position, exception);
    }

    /** Returns {@code key} with an unknown type resolved, if rows can be sorted or grouped by it. */
    static Expression checkComparable(Expression key) {
        Expression resolved = Coercions.resolveUnknown(key);
        ExpressionResolver.checkComparable(resolved.type());
        return resolved;
    }
}
