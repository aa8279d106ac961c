package io.livemirror.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface FromItem {
    /** {@code columnTypes} is empty unless the alias has a column definition list. */
    record Alias(String name, List<String> columnNames, List<TypeName> columnTypes) {}

    record Table(
            QualifiedName name,
            @Nullable Alias alias,
            @Nullable Sample sample) implements FromItem {
        public Table(QualifiedName name, @Nullable Alias alias) {
            this(name, alias, null);
        }
    }

    /** A TABLESAMPLE clause. {@code seed} is the argument of REPEATABLE. */
    record Sample(
            QualifiedName method,
            List<ExpressionNode> arguments,
            @Nullable ExpressionNode seed) {}

    record Subquery(Query query, boolean lateral, @Nullable Alias alias) implements FromItem {}

    /** One or more function calls, whose rows are paired by ordinal. */
    record Functions(
            List<ExpressionNode> calls,
            boolean withOrdinality,
            @Nullable Alias alias) implements FromItem {}

    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    /** A join. A cross join is an inner join with no condition. */
    record Join(
            JoinKind kind,
            FromItem left,
            FromItem right,
            @Nullable ExpressionNode condition,
            List<String> usingColumns,
            boolean natural,
            @Nullable Alias alias,
            int position)
            implements FromItem {}
}
