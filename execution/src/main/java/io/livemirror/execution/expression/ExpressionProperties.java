package io.livemirror.execution.expression;

import io.livemirror.core.type.NamedZone;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.function.Casts;
import java.util.Set;

/** What the value of an expression depends on, besides its input columns. */
public final class ExpressionProperties {
    /** Functions that PostgreSQL declares stable because of settings that are fixed here, such as the locale. */
    private static final Set<String> STABLE_FUNCTION_NAMES = Set.of(
            "array_to_json",
            "array_to_string",
            "concat",
            "concat_ws",
            "convert_from",
            "convert_to",
            "format",
            "json_build_array",
            "json_build_object",
            "jsonb_build_array",
            "jsonb_build_object",
            "to_char",
            "to_date",
            "to_json",
            "to_jsonb");

    private ExpressionProperties() {}

    /** Returns whether two evaluations on the same row can differ. */
    public static boolean isVolatile(Expression expression) {
        return Expressions.containsNode(expression, ExpressionProperties::isVolatileNode);
    }

    /** Returns whether an evaluation can act on a session, as {@code set_config} does, and so matters even if its value does not. */
    public static boolean hasSideEffect(Expression expression) {
        return Expressions.containsNode(expression, ExpressionProperties::isSideEffectNode);
    }

    public static boolean isSideEffectNode(Expression node) {
        return isVolatileNode(node) && readsSession(node);
    }

    /** Returns whether the value depends only on the input columns: not on parameters, the session or its time zone. */
    public static boolean isImmutable(Expression expression) {
        return !Expressions.containsNode(expression, node -> !isImmutableNode(node));
    }

    /** Returns whether the expression still reads the session after constant folding, and so must run on its node. */
    public static boolean requiresSession(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> readsSession(node) && Expressions.containsNode(node, ExpressionProperties::variesByRow));
    }

    /** Returns whether PostgreSQL leaves a part of the expression to execution although it is immutable here. */
    static boolean hasStableCall(Expression expression) {
        return Expressions.containsNode(expression, node -> switch (node) {
            case Call call -> STABLE_FUNCTION_NAMES.contains(call.name());
            case Cast cast ->
                cast.type().kind() == TypeKind.MONEY
                        || cast.operand().type().kind() == TypeKind.MONEY
                        || (isCategory(cast, "S") && isCategory(cast.operand(), "DTAE"))
                        || (isCategory(cast, "DTAE") && isCategory(cast.operand(), "S"));
            default -> false;
        });
    }

    /** The categories are those of {@code pg_type}: S for strings, D for dates and times, T for intervals, A for arrays, E for enums. */
    private static boolean isCategory(Expression node, String categories) {
        return categories.indexOf(node.type().kind().getCategory()) >= 0;
    }

    private static boolean variesByRow(Expression node) {
        return node instanceof ColumnReference || node instanceof OuterReference || isVolatileNode(node);
    }

    /** Returns whether {@code node} itself, whatever its children do, depends only on their values. */
    static boolean isImmutableNode(Expression node) {
        if (node instanceof Parameter || node instanceof OuterReference || readsSession(node) || isVolatileNode(node)) {
            return false;
        }
        if (node instanceof ArrayComparison comparison) {
            return isImmutable(comparison.predicate());
        }
        return !readsTimeZone(node);
    }

    /** Returns whether {@code node} itself can convert a value with the session's time zone. */
    public static boolean readsTimeZone(Expression node) {
        if (node instanceof ArrayComparison comparison) {
            return Expressions.containsNode(comparison.predicate(), ExpressionProperties::readsTimeZone);
        }
        boolean mayUseZone =
                (node instanceof Call call && !ignoresSessionZone(call) && !readsSession(call) && !isVolatileNode(call))
                        || node instanceof Cast;
        return mayUseZone
                && (hasTimeZone(node)
                        || Expressions.getChildren(node).stream().anyMatch(ExpressionProperties::hasTimeZone));
    }

    /** Returns whether a call that involves a timestamptz names its own zone, or needs none. */
    private static boolean ignoresSessionZone(Call call) {
        int argumentCount = call.arguments().size();
        return switch (call.name()) {
            case "date_bin", "isfinite", "greatest", "least", "array", "array_element" -> true;
            case "to_timestamp" -> argumentCount == 1;
            case "timezone" ->
                argumentCount == 2 && isFixedZone(call.arguments().getFirst());
            case "date_trunc", "date_add", "date_subtract" ->
                argumentCount == 3 && isFixedZone(call.arguments().getLast());
            default -> call.name().equals("-") && call.type().kind() == TypeKind.INTERVAL;
        };
    }

    private static boolean isFixedZone(Expression zone) {
        return zone.type().kind() == TypeKind.INTERVAL
                || (zone instanceof Literal literal
                        && !(Literals.toObject(literal) instanceof String name && NamedZone.dependsOnSession(name)));
    }

    private static boolean hasTimeZone(Expression node) {
        return node.type().getScalarKind() == TypeKind.TIMESTAMPTZ || OpaqueType.usesTimeZone(node.type());
    }

    static boolean readsSession(Expression node) {
        if (node instanceof Cast cast) {
            TypeKind kind = cast.type().getScalarKind();
            boolean isRelativeTime = kind.getCategory() == 'D'
                    && cast.operand() instanceof Literal literal
                    && Literals.toObject(literal) instanceof String text
                    && Casts.isRelativeTime(text);
            return isRelativeTime || kind.isOidAlias();
        }
        return node instanceof Call call
                && CallResolver.findDefinition(call).volatility().readsSession();
    }

    static boolean isVolatileNode(Expression node) {
        return node instanceof Call call
                && CallResolver.findDefinition(call).volatility().isVolatile();
    }
}
