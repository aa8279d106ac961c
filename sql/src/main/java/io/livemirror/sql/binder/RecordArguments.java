package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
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
            Set.of("count", "to_json", "row_to_json", "to_jsonb", "jsonb_agg");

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
            parts.add(Literal.ofText(parts.isEmpty() ? "{" : ","));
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

    private static Expression convertToJsonText(Expression value) {
        return Coercions.castExplicitly(ExpressionResolver.resolveFunction("to_json", List.of(value)), DataType.TEXT);
    }
}
