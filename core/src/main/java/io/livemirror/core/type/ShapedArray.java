package io.livemirror.core.type;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A boxed array with several dimensions or a lower bound other than 1, as the list of its elements in row-major order. */
public final class ShapedArray extends AbstractList<@Nullable Object> {
    /** Takes the position of the first element's length in the byte form, and precedes the dimensions. */
    static final int MARKER = -2;

    private final List<?> elements;
    private final List<Dimension> dimensions;

    public record Dimension(int lowerBound, int length) {
        public long getUpperBound() {
            return lowerBound + (length - 1L);
        }
    }

    private ShapedArray(List<?> elements, List<Dimension> dimensions) {
        this.elements = elements;
        this.dimensions = dimensions;
    }

    @Override
    public @Nullable Object get(int index) {
        return elements.get(index);
    }

    @Override
    public int size() {
        return elements.size();
    }

    /** Returns {@code elements} itself if an ordinary list has those {@code dimensions}. */
    public static List<@Nullable Object> applyDimensions(List<@Nullable Object> elements, List<Dimension> dimensions) {
        return elements.isEmpty() || (dimensions.size() == 1 && dimensions.getFirst().lowerBound == 1)
                ? elements
                : new ShapedArray(elements, dimensions);
    }

    /** Returns the dimensions of any boxed array. An empty one has none. */
    public static List<Dimension> getDimensions(List<?> array) {
        return array instanceof ShapedArray shaped
                ? shaped.dimensions
                : array.isEmpty() ? List.of() : List.of(new Dimension(1, array.size()));
    }

    /** Returns the text of the elements, separated by commas, with {@code prefix} and {@code suffix} around each dimension. */
    public static String joinElements(
            List<?> array, String prefix, String suffix, Function<@Nullable Object, String> formatter) {
        List<String> items = new ArrayList<>();
        long characterCount = 0;
        for (Object element : array) {
            items.add(formatter.apply(element));
            characterCount += items.getLast().length();
            Values.checkByteCount(characterCount);
        }
        for (Dimension dimension : getDimensions(array).reversed()) {
            List<String> groups = new ArrayList<>();
            for (int start = 0; start < items.size(); start += dimension.length) {
                groups.add(prefix + String.join(",", items.subList(start, start + dimension.length)) + suffix);
            }
            items = groups;
        }
        return items.isEmpty() ? prefix + suffix : items.getFirst();
    }

    /** Returns text such as {@code [1:2][0:3]}. */
    public static String formatBounds(List<Dimension> dimensions) {
        return dimensions.stream()
                .map(dimension -> "[" + dimension.lowerBound + ":" + dimension.getUpperBound() + "]")
                .collect(Collectors.joining());
    }

    /** Returns each dimension's length and lower bound, as in PostgreSQL's binary format. */
    static byte[] encodeDimensions(List<Dimension> dimensions) {
        ByteBuffer output = ByteBuffer.allocate(2 * Integer.BYTES * dimensions.size());
        dimensions.forEach(dimension -> output.putInt(dimension.length).putInt(dimension.lowerBound));
        return output.array();
    }

    static List<Dimension> decodeDimensions(ByteBuffer input, int dimensionCount) {
        List<Dimension> dimensions = new ArrayList<>();
        while (dimensions.size() < dimensionCount) {
            int length = input.getInt();
            dimensions.add(new Dimension(input.getInt(), length));
        }
        return dimensions;
    }
}
