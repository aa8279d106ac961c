package io.livemirror.execution.expression;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeModifiers;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.function.ParameterType;
import java.util.List;

/** Coerces two operands so that they can be compared, as PostgreSQL's comparison operators would. */
final class ComparisonResolver {
    /** The members of a family compare with each other directly, as the last of the two would. */
    private static final List<List<String>> FAMILIES = List.of(
            List.of("int2", "int4", "int8"),
            List.of("float4", "float8"),
            List.of("date", "timestamp", "timestamptz"),
            List.of("name", "text"),
            List.of("numeric"),
            List.of("bpchar"),
            List.of("\"char\""),
            List.of("bool"),
            List.of("time"),
            List.of("interval"),
            List.of("uuid"),
            List.of("bytea"),
            List.of("jsonb"),
            List.of("oid"),
            List.of("citext"),
            List.of("money"),
            List.of("inet"),
            List.of("anyenum"),
            List.of("anyarray"));

    private static final List<List<ParameterType>> CANDIDATES = FAMILIES.stream()
            .flatMap(family -> family.stream()
                    .flatMap(left -> family.stream()
                            .map(right -> List.of(ParameterType.parse(left), ParameterType.parse(right)))))
            .toList();

    private ComparisonResolver() {}

    static Comparison resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
        Collation collation =
                Locales.fromOperands(List.of(left.type(), right.type())).collation();
        if (collation == null || !operator.dependsOnOrder()) {
            return coerceOperands(operator, left, right);
        }
        Comparison plain = coerceOperands(operator, left, right);
        return new Comparison(operator, applyOrder(plain.left(), collation), applyOrder(plain.right(), collation));
    }

    /** Leaves an operand that has the order of {@code collation} unchanged, so that a scan recognizes it. */
    private static Expression applyOrder(Expression operand, Collation collation) {
        Collation own = operand.type().findCollation();
        return collation.sortsByCodePoint() && (own == null || own.sortsByCodePoint())
                ? operand
                : Locales.applyCollation(operand, collation);
    }

    private static Comparison coerceOperands(ComparisonOperator operator, Expression left, Expression right) {
        String symbol = OverloadResolver.isOperator(operator.getSymbol()) ? operator.getSymbol() : "=";
        List<DataType> parameterTypes = resolveParameterTypes(symbol, left, right);
        DataType leftType = parameterTypes.getFirst().removeCollation();
        DataType rightType = parameterTypes.getLast().removeCollation();
        if (leftType.kind() == TypeKind.CHAR) {
            Expression leftOperand = removePadding(left);
            Expression rightOperand = removePadding(right);
            return leftOperand.type().kind() == rightOperand.type().kind()
                    ? new Comparison(operator, leftOperand, rightOperand)
                    : new Comparison(
                            operator,
                            Coercions.coerceImplicitly(leftOperand, DataType.TEXT),
                            Coercions.coerceImplicitly(rightOperand, DataType.TEXT));
        }
        Expression leftOperand = coerceOperand(left, leftType);
        Expression rightOperand = coerceOperand(right, rightType);
        if (!leftType.equals(rightType)
                && !leftType.kind().isInteger()
                && !leftType.kind().isString()) {
            DataType common = Coercions.canCoerceImplicitly(leftType, rightType) ? rightType : leftType;
            return new Comparison(
                    operator,
                    Coercions.coerceArgument(leftOperand, common),
                    Coercions.coerceArgument(rightOperand, common));
        }
        return new Comparison(operator, leftOperand, rightOperand);
    }

    /** Returns the two operand types of the operator that PostgreSQL selects. */
    static List<DataType> resolveParameterTypes(String symbol, Expression left, Expression right) {
        List<ParameterType> parameters = CANDIDATES.get(
                OverloadResolver.selectCandidate(symbol, List.of(left.type(), right.type()), CANDIDATES));
        DataType elementType =
                ExpressionResolver.checkComparable(CallResolver.resolveElementType(parameters, List.of(left, right)));
        Locales locales = Locales.fromOperands(List.of(left.type(), right.type()));
        return parameters.stream()
                .map(parameter -> locales.applyToType(parameter.resolveType(elementType)))
                .toList();
    }

    private static Expression coerceOperand(Expression operand, DataType type) {
        return operand.type().kind() == TypeKind.VARCHAR && type.kind() == TypeKind.TEXT
                ? operand
                : Coercions.coerceArgument(operand, type);
    }

    /** Returns the operand without trailing spaces: as character(n) if it is one or is a constant, else as text. */
    private static Expression removePadding(Expression operand) {
        if (operand.type().kind() == TypeKind.CHAR && operand.type().precision() != DataType.UNSPECIFIED) {
            return operand;
        }
        Expression padded = Coercions.coerceImplicitly(operand, DataType.of(TypeKind.CHAR));
        if (padded instanceof Literal literal && Literals.toObject(literal) instanceof String text) {
            return Literals.fromObject(
                    new DataType(TypeKind.CHAR, Math.max(text.length(), 1), 0), TypeModifiers.removePadding(text));
        }
        return Coercions.coerceImplicitly(padded, DataType.TEXT);
    }
}
