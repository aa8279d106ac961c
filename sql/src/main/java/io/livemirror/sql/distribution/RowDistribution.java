package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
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
 * @param sourceNames the only sources that can have rows,  or null if any can
 * @param nodeKeys what determines the node of a distributed row
 */
record RowDistribution(
        LogicalNode plan,
        boolean isDistributed,
        List<SourceKey> sourceKeys,
        @Nullable Set<String> sourceNames,
        NodeKeys nodeKeys) {
    static RowDistribution ofGateway(LogicalNode plan) {
        return new RowDistribution(plan, false, List.of(), null, NodeKeys.NONE);
    }

    RowDistribution withPlan(LogicalNode newPlan) {
        return new RowDistribution(newPlan, isDistributed, sourceKeys, sourceNames, nodeKeys);
    }

    boolean hasExchange() {
        return plan.listOperators().stream().anyMatch(Exchange.class::isInstance);
    }

    /** Returns the placement of {@code newPlan}, whose rows have left their sources. */
    RowDistribution withExchangedPlan(LogicalNode newPlan, NodeKeys newKeys) {
        return new RowDistribution(newPlan, true, List.of(), sourceNames, newKeys);
    }

    /** Places {@code plan} beside the data, where its distributed {@code inputs} are. */
    static RowDistribution ofDistributed(
            LogicalNode plan, List<SourceKey> sourceKeys, NodeKeys nodeKeys, List<RowDistribution> inputs) {
        Set<String> sourceNames = new TreeSet<>();
        for (RowDistribution input : inputs) {
            if (input.sourceNames == null) {
                return new RowDistribution(plan, true, sourceKeys, null, nodeKeys);
            }
            sourceNames.addAll(input.sourceNames);
        }
        return new RowDistribution(plan, true, sourceKeys, sourceNames, nodeKeys);
    }

    /** Returns whether {@code value} is the {@code _source} of every row, which an outer join's padding would not be. */
    boolean isSourceColumn(Expression value) {
        return value instanceof ColumnReference column && sourceKeys.contains(new SourceKey(column, false));
    }

    /** Narrows the sources to those that {@code conjuncts} name in a comparison with {@code _source}. */
    RowDistribution restrictSources(List<Expression> conjuncts) {
        for (Expression conjunct : conjuncts) {
            List<Expression> names = switch (conjunct) {
                case Expression.InList inList when isSourceColumn(inList.operand()) -> inList.values();
                case Comparison comparison
                when comparison.operator() == ComparisonOperator.EQUAL && isSourceColumn(comparison.left()) ->
                    List.of(comparison.right());
                default -> List.of();
            };
            if (!names.isEmpty() && names.stream().allMatch(Literal.class::isInstance)) {
                return new RowDistribution(
                        plan,
                        true,
                        sourceKeys,
                        names.stream()
                                .map(name -> new String(((Literal) name).bytesValue(), StandardCharsets.UTF_8))
                                .collect(Collectors.toCollection(TreeSet::new)),
                        nodeKeys);
            }
        }
        return this;
    }
}
