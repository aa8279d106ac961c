package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.function.FunctionDefinition;
import io.livemirror.execution.function.FunctionRegistry;
import io.livemirror.execution.function.ParameterType;
import io.livemirror.execution.function.ParameterType.Polymorphic;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.execution.function.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Binds a call to a definition in the {@link FunctionRegistry}. */
final class CallResolver {
    private static final int MAX_CACHED_CALLS = 10_000;
    private static final Map<CallTypes, FunctionDefinition> DEFINITIONS = new ConcurrentHashMap<>();

    private record CallTypes(String name, List<DataType> argumentTypes) {}

    private CallResolver() {}

    static List<DataType> getTypes(List<Expression> expressions) {
        return expressions.stream().map(Expression::type).toList();
    }

    /** Returns the call with its arguments coerced to the parameters of the overload that they select. */
    static Call resolveCall(String name, List<Expression> arguments) {
        Call expansion = CitextCalls.findExpansion(name, arguments);
        if (expansion != null) {
            return expansion;
        }
        Signature signature = findDefinition(name, arguments).signature();
        List<ParameterType> parameters = signature.expandParameters(arguments.size());
        DataType elementType = resolveElementType(parameters, arguments);
        DataType resultType = signature.results().getFirst().resolveType(elementType);
        // A function such as json_build_object only prints its arguments, so their locales need not agree.
        boolean usesLocales = resultType.kind().isString() || !parameters.contains(Polymorphic.ANY);
        Locales locales = Locales.fromOperands(usesLocales ? getTypes(arguments) : List.of());
        List<Expression> coerced = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            ParameterType parameter = parameters.get(index);
            Expression argument = arguments.get(index);
            coerced.add(
                    parameter == Polymorphic.ANY
                            ? Coercions.resolveUnknown(argument)
                            : locales.coerceOperand(argument, parameter.resolveType(elementType)));
        }
        return new Call(name, coerced, locales.applyToType(resultType));
    }

    static DataType resolveElementType(List<ParameterType> parameters, List<Expression> arguments) {
        DataType elementType =
                Objects.requireNonNull(OverloadResolver.findElementType(parameters, getTypes(arguments)));
        if (elementType.kind() == TypeKind.UNKNOWN
                && parameters.stream()
                        .anyMatch(parameter -> parameter instanceof Polymorphic && parameter != Polymorphic.ANY)) {
            throw new LivemirrorException(
                    SqlState.DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        }
        return elementType;
    }

    static FunctionDefinition findDefinition(Call call) {
        return findDefinition(call.name(), call.arguments());
    }

    private static FunctionDefinition findDefinition(String name, List<Expression> arguments) {
        if (DEFINITIONS.size() > MAX_CACHED_CALLS) {
            DEFINITIONS.clear();
        }
        CallTypes key = new CallTypes(name, getTypes(arguments));
        FunctionDefinition definition = DEFINITIONS.get(key);
        if (definition == null) {
            definition = selectDefinition(name, key.argumentTypes());
            DEFINITIONS.put(key, definition);
        }
        return definition;
    }

    /** Fails as PostgreSQL does if only the elements of a call such as array_replace have a type, and that is an array. */
    private static void checkArrayTypeExists(List<ParameterType> parameters, List<DataType> argumentTypes) {
        List<DataType> knownTypes = argumentTypes.stream()
                .filter(type -> type.kind() != TypeKind.UNKNOWN)
                .distinct()
                .toList();
        int arrayIndex = parameters.indexOf(Polymorphic.ANYCOMPATIBLEARRAY);
        if (arrayIndex >= 0
                && parameters.contains(Polymorphic.ANYCOMPATIBLE)
                && argumentTypes.get(arrayIndex).kind() == TypeKind.UNKNOWN
                && knownTypes.size() == 1
                && knownTypes.getFirst().kind() == TypeKind.ARRAY) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT,
                    "could not find array type for data type "
                            + knownTypes.getFirst().formatName());
        }
    }

    private static FunctionDefinition selectDefinition(String name, List<DataType> argumentTypes) {
        List<FunctionDefinition> overloads = FunctionRegistry.getOverloads(name);
        if (overloads.isEmpty() && PostgresNames.isFunction(name)) {
            throw LivemirrorException.createUnsupported("function " + name);
        }
        List<List<ParameterType>> candidates = overloads.stream()
                .map(overload -> overload.signature().expandParameters(argumentTypes.size()))
                .toList();
        if (candidates.size() == 1 && candidates.getFirst().size() == argumentTypes.size()) {
            checkArrayTypeExists(candidates.getFirst(), argumentTypes);
        }
        FunctionDefinition definition =
                overloads.get(OverloadResolver.selectCandidate(name, argumentTypes, candidates));
        if (definition.kernelFactory() == null && definition.rowGenerator() == null) {
            throw LivemirrorException.createUnsupported((OverloadResolver.isOperator(name) ? "operator " : "function ")
                    + OverloadResolver.formatCall(name, argumentTypes));
        }
        return definition;
    }
}
