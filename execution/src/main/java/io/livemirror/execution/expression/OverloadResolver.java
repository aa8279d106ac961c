package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.ParameterType;
import io.livemirror.execution.function.ParameterType.Concrete;
import io.livemirror.execution.function.ParameterType.Polymorphic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses among a function's or operator's overloads, by the steps in PostgreSQL's "Type Conversion" chapter. */
public final class OverloadResolver {
    private static final char PSEUDO_CATEGORY = 'P';

    /** The functions that need no more than the text of an argument. */
    private static final Set<String> OPAQUE_FUNCTIONS =
            Set.of("pg_typeof", "num_nulls", "num_nonnulls", "concat", "concat_ws", "format");

    private OverloadResolver() {}

    /** Returns the index of the candidate that a function call with {@code arguments} selects. */
    public static int selectOverload(String name, List<DataType> arguments, List<List<DataType>> candidates) {
        return selectCandidate(
                name,
                arguments,
                candidates.stream()
                        .map(types ->
                                types.stream().<ParameterType>map(Concrete::new).toList())
                        .toList());
    }

    static boolean isOperator(String name) {
        return "+-*/<>=~!@#%^&|`?".indexOf(name.charAt(0)) >= 0;
    }

    static int selectCandidate(String name, List<DataType> argumentTypes, List<List<ParameterType>> candidates) {
        if (!OPAQUE_FUNCTIONS.contains(name)) {
            for (DataType type : argumentTypes) {
                if (type.kind() == TypeKind.OPAQUE) {
                    type.refuseIfOpaque((isOperator(name) ? "operator " : "function ") + name);
                }
            }
        }
        List<DataType> arguments =
                argumentTypes.stream().map(Locales::toPlainType).toList();
        List<DataType> knownTypes =
                arguments.stream().filter(type -> !isUnknown(type)).distinct().toList();
        List<DataType> assumed =
                knownTypes.size() == 1 ? Collections.nCopies(arguments.size(), knownTypes.getFirst()) : arguments;
        int exactIndex = candidates.indexOf((isOperator(name) ? assumed : arguments)
                .stream().<ParameterType>map(Concrete::new).toList());
        if (exactIndex >= 0) {
            return exactIndex;
        }
        List<List<ParameterType>> remaining = candidates.stream()
                .filter(candidate -> acceptsArguments(candidate, arguments))
                .toList();
        if (remaining.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_FUNCTION,
                    isOperator(name)
                            ? "operator does not exist: " + formatCall(name, arguments)
                            : "function " + formatCall(name, arguments) + " does not exist");
        }
        remaining = keepBestMatches(remaining, arguments, false);
        remaining = keepBestMatches(remaining, arguments, true);
        remaining = resolveUnknownCategories(remaining, arguments);
        if (remaining.size() > 1 && knownTypes.size() == 1) {
            remaining = remaining.stream()
                    .filter(candidate -> acceptsArguments(candidate, assumed))
                    .toList();
        }
        if (remaining.size() != 1) {
            throw new LivemirrorException(
                    SqlState.AMBIGUOUS_FUNCTION,
                    isOperator(name)
                            ? "operator is not unique: " + formatCall(name, arguments)
                            : "function " + formatCall(name, arguments) + " is not unique");
        }
        return candidates.indexOf(remaining.getFirst());
    }

    static String formatCall(String name, List<DataType> arguments) {
        List<String> typeNames = arguments.stream()
                .map(type -> type.removeModifiers().formatName())
                .toList();
        if (!isOperator(name) || typeNames.isEmpty()) {
            return name + "(" + String.join(", ", typeNames) + ")";
        }
        return (typeNames.size() > 1 ? typeNames.getFirst() + " " : "") + name + " " + typeNames.getLast();
    }

    /** Returns what the polymorphic parameters stand for: UNKNOWN if no argument says, and null if they conflict. */
    static @Nullable DataType findElementType(List<ParameterType> parameters, List<DataType> arguments) {
        List<DataType> elementTypes = new ArrayList<>();
        boolean isCompatible = false;
        for (int index = 0; index < parameters.size(); index++) {
            DataType argument = Locales.toPlainType(arguments.get(index));
            if (parameters.get(index) instanceof Polymorphic polymorphic && polymorphic != Polymorphic.ANY) {
                isCompatible |= polymorphic.isCompatible();
                if (!isUnknown(argument)) {
                    boolean isArray = argument.kind() == TypeKind.ARRAY;
                    if (polymorphic.isRange()
                            || (polymorphic == Polymorphic.ANYENUM && argument.kind() != TypeKind.ENUM)
                            || (isArray != polymorphic.isArray() && polymorphic != Polymorphic.ANYELEMENT)) {
                        return null;
                    }
                    elementTypes.add(polymorphic.isArray() ? argument.getElementType() : argument);
                }
            }
        }
        if (isCompatible) {
            return Coercions.findCompatibleType(elementTypes);
        }
        return elementTypes.isEmpty() && !parameters.contains(Polymorphic.ANYENUM)
                ? DataType.UNKNOWN
                : elementTypes.stream().distinct().count() == 1 ? elementTypes.getFirst() : null;
    }

    private static boolean acceptsArguments(List<ParameterType> parameters, List<DataType> arguments) {
        if (parameters.size() != arguments.size()) {
            return false;
        }
        for (int index = 0; index < parameters.size(); index++) {
            if (parameters.get(index) instanceof Concrete(DataType type)
                    && !Coercions.canCoerceImplicitly(arguments.get(index), type)) {
                return false;
            }
        }
        return findElementType(parameters, arguments) != null;
    }

    /** Keeps the candidates with the most parameters that are the argument's type, or its category's preferred one. */
    private static List<List<ParameterType>> keepBestMatches(
            List<List<ParameterType>> candidates, List<DataType> arguments, boolean countsPreferred) {
        int[] matchCounts = new int[candidates.size()];
        for (int candidateIndex = 0; candidateIndex < matchCounts.length; candidateIndex++) {
            for (int index = 0; index < arguments.size(); index++) {
                DataType argument = arguments.get(index);
                if (candidates.get(candidateIndex).get(index) instanceof Concrete(DataType type)
                        && (type.equals(argument)
                                || (countsPreferred
                                        && Coercions.isPreferred(type)
                                        && type.kind().getCategory()
                                                == argument.kind().getCategory()))) {
                    matchCounts[candidateIndex]++;
                }
            }
        }
        int bestCount = Arrays.stream(matchCounts).max().orElse(0);
        return IntStream.range(0, matchCounts.length)
                .filter(index -> matchCounts[index] == bestCount)
                .mapToObj(candidates::get)
                .toList();
    }

    /** An untyped argument is a string if any candidate takes one there, or else the category that they all take. */
    private static List<List<ParameterType>> resolveUnknownCategories(
            List<List<ParameterType>> candidates, List<DataType> arguments) {
        List<List<ParameterType>> remaining = new ArrayList<>(candidates);
        for (int position = 0; position < arguments.size(); position++) {
            int index = position;
            if (isUnknown(arguments.get(index))) {
                List<ParameterType> parameters = candidates.stream()
                        .map(candidate -> candidate.get(index))
                        .toList();
                List<Character> categories = parameters.stream()
                        .map(OverloadResolver::getCategory)
                        .distinct()
                        .toList();
                if (categories.size() > 1 && !categories.contains('S')) {
                    return candidates;
                }
                char category = categories.size() > 1 ? 'S' : categories.getFirst();
                boolean hasPreferred = parameters.stream()
                        .anyMatch(parameter -> getCategory(parameter) == category && isPreferred(parameter));
                remaining.removeIf(candidate -> getCategory(candidate.get(index)) != category
                        || (hasPreferred && !isPreferred(candidate.get(index))));
            }
        }
        return remaining.isEmpty() ? candidates : remaining;
    }

    private static char getCategory(ParameterType parameter) {
        return parameter instanceof Concrete(DataType type) ? type.kind().getCategory() : PSEUDO_CATEGORY;
    }

    private static boolean isPreferred(ParameterType parameter) {
        return parameter instanceof Concrete(DataType type) && Coercions.isPreferred(type);
    }

    private static boolean isUnknown(DataType type) {
        return type.kind() == TypeKind.UNKNOWN;
    }
}
