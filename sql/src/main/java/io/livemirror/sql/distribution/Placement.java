package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.LogicalNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A plan with the location of its output rows.
 *
 * @param isDistributed whether the plan runs beside the data instead of on the gateway
 * @param sourceKeys identify the source of a distributed row
 * @param sourceNames the only sources that can have rows, or null if any can
 */
record Placement(
        LogicalNode plan,
        boolean isDistributed,
        List<SourceKey> sourceKeys,
        @Nullable Set<String> sourceNames) {
    static Placement ofGateway(LogicalNode plan) {
        return new Placement(plan, false, List.of(), null);
    }

    Placement withPlan(LogicalNode newPlan) {
        return new Placement(newPlan, isDistributed, sourceKeys, sourceNames);
    }

    /** Places {@code plan} beside the data, where its distributed {@code inputs} are. */
    static Placement ofDistributed(LogicalNode plan, List<SourceKey> sourceKeys, List<Placement> inputs) {
        Set<String> sourceNames = new TreeSet<>();
        for (Placement input : inputs) {
            if (input.sourceNames == null) {
                return new Placement(plan, true, sourceKeys, null);
            }
            sourceNames.addAll(input.sourceNames);
        }
        return new Placement(plan, true, sourceKeys, sourceNames);
    }

    /** Narrows the sources to those that {@code conjuncts} name in a comparison with {@code _source}. */
    Placement restrictSources(List<Expression> conjuncts) {
        for (Expression conjunct : conjuncts) {
            boolean isEquality = conjunct instanceof Expression.InList
                    || (conjunct instanceof Comparison comparison && comparison.operator() == ComparisonOperator.EQUAL);
            List<Expression> operands = isEquality ? Expressions.getChildren(conjunct) : List.of();
            if (isEquality
                    && sourceKeys.contains(new SourceKey(
                            operands.getFirst() instanceof ColumnReference column ? List.of(column) : List.of(),
                            false,
                            false))
                    && operands.stream().skip(1).allMatch(Literal.class::isInstance)) {
                return new Placement(
                        plan,
                        true,
                        sourceKeys,
                        operands.stream()
                                .skip(1)
                                .map(value -> new String(((Literal) value).bytesValue(), StandardCharsets.UTF_8))
                                .collect(Collectors.toCollection(TreeSet::new)));
            }
        }
        return this;
    }
}
