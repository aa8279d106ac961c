package io.livemirror.execution.function;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ShapedArray;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.execution.expression.ExpressionResolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Functions and operators of arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.addNullableFunction("array(any...) anyarray", row -> copyElements(Arrays.asList(row.getValues())));
        registry.addFunction("array_element(anyarray, int4...) anyelement", ArrayFunctions::findElement);
        registry.addFunction("array_slice(anyarray, int4, int4) anyarray", row -> {
            int start = Math.clamp(row.getLong(1) - 1, 0, row.getArray(0).size());
            return row.getArray(0)
                    .subList(
                            start,
                            Math.clamp(row.getLong(2), start, row.getArray(0).size()));
        });
        registerDimensions(registry);
        registerSearches(registry);
        for (String signature : List.of(
                "||(anycompatiblearray, anycompatiblearray)",
                "array_cat(anycompatiblearray, anycompatiblearray)",
                "||(anycompatiblearray, anycompatible)",
                "array_append(anycompatiblearray, anycompatible)",
                "||(anycompatible, anycompatiblearray)",
                "array_prepend(anycompatible, anycompatiblearray)")) {
            registry.addNullableFunction(signature + " anycompatiblearray", ArrayFunctions::concatenateArrays);
        }
        registry.addFunction(
                "array_reverse(anyarray) anyarray", row -> row.getArray(0).reversed());
        for (String optional : List.of("", ", text")) {
            registry.addNullableFunction(
                    "array_to_string(anyarray, text" + optional + ") text", ArrayFunctions::joinElements);
            registry.addNullableFunction(
                    "string_to_array(text, text" + optional + ") text[]", ArrayFunctions::splitString);
        }
        registry.addFunction("array_sort(anyarray) anyarray", row -> {
            DataType elementType =
                    ExpressionResolver.checkComparable(row.getType(0).getElementType());
            return row.getArray(0).stream()
                    .sorted(Comparator.nullsLast((left, right) -> ValueOrder.compareObjects(elementType, left, right)))
                    .toList();
        });
        registry.addUnsupported("array_sort(anyarray, bool)", "array_sort(anyarray, bool, bool)");
        registry.addSetReturningFunction(
                "unnest(anyarray) anyelement", row -> row.getElements(0).iterator());
        registry.addSetReturningFunction(
                "generate_subscripts(anyarray, int4) int4",
                row -> findDimension(row).stream()
                        .flatMapToLong(
                                dimension -> LongStream.rangeClosed(dimension.lowerBound(), dimension.getUpperBound()))
                        .iterator());
        registry.addSetReturningFunction("_pg_expandarray(anyarray) x:anyelement, n:int4", row -> {
            List<?> elements = row.getArray(0);
            return IntStream.range(0, elements.size())
                    .mapToObj(index -> new @Nullable Object[] {elements.get(index), index + 1L})
                    .iterator();
        });
        for (String range : List.of("anyrange", "anymultirange")) {
            registry.addUnsupported("@>(" + range + ", anyelement)", "<@(anyelement, " + range + ")");
        }
        registry.addUnsupported(
                "unnest(anymultirange)", "unnest(anyarray, anyarray...)", "generate_subscripts(anyarray, int4, bool)");
    }

    private static void registerDimensions(FunctionRegistry registry) {
        registry.addFunction(
                "cardinality(anyarray) int4", row -> (long) row.getElements(0).size());
        registry.addFunction(
                "array_ndims(anyarray) int4",
                row -> row.getElements(0).isEmpty()
                        ? null
                        : (long) getDimensions(row).size());
        registry.addFunction(
                "array_dims(anyarray) text",
                row -> row.getElements(0).isEmpty() ? null : ShapedArray.formatBounds(getDimensions(row)));
        Map.<String, ToLongFunction<ShapedArray.Dimension>>of(
                        "array_lower",
                        ShapedArray.Dimension::lowerBound,
                        "array_upper",
                        ShapedArray.Dimension::getUpperBound,
                        "array_length",
                        ShapedArray.Dimension::length)
                .forEach((name, property) -> registry.addFunction(
                        name + "(anyarray, int4) int4",
                        row -> findDimension(row).map(property::applyAsLong).orElse(null)));
    }

    private static void registerSearches(FunctionRegistry registry) {
        registry.addFunction(
                "@>(anyarray, anyarray) bool",
                row -> countContained(row, 0, 1) == row.getElements(1).size());
        registry.addFunction(
                "<@(anyarray, anyarray) bool",
                row -> countContained(row, 1, 0) == row.getElements(0).size());
        registry.addFunction("&&(anyarray, anyarray) bool", row -> countContained(row, 0, 1) > 0);
        addSearch(
                registry,
                "array_position(anycompatiblearray, anycompatible) int4",
                row -> findPositions(row).stream().findFirst().orElse(null));
        addSearch(registry, "array_positions(anycompatiblearray, anycompatible) int4[]", ArrayFunctions::findPositions);
        addSearch(registry, "array_remove(anycompatiblearray, anycompatible) anycompatiblearray", row -> {
            List<@Nullable Object> elements = copyElements(row.getArray(0));
            findPositions(row).reversed().forEach(position -> elements.remove(position.intValue() - 1));
            return elements;
        });
        addSearch(
                registry, "array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray", row -> {
                    List<@Nullable Object> elements = copyElements(row.getArray(0));
                    findPositions(row).forEach(position -> elements.set(position.intValue() - 1, row.findValue(2)));
                    return elements;
                });
        registry.addUnsupported("array_position(anycompatiblearray, anycompatible, int4)");
    }

    /** Adds a function that gives null for a null array, and that can search for a null element. */
    private static void addSearch(FunctionRegistry registry, String signature, RowFunction function) {
        registry.addNullableFunction(signature, row -> row.findValue(0) == null ? null : function.apply(row));
    }

    private static List<@Nullable Object> copyElements(List<?> elements) {
        return new ArrayList<@Nullable Object>(elements);
    }

    private static List<ShapedArray.Dimension> getDimensions(Arguments row) {
        return ShapedArray.getDimensions(row.getElements(0));
    }

    /** Returns the dimension whose number is the second argument. */
    private static Optional<ShapedArray.Dimension> findDimension(Arguments row) {
        return row.getLong(1) < 1
                ? Optional.empty()
                : getDimensions(row).stream().skip(row.getLong(1) - 1).findFirst();
    }

    private static @Nullable Object findElement(Arguments row) {
        List<ShapedArray.Dimension> dimensions = getDimensions(row);
        if (dimensions.size() != row.getCount() - 1) {
            return null;
        }
        long elementIndex = 0;
        for (int index = 0; index < dimensions.size(); index++) {
            ShapedArray.Dimension dimension = dimensions.get(index);
            long offset = row.getLong(index + 1) - dimension.lowerBound();
            if (offset < 0 || offset >= dimension.length()) {
                return null;
            }
            elementIndex = elementIndex * dimension.length() + offset;
        }
        return row.getElements(0).get((int) elementIndex);
    }

    private static boolean isSameElement(Arguments row, @Nullable Object left, @Nullable Object right) {
        ThreadBudget.checkCancellation();
        DataType elementType = row.getType(0).getElementType();
        ExpressionResolver.checkComparable(elementType);
        return (left == null || right == null)
                ? (left == null && right == null)
                : ValueOrder.compareObjects(elementType.removeCollation(), left, right) == 0;
    }

    private static List<Long> findPositions(Arguments row) {
        List<?> elements = row.getArray(0);
        return IntStream.range(0, elements.size())
                .filter(index -> isSameElement(row, elements.get(index), row.findValue(1)))
                .mapToObj(index -> index + 1L)
                .toList();
    }

    /** Returns how many elements of one argument occur in another. Null occurs nowhere. */
    private static long countContained(Arguments row, int containerIndex, int elementsIndex) {
        return row.getElements(elementsIndex).stream()
                .filter(element -> element != null
                        && row.getElements(containerIndex).stream()
                                .anyMatch(candidate -> isSameElement(row, candidate, element)))
                .count();
    }

    private static @Nullable Object concatenateArrays(Arguments row) {
        List<@Nullable Object> elements = new ArrayList<>();
        boolean isNull = true;
        for (int index = 0; index < row.getCount(); index++) {
            if (row.getType(index).kind() != TypeKind.ARRAY) {
                elements.add(row.findValue(index));
                isNull = false;
            } else if (row.findValue(index) != null) {
                elements.addAll(row.getArray(index));
                isNull = false;
            }
        }
        return isNull ? null : elements;
    }

    private static @Nullable Object joinElements(Arguments row) {
        if (row.findValue(0) == null || row.findValue(1) == null) {
            return null;
        }
        StringJoiner text = new StringJoiner(row.getString(1));
        for (Object element : row.getElements(0)) {
            if (element != null) {
                text.add(TextFormat.formatObject(row.getType(0).getElementType(), element, row.getZone()));
            } else if (row.findValue(2) != null) {
                text.add(row.getString(2));
            }
            Values.checkByteCount(text.length());
        }
        return text.toString();
    }

    private static @Nullable Object splitString(Arguments row) {
        if (!(row.findValue(0) instanceof String text)) {
            return null;
        }
        ThreadBudget.reserveForObjects(row.findValue(1) == null ? text.length() : 0);
        List<String> parts = text.isEmpty() || row.findValue(1) == null
                ? text.codePoints().mapToObj(Character::toString).toList()
                : TextFunctions.splitText(text, row.getString(1));
        return Values.mapElements(parts, part -> part.equals(row.findValue(2)) ? null : part);
    }
}
