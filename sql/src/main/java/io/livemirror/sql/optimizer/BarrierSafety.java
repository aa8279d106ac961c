package io.livemirror.sql.optimizer;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Decides which expressions may run on the rows that a view filters. */
final class BarrierSafety {
    /** No later clock or other time zone moves a timestamp of this magnitude out of range. */
    private static final long MAX_SAFE_MICROS = TimeUnit.DAYS.toMicros(365 * 3000);

    static final EvaluationContext CLOCK_CONTEXT = new EvaluationContext() {
        @Override
        public ZoneId getTimeZone() {
            return ZoneOffset.UTC;
        }

        @Override
        public long getTransactionTimestampMicros() {
            return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        }

        @Override
        public Long findSnapshotTimestampMicros() {
            return getTransactionTimestampMicros();
        }
    };

    private BarrierSafety() {}

    /** A subexpression without columns counts too, because its error is raised only if a row reaches it. */
    static boolean canRevealRow(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Expression.OuterReference
                        || (Expressions.isFallibleOperation(node) && !isSafeClockValue(node)));
    }

    /** Recognizes values such as {@code now() - interval '1 day'}, by which a scan prunes row groups. */
    private static boolean isSafeClockValue(Expression node) {
        if (node instanceof Expression.Call call && call.arguments().isEmpty()) {
            return true;
        } else if (node.type().kind().getCategory() != 'D') {
            return false;
        }
        try {
            return ConstantFolder.fold(Coercions.castExplicitly(node, DataType.TIMESTAMP), CLOCK_CONTEXT)
                            instanceof Literal value
                    && value.longValue() > -MAX_SAFE_MICROS
                    && value.longValue() < MAX_SAFE_MICROS;
        } catch (LivemirrorException _) {
            return false;
        }
    }
}
