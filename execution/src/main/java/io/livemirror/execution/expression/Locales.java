package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression.Cast;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The collation and the money format that an operation takes from its operands, and passes on to its result. */
public record Locales(
        @Nullable Collation collation, @Nullable DataType moneyType) {
    /** Fails with 0A000 if the operands disagree. */
    static Locales fromOperands(List<DataType> types) {
        Collation collation = null;
        DataType moneyType = null;
        for (DataType type : types) {
            if (type.details() instanceof Collation other) {
                collation = collation == null ? other : combineCollations(collation, other);
            } else if (type.getScalarKind() == TypeKind.MONEY) {
                if (moneyType != null && !Objects.equals(moneyType.details(), type.details())) {
                    throw LivemirrorException.createUnsupported(
                            "combining money values with different lc_monetary settings");
                }
                moneyType = type;
            }
        }
        return new Locales(collation, moneyType);
    }

    /** As in PostgreSQL, a database's default yields to any other collation. */
    private static Collation combineCollations(Collation first, Collation second) {
        if (first.equals(second)) {
            return first;
        } else if (first.isSourceDefault() && second.isSourceDefault()) {
            return Collation.INDETERMINATE;
        } else if (second.isSourceDefault()) {
            return combineCollations(second, first);
        } else if (first.isSourceDefault()) {
            return second.name().equals(Collation.DEFAULT_NAME) ? first : second;
        }
        throw LivemirrorException.createUnsupported(
                "combining collations \"%s\" and \"%s\"".formatted(first.name(), second.name()));
    }

    /** Returns {@code type} as overloads name it: without modifiers, collation or money format. */
    static DataType toPlainType(DataType type) {
        return type.details() instanceof NamedType
                ? type
                : type.removeModifiers().withDetails(null);
    }

    /** Gives {@code expression} the {@code collation} if its type can have one. Null is the database's collation. */
    public static Expression applyCollation(Expression expression, @Nullable Collation collation) {
        DataType type = expression.type().withCollation(collation);
        return expression instanceof Cast cast && cast.operand().type().equals(type)
                ? cast.operand()
                : Coercions.coerceImplicitly(expression, type);
    }

    DataType applyToType(DataType type) {
        return type.getScalarKind() == TypeKind.MONEY && moneyType != null
                ? type.withDetails(moneyType.details())
                : type.withCollation(collation);
    }

    /** Coerces an operand as {@link Coercions#coerceArgument} does, to the plain {@code type} with these locales. */
    Expression coerceOperand(Expression operand, DataType type) {
        return applyCollation(Coercions.coerceArgument(operand, applyToType(type)), collation);
    }
}
