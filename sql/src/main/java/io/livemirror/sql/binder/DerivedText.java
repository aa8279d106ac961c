package io.livemirror.sql.binder;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Locales;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Text that a query computes from values of other types, such as {@code details ->> 'city'}, has its shards' default collation. */
final class DerivedText {
    private DerivedText() {}

    /** Returns the default collation of the mirrored tables in {@code reads}, or null if one of them has none. */
    static @Nullable Collation findDefault(List<RelationRead> reads, RelationLookup lookup) {
        Collation common = null;
        for (RelationRead read : reads) {
            if (read.isInPolicy() || !(read.relation() instanceof Relation.MirroredTable table)) {
                continue;
            }
            Collation collation = table.schema().findSourceDefault();
            if (collation == null && table.isWritable()) {
                continue;
            } else if (collation == null
                    && table.schema().columns().stream().noneMatch(column -> lacksCollation(column.type()))) {
                collation = lookup.findSourceDefault(table.schema().id());
            }
            if (collation == null) {
                return null;
            }
            common = common == null || common.equals(collation) ? collation : Collation.INDETERMINATE;
        }
        return common;
    }

    /** A constant keeps no collation, so that it takes that of the column that it is compared with. */
    static Expression applyDefault(Expression expression, Supplier<@Nullable Collation> defaultCollation) {
        if (!lacksCollation(expression.type())
                || !isDerived(expression)
                || !Expressions.containsNode(expression, DerivedText::isReference)) {
            return expression;
        }
        Collation collation = defaultCollation.get();
        if (collation == null) {
            return expression;
        }
        DataType type = expression.type().withCollation(collation);
        return switch (expression) {
            case Expression.Call call -> new Expression.Call(call.name(), call.arguments(), type);
            case Expression.Cast cast -> new Expression.Cast(cast.operand(), type, cast.explicit());
            default -> Locales.applyCollation(expression, collation);
        };
    }

    /** Returns whether no column in code point order supplies the text of {@code expression}. */
    private static boolean isDerived(Expression expression) {
        return !isReference(expression)
                && Expressions.getChildren(expression).stream()
                        .allMatch(child -> !isText(child.type()) || isDerived(child));
    }

    /** A source's column of type {@code name} is opaque, and has the collation C. */
    private static boolean isText(DataType type) {
        return type.getScalarKind().isString()
                || (type.kind() == TypeKind.OPAQUE && type.formatName().equals("name"));
    }

    private static boolean isReference(Expression expression) {
        return expression instanceof Expression.ColumnReference || expression instanceof Expression.OuterReference;
    }

    private static boolean lacksCollation(DataType type) {
        return type.getScalarKind().isString() && type.getScalarKind() != TypeKind.NAME && type.details() == null;
    }
}
