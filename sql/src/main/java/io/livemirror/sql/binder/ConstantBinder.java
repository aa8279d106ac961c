package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeNames;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.TypeName;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Binds the types and the constant expressions of statements that are not queries. */
public final class ConstantBinder {
    private static final RelationLookup NO_RELATIONS = new RelationLookup() {
        @Override
        public @Nullable Relation findRelation(@Nullable String schemaName, String name) {
            return null;
        }

        @Override
        public RelationStatistics getStatistics(int tableId) {
            return new RelationStatistics(0, Map.of());
        }

        @Override
        public int getSourceCount() {
            return 0;
        }
    };

    private ConstantBinder() {}

    public static DataType resolveType(TypeName name) {
        DataType type = BindingErrors.runAtPosition(
                name.position(), () -> TypeNames.resolveType(name.name(), name.modifiers()));
        return name.isArray() ? DataType.ofArray(type) : type;
    }

    /** Resolves a name in a query, which can also be that of a source's type, which {@code sourceTypes} finds by schema and name. */
    public static DataType resolveType(
            TypeName name, BiFunction<@Nullable String, String, @Nullable DataType> sourceTypes) {
        DataType type = TypeNames.isBuiltIn(name.name()) && !name.name().equals("money")
                ? null
                : sourceTypes.apply(name.schemaName(), name.name());
        return type == null ? resolveType(name) : name.isArray() ? DataType.ofArray(type) : type;
    }

    /** Returns {@code type} with the collation of a COLLATE clause, or unchanged if {@code collationName} is null. */
    public static DataType applyCollation(DataType type, @Nullable String collationName) {
        if (collationName == null) {
            return type;
        }
        Collation collation = Collation.findByName(collationName);
        if (collation == null) {
            throw LivemirrorException.createUnsupported("collation \"" + collationName + "\"");
        }
        type.refuseIfOpaque("COLLATE");
        DataType collated = type.withCollation(collation);
        if (collated.findCollation() == null) {
            throw new LivemirrorException(
                    SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type.formatName());
        }
        return collated;
    }

    /** Binds a column default or an argument of EXECUTE, and converts it to {@code type} as an assignment does. */
    public static Expression bindConstant(ExpressionNode node, DataType type) {
        return bindConstant(node, type, NO_RELATIONS);
    }

    /** A cast in {@code node} can name the source types of {@code lookup}. */
    public static Expression bindConstant(ExpressionNode node, DataType type, RelationLookup lookup) {
        BindingContext context = new BindingContext(lookup, List.of());
        Expression value = new ExpressionBinder(context, Scope.EMPTY, Clause.CONSTANT).bindExpression(node);
        if (!context.parameters.isEmpty()) {
            throw BindingErrors.createError(
                    SqlState.UNDEFINED_PARAMETER, node.position(), "a constant expression cannot have parameters");
        }
        return BindingErrors.runAtPosition(node.position(), () -> Coercions.coerceForAssignment(value, type));
    }
}
