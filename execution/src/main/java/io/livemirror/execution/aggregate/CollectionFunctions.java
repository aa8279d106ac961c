package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.JsonParser;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionResolver;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aggregates that concatenate the rows of a group into a string, an array or a JSON value. */
final class CollectionFunctions {
    private CollectionFunctions() {}

    static Function<Batch, @Nullable Object> createResultFunction(
            AggregateFunction function, List<DataType> types, EvaluationContext context) {
        return switch (function) {
            case STRING_AGG -> CollectionFunctions::joinStrings;
            case ARRAY_AGG -> rows -> listValues(types.getFirst(), rows.columns()[0], rows.rowCount());
            case JSON_AGG, JSONB_AGG -> {
                Evaluator elements = compileToJson(types, 0, context);
                String separator = types.getFirst().kind() == TypeKind.ARRAY ? ", \n " : ", ";
                yield rows -> finishJson(function, "[" + String.join(separator, formatJson(elements, rows)) + "]");
            }
            default -> {
                Evaluator keys = compileToJson(types, 0, context);
                Evaluator values = compileToJson(types, 1, context);
                yield rows -> finishJson(function, joinMembers(types.getFirst(), keys, values, rows));
            }
        };
    }

    private static byte @Nullable [] joinStrings(Batch rows) {
        ColumnVector values = rows.columns()[0];
        ColumnVector separators = rows.columns()[1];
        ByteArrayOutputStream joined = null;
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            if (values.isNull(rowIndex)) {
                continue;
            }
            if (joined == null) {
                joined = new ByteArrayOutputStream();
            } else if (!separators.isNull(rowIndex)) {
                joined.writeBytes(Values.copyBytes(separators, rowIndex));
            }
            joined.writeBytes(Values.copyBytes(values, rowIndex));
            Values.checkByteCount(joined.size());
        }
        return joined == null ? null : joined.toByteArray();
    }

    private static List<@Nullable Object> listValues(DataType type, ColumnVector vector, int rowCount) {
        List<@Nullable Object> values = new ArrayList<>(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            values.add(Values.readNullable(type, vector, rowIndex));
        }
        return values;
    }

    private static Evaluator compileToJson(List<DataType> types, int column, EvaluationContext context) {
        return ExpressionCompiler.compile(
                ExpressionResolver.resolveFunction("to_json", List.of(new ColumnReference(column, types.get(column)))),
                context);
    }

    private static List<String> formatJson(Evaluator toJson, Batch rows) {
        return listValues(DataType.JSON, toJson.evaluate(rows), rows.rowCount()).stream()
                .map(String::valueOf)
                .toList();
    }

    private static String joinMembers(DataType keyType, Evaluator keys, Evaluator values, Batch rows) {
        if (keyType.kind() == TypeKind.ARRAY || keyType.kind() == TypeKind.JSON || keyType.kind() == TypeKind.JSONB) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
        }
        List<String> keyTexts = formatJson(keys, rows);
        List<String> valueTexts = formatJson(values, rows);
        StringJoiner object = new StringJoiner(", ", "{ ", " }");
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            if (rows.columns()[0].isNull(rowIndex)) {
                throw new LivemirrorException(SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
            }
            String key = keyTexts.get(rowIndex);
            object.add((key.startsWith("\"") ? key : JsonValue.quoteString(key)) + " : " + valueTexts.get(rowIndex));
        }
        return object.toString();
    }

    private static Object finishJson(AggregateFunction function, String text) {
        return function == AggregateFunction.JSONB_AGG || function == AggregateFunction.JSONB_OBJECT_AGG
                ? JsonParser.parse(text)
                : text;
    }
}
