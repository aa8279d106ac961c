package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import java.util.List;

/** Binds a TABLESAMPLE clause. */
record SampleBinder(BindingContext context, Scope scope) {
    TableSample bindSample(FromItem.Sample sample) {
        String method = sample.method().name();
        if (!method.equals("system") && !method.equals("bernoulli")) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT, "tablesample method " + method + " does not exist");
        }
        if (sample.arguments().size() != 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                    "tablesample method %s requires 1 argument, not %d"
                            .formatted(method, sample.arguments().size()));
        }
        Expression percent = bindArgument(sample.arguments().getFirst(), DataType.REAL);
        ExpressionNode seed = sample.seed();
        // The optimizer can scan a table twice, so a statement has one seed even without REPEATABLE.
        return seed != null
                ? new TableSample(method.equals("system"), percent, bindArgument(seed, DataType.DOUBLE), 0)
                : new TableSample(
                        method.equals("system"),
                        percent,
                        new Expression.Call("statement_timestamp", List.of(), DataType.TIMESTAMPTZ),
                        context.reads.size());
    }

    private Expression bindArgument(ExpressionNode node, DataType type) {
        Expression value = new ExpressionBinder(context, scope, Clause.ofScalar("TABLESAMPLE")).bindExpression(node);
        if (ExpressionProperties.isVolatile(value)
                || Expressions.containsNode(
                        value,
                        part -> part instanceof Expression.ColumnReference
                                || part instanceof Expression.OuterReference)) {
            throw LivemirrorException.createUnsupported("a column, a subquery or a volatile function in TABLESAMPLE");
        }
        return BindingErrors.runAtPosition(
                node.position(), () -> ConstantFolder.foldImmutable(Coercions.coerceForAssignment(value, type)));
    }
}
