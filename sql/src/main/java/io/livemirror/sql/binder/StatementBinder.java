package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;

/** Binds a whole query. */
public final class StatementBinder {
    /** A bound query with what the later phases and the session need to know about it. */
    public record BoundStatement(
            BoundQuery query,
            List<DataType> parameterTypes,
            List<RelationRead> reads,
            List<ViewExpansion.DroppedColumn> droppedColumns,
            ColumnAllocator allocator) {}

    /** PostgreSQL's limit. */
    private static final int MAX_RESULT_COLUMN_COUNT = 1664;

    private StatementBinder() {}

    public static BoundStatement bindStatement(
            Query query, List<DataType> declaredParameterTypes, RelationLookup lookup) {
        BindingContext context = new BindingContext(lookup, declaredParameterTypes);
        BoundQuery bound = Coercions.runWithParameterListener(
                context.parameters::inferType,
                () -> context.bindWithInitialQueries(() -> new QueryBinder(context).bindQuery(query, Scope.EMPTY)));
        if (bound.columns().size() > MAX_RESULT_COLUMN_COUNT) {
            throw new LivemirrorException(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_RESULT_COLUMN_COUNT + " entries");
        }
        List<DataType> parameterTypes = context.parameters.isEmpty()
                ? List.of()
                : context.parameters.resolveTypes(bound.plan().listExpressions());
        if (!parameterTypes.equals(declaredParameterTypes)) {
            // Uses that preceded a parameter's inference must see the same type.
            return bindStatement(query, parameterTypes, lookup);
        }
        return new BoundStatement(
                bound, parameterTypes, List.copyOf(context.reads), context.droppedColumns, context.allocator);
    }
}
