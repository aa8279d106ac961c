package io.livemirror.execution.function;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A function's name and types.
 *
 * @param variadic whether the last parameter may be repeated
 * @param results one type, or one per column of a function that returns rows
 * @param resultNames the name of each result column
 */
public record Signature(
        String name,
        List<ParameterType> parameters,
        boolean variadic,
        List<ParameterType> results,
        List<String> resultNames) {
    /** Parses {@code name(type, type...) type}, or {@code name(type) column:type, column:type}. */
    static Signature parse(String text) {
        int open = text.indexOf('(');
        int close = text.indexOf(')');
        String name = text.substring(0, open);
        String parameters = text.substring(open + 1, close);
        List<String> results = splitList(text.substring(close + 1));
        return new Signature(
                name,
                splitList(parameters.replace("...", "")).stream()
                        .map(ParameterType::parse)
                        .toList(),
                parameters.endsWith("..."),
                results.stream()
                        .map(result -> ParameterType.parse(result.substring(result.indexOf(':') + 1)))
                        .toList(),
                results.stream()
                        .map(result -> result.contains(":") ? result.substring(0, result.indexOf(':')) : name)
                        .toList());
    }

    private static List<String> splitList(String text) {
        return text.isBlank()
                ? List.of()
                : Arrays.stream(text.split(",", -1)).map(String::strip).toList();
    }

    /** Returns the parameters of a call with {@code argumentCount} arguments, with a variadic one repeated. */
    public List<ParameterType> expandParameters(int argumentCount) {
        List<ParameterType> expanded = new ArrayList<>(parameters);
        while (variadic && expanded.size() < argumentCount) {
            expanded.add(parameters.getLast());
        }
        return expanded;
    }
}
