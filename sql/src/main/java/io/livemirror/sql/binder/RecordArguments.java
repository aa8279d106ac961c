package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Lets a few functions take a whole row, although no type holds one, by converting the row to the value that they need. */
final class RecordArguments {
    private static final Set<String> FUNCTION_NAMES =
            Set.of("count", "to_json", "row_to_json", "to_jsonb", "json_agg", "jsonb_agg");

    /** The types whose equal values are not exactly those with equal {@code jsonb} forms. */
    private static final Set<TypeKind> INEXACT_KEY_KINDS = Set.of(
            TypeKind.INTERVAL,
            TypeKind.JSON,
            TypeKind.JSONB,
            TypeKind.ARRAY,
            TypeKind.CHAR,
            TypeKind.CITEXT,
            TypeKind.OPAQUE);

    /** PostgreSQL's {@code json_agg} starts a new line before each row but the first. */
    private static final String ROW_PREFIX = "\n ";

    private RecordArguments() {}

    static boolean acceptsRecord(String functionName) {
        return FUNCTION_NAMES.contains(functionName);
    }

    static Expression convertArgument(String functionName, NamedColumn argument) {
        if (argument.fields().isEmpty() || functionName.equals("count")) {
            return argument.value();
        }
        // json_build_object would add spaces that the text of a converted row does not have.
        List<Expression> parts = new ArrayList<>();
        for (NamedColumn field : argument.fields()) {
            parts.add(
                    Literal.ofText(!parts.isEmpty() ? "," : functionName.equals("json_agg") ? ROW_PREFIX + "{" : "{"));
            parts.add(convertToJsonText(Literal.ofText(field.name())));
            parts.add(Literal.ofText(":"));
            parts.add(new Expression.Coalesce(
                    List.of(convertToJsonText(field.getScalarValue()), Literal.ofText("null")), DataType.TEXT));
        }
        parts.add(Literal.ofText("}"));
        DataType type = functionName.contains("jsonb") ? DataType.JSONB : DataType.JSON;
        Expression object = Coercions.castExplicitly(ExpressionResolver.resolveFunction("concat", parts), type);
        return new Expression.Case(
                List.of(new Expression.When(new Expression.IsNull(argument.value()), Literal.ofNull(type))),
                object,
                type);
    }

    /** Completes {@code json_agg} of converted rows. */
    static Expression removeFirstRowPrefix(Expression array) {
        return Coercions.castExplicitly(
                ExpressionResolver.resolveFunction(
                        "regexp_replace",
                        List.of(
                                Coercions.castExplicitly(array, DataType.TEXT),
                                Literal.ofText("^\\[" + ROW_PREFIX),
                                Literal.ofText("["))),
                DataType.JSON);
    }

    /** Returns a value that is never null, and is equal for two rows exactly if their {@code fields} are not distinct. */
    static Expression createDistinctKey(List<Expression> fields) {
        for (Expression field : fields) {
            if (INEXACT_KEY_KINDS.contains(field.type().kind())) {
                throw LivemirrorException.createUnsupported(
                        "DISTINCT of a row with a field of type " + field.type().formatName());
            }
        }
        return ExpressionResolver.resolveFunction("jsonb_build_array", fields);
    }

    /** Tests whether all the fields of a composite value are null, or none is. In its text a null field is empty. */
    static Expression createNullTest(Expression composite, boolean isNegated) {
        String field = "(?:\"[^\"]*\"|[^\",])+";
        String pattern = isNegated ? "^\\(" + field + "(?:," + field + ")*\\)$" : "^\\(,*\\)$";
        Expression matches = ExpressionResolver.resolveOperator(
                "~", Coercions.castExplicitly(composite, DataType.TEXT), Literal.ofText(pattern));
        return new Expression.Coalesce(List.of(matches, Literal.ofBoolean(!isNegated)), DataType.BOOLEAN);
    }

    private static Expression convertToJsonText(Expression value) {
        return Coercions.castExplicitly(ExpressionResolver.resolveFunction("to_json", List.of(value)), DataType.TEXT);
    }
}
