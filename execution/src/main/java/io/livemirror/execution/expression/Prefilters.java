package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression.Call;
import java.util.List;

/**
 * A prefilter is a redundant copy of a condition, on rows for which the condition must not fail. The gateway resolves it
 * once its constants are known, so no other node receives one.
 */
public final class Prefilters {
    public static final String FUNCTION_NAME = "prefilter";

    private Prefilters() {}

    public static Expression createPrefilter(Expression condition) {
        return new Call(FUNCTION_NAME, List.of(condition), DataType.BOOLEAN);
    }

    /** Replaces each prefilter among the conjuncts of {@code folded} with its condition, or omits it if that can still fail. */
    public static Expression resolvePrefilters(Expression folded) {
        List<Expression> conjuncts = Expressions.splitConjuncts(folded);
        if (conjuncts.stream().noneMatch(Prefilters::isPrefilter)) {
            return folded;
        }
        return Expressions.combineConjuncts(conjuncts.stream()
                .filter(conjunct -> !isPrefilter(conjunct) || !canFail(getCondition(conjunct)))
                .map(conjunct -> isPrefilter(conjunct) ? getCondition(conjunct) : conjunct)
                .toList());
    }

    private static boolean isPrefilter(Expression conjunct) {
        return conjunct instanceof Call call && call.name().equals(FUNCTION_NAME);
    }

    private static Expression getCondition(Expression prefilter) {
        return ((Call) prefilter).arguments().getFirst();
    }

    private static boolean canFail(Expression condition) {
        return Expressions.containsNode(
                condition, node -> node instanceof Expression.OuterReference || Expressions.isFallibleOperation(node));
    }
}
