package io.livemirror.definition.ddl;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.relation.Constants;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.ast.DefinitionStatement.ColumnDefinition;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.binder.ConstantBinder;
import io.livemirror.sql.parser.SqlParser;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Produces the stored SQL of a writable column's default. As in PostgreSQL, each statement evaluates it and converts the result to the
 * column's current type, whereas a string constant keeps the value that it had at the definition.
 */
final class DefaultExpressions {
    private DefaultExpressions() {}

    /** Returns null if {@code column}, whose type is {@code type}, has no default. */
    static @Nullable String formatDefault(ColumnDefinition column, DataType type, EvaluationContext context) {
        ExpressionNode node = column.defaultValue();
        if (node == null) {
            if (TableStatements.isSerial(column)) {
                throw LivemirrorException.createUnsupported("the serial type of column \"" + column.name() + "\"");
            }
            return null;
        }
        return formatDefault(column.name(), node, Objects.requireNonNull(column.defaultSql()), type, context);
    }

    /** {@code sql} is the text of {@code node}. */
    static String formatDefault(
            String columnName, ExpressionNode node, String sql, DataType type, EvaluationContext context) {
        Expression value = ConstantBinder.bindConstant(node, type);
        if (ExpressionProperties.isVolatile(value)) {
            throw LivemirrorException.createUnsupported(
                    "a volatile function in the default of column \"" + columnName + "\"");
        }
        // Only these types round a string while they read it.
        if ((type.kind() == TypeKind.REAL || type.kind() == TypeKind.INTERVAL)
                && node instanceof ExpressionNode.Constant constant
                && constant.kind() == ExpressionNode.ConstantKind.STRING) {
            return sql + "::" + type.formatName();
        }
        Map<String, List<String>> valuesByText = resolveTimeConstants(value, context);
        List<String> texts = new ArrayList<>();
        return SqlParser.replaceStrings(sql, text -> {
            List<String> values = valuesByText.getOrDefault(text, List.of(text));
            texts.add(text);
            if (Set.copyOf(values).size() > 1
                    || (!values.contains(text) && Collections.frequency(texts, text) > values.size())) {
                throw LivemirrorException.createUnsupported(
                        "one string constant with several types in the default of column \"" + columnName + "\"");
            }
            return values.getFirst();
        });
    }

    /** Returns, for each use of a string as a date or time, a text that depends on neither the clock nor the time zone. */
    private static Map<String, List<String>> resolveTimeConstants(Expression value, EvaluationContext context) {
        Map<String, List<String>> valuesByText = new HashMap<>();
        Expressions.visitNodes(value, node -> {
            if (node instanceof Expression.Cast cast
                    && cast.type().getScalarKind().getCategory() == 'D'
                    && cast.operand() instanceof Literal literal
                    && literal.type().kind() == TypeKind.UNKNOWN
                    && Literals.toObject(literal) instanceof String text) {
                DataType type = cast.type().removeModifiers();
                Literal resolved = Constants.evaluateExpression(Coercions.castExplicitly(literal, type), context);
                valuesByText
                        .computeIfAbsent(text, _ -> new ArrayList<>())
                        .add(new String(
                                TextFormat.format(type, Literals.toVector(resolved, 1), 0, ZoneOffset.UTC),
                                StandardCharsets.UTF_8));
            }
        });
        return valuesByText;
    }
}
