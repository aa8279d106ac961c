package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.function.FunctionRegistry;
import io.livemirror.execution.function.ParameterType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The citext extension's overloads, each defined by a call of text functions, as in the extension itself. */
final class CitextCalls {
    private static final List<String> OPERATOR_PARAMETERS = List.of("citext citext", "citext text");
    private static final List<String> REGEX_PARAMETERS = List.of("citext citext", "citext citext text");

    private CitextCalls() {}

    /** Returns the parameters of each overload of {@code name}. */
    private static List<List<ParameterType>> listOverloads(String name) {
        List<String> overloads = switch (name) {
            case "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*" -> OPERATOR_PARAMETERS;
            case "regexp_match", "regexp_matches", "regexp_split_to_array", "regexp_split_to_table" -> REGEX_PARAMETERS;
            case "regexp_replace" -> List.of("citext citext text", "citext citext text text");
            case "strpos" -> List.of("citext citext");
            case "replace" -> List.of("citext citext citext");
            case "split_part" -> List.of("citext citext int4");
            case "translate" -> List.of("citext citext text");
            default -> List.of();
        };
        return overloads.stream()
                .map(names -> Arrays.stream(names.split(" "))
                        .map(ParameterType::parse)
                        .toList())
                .toList();
    }

    /** Returns the definition of the overload that {@code arguments} select, or null if they select another function. */
    static @Nullable Call findExpansion(String name, List<Expression> arguments) {
        if (arguments.stream().noneMatch(argument -> argument.type().kind() == TypeKind.CITEXT)) {
            return null;
        }
        List<List<ParameterType>> overloads = listOverloads(name);
        if (overloads.isEmpty()) {
            return null;
        }
        List<List<ParameterType>> candidates = new ArrayList<>(overloads);
        FunctionRegistry.getOverloads(name)
                .forEach(overload -> candidates.add(overload.signature().parameters()));
        int overloadIndex = OverloadResolver.selectCandidate(name, CallResolver.getTypes(arguments), candidates);
        if (overloadIndex >= overloads.size()) {
            return null;
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : arguments) {
            boolean isIndex = name.equals("split_part") && operands.size() == 2;
            // An untyped parameter gets the overload's type, which its other uses then have.
            DataType declaredType =
                    overloads.get(overloadIndex).get(operands.size()).resolveType(DataType.UNKNOWN);
            boolean isUntypedParameter = Coercions.findUntypedParameter(argument) != null;
            operands.add(Coercions.coerceImplicitly(
                    isUntypedParameter ? Coercions.coerceImplicitly(argument, declaredType) : argument,
                    isIndex
                            ? DataType.INTEGER
                            : DataType.TEXT.withCollation(argument.type().findCollation())));
        }
        return expandCall(name, operands);
    }

    private static Call expandCall(String name, List<Expression> operands) {
        Expression text = operands.get(0);
        Expression pattern = operands.get(1);
        Expression last = operands.getLast();
        if (OverloadResolver.isOperator(name)) {
            return createCall(name.endsWith("*") ? name : name + "*", text, pattern);
        }
        return switch (name) {
            case "strpos" -> createCall(name, createCall("lower", text), createCall("lower", pattern));
            case "replace" -> createCall("regexp_replace", text, quotePattern(pattern), last, Literal.ofText("gi"));
            case "split_part" ->
                createCall(
                        "array_element",
                        createCall("regexp_split_to_array", text, quotePattern(pattern), Literal.ofText("i")),
                        last);
            case "translate" ->
                createCall(
                        name,
                        createCall(name, text, createCall("lower", pattern), last),
                        createCall("upper", pattern),
                        last);
            default -> {
                // The caller's option c overrides an earlier i.
                int flagsIndex = name.equals("regexp_replace") ? 3 : 2;
                List<Expression> arguments = new ArrayList<>(operands.subList(0, flagsIndex));
                arguments.add(
                        operands.size() > flagsIndex
                                ? createCall("||", Literal.ofText("i"), last)
                                : Literal.ofText("i"));
                yield CallResolver.resolveCall(name, arguments);
            }
        };
    }

    private static Call quotePattern(Expression text) {
        return createCall("||", Literal.ofText("***="), text);
    }

    private static Call createCall(String name, Expression... arguments) {
        return CallResolver.resolveCall(name, List.of(arguments));
    }
}
