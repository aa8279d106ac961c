package io.livemirror.execution.executor;

import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Prefilters;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.join.HashJoin;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.scan.PinnedSource;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the enclosing plan nodes have bound for a subtree. Immutable.
 *
 * @param sessionContext folds parameters and stable functions; null in a fragment, where they are already folded
 * @param deferredCtes the WITH queries whose side effect or error only a scan causes
 * @param sharedJoins joins whose tables are already built, by the identity of their nodes
 */
record ExecutionScope(
        @Nullable EvaluationContext sessionContext,
        List<PinnedSource> sources,
        Map<Integer, Expression> references,
        Map<Integer, RowBuffer> ctes,
        Map<Integer, Supplier<RowBuffer>> deferredCtes,
        IdentityHashMap<Join, HashJoin> sharedJoins) {
    ExecutionScope withSource(PinnedSource source, IdentityHashMap<Join, HashJoin> joins) {
        return new ExecutionScope(sessionContext, List.of(source), references, ctes, deferredCtes, joins);
    }

    ExecutionScope withCte(int cteId, RowBuffer rows) {
        Map<Integer, RowBuffer> extended = new HashMap<>(ctes);
        extended.put(cteId, rows);
        return new ExecutionScope(sessionContext, sources, references, extended, deferredCtes, sharedJoins);
    }

    ExecutionScope withDeferredCte(int cteId, Supplier<RowBuffer> rows) {
        Map<Integer, Supplier<RowBuffer>> extended = new HashMap<>(deferredCtes);
        extended.put(cteId, rows);
        return new ExecutionScope(sessionContext, sources, references, ctes, extended, sharedJoins);
    }

    RowBuffer getCte(int cteId) {
        Supplier<RowBuffer> deferred = deferredCtes.get(cteId);
        return deferred != null ? deferred.get() : Objects.requireNonNull(ctes.get(cteId));
    }

    ExecutionScope withReferences(List<Integer> referenceIds, List<? extends Expression> values) {
        Map<Integer, Expression> extended = new HashMap<>(references);
        for (int index = 0; index < values.size(); index++) {
            extended.put(referenceIds.get(index), values.get(index));
        }
        return new ExecutionScope(sessionContext, sources, extended, ctes, deferredCtes, sharedJoins);
    }

    /** Replaces the parameters, stable functions and bound outer references of {@code expression} with literals. */
    Expression bindExpression(Expression expression) {
        Expression folded =
                sessionContext == null ? expression : ConstantFolder.foldForExecution(expression, sessionContext);
        if (references.isEmpty() || !Expressions.containsNode(folded, OuterReference.class::isInstance)) {
            return Prefilters.resolvePrefilters(folded);
        }
        Expression substituted = Expressions.rewriteBottomUp(
                folded,
                node -> node instanceof OuterReference reference && references.containsKey(reference.id())
                        ? references.get(reference.id())
                        : node);
        return Prefilters.resolvePrefilters(ConstantFolder.foldForExecution(substituted, null));
    }

    /** Returns a copy of {@code node} with its own expressions bound, and the same inputs. */
    <T extends PlanNode> T bindNode(T node, Class<T> nodeClass) {
        return nodeClass.cast(new PlanRewriter(input -> input, this::bindExpression).rewriteNode(node));
    }
}
