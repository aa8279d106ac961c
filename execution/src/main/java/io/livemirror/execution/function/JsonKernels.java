package io.livemirror.execution.function;

import static io.livemirror.execution.function.SliceKernels.NULL_SLICE;
import static io.livemirror.execution.function.SliceKernels.UNDECIDED;
import static io.livemirror.execution.function.SliceKernels.getEnd;
import static io.livemirror.execution.function.SliceKernels.getStart;
import static io.livemirror.execution.function.SliceKernels.packSlice;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.ShapedArray;
import io.livemirror.core.type.StoredJson;
import io.livemirror.core.type.Values;
import io.livemirror.execution.function.SliceKernels.Slicer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** JSON operators with a constant key or path. They scan the stored text, which is valid, without decoding it. */
final class JsonKernels {
    private static final int MAX_REQUIRED_TEXT_COUNT = 8;
    private static final byte QUOTE = '"';
    private static final byte BACKSLASH = '\\';
    private static final SubstringSearch OPENING_BRACE = new SubstringSearch("{");
    private static final SubstringSearch CLOSING_BRACE = new SubstringSearch("}");

    private JsonKernels() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("json", "jsonb")) {
            for (boolean returnsText : List.of(false, true)) {
                String format = (returnsText ? "%s>(%s, %s) text" : "%s(%s, %s) %2$s");
                boolean isBinary = type.equals("jsonb");
                registry.addSpecialization(
                        format.formatted("->", type, "text"),
                        (row, general) -> createPathKernel(
                                List.of(createFieldStep(row.getString(1), isBinary)),
                                isBinary ? createLabelSearch(row.getString(1)) : SubstringSearch.EMPTY,
                                isBinary,
                                returnsText,
                                general));
                registry.addSpecialization(format.formatted("->", type, "int4"), (row, general) -> {
                    int index = row.getInt(1);
                    return createPathKernel(
                            List.of((data, start, end) -> findElement(data, start, end, index)),
                            SubstringSearch.EMPTY,
                            isBinary,
                            returnsText,
                            general);
                });
                registry.addSpecialization(
                        format.formatted("#>", type, "text[]"),
                        (row, general) -> row.getValue(1) instanceof ShapedArray
                                        || row.getArray(1).stream().anyMatch(Objects::isNull)
                                ? general
                                : createPathKernel(
                                        row.getArray(1).stream()
                                                .map(step -> createPathStep((String) step, isBinary))
                                                .toList(),
                                        SubstringSearch.EMPTY,
                                        isBinary,
                                        returnsText,
                                        general));
            }
        }
        registry.addSpecialization("?(jsonb, text) bool", (row, general) -> {
            Slicer field = createFieldStep(row.getString(1), true);
            return SliceKernels.fromPartialFunction(
                    (data, start, length) -> data[start] != '{'
                            ? UNDECIDED
                            : field.findSlice(data, start, start + length) == NULL_SLICE ? 0 : 1,
                    general);
        });
        registry.addSpecialization("@>(jsonb, jsonb) bool", JsonKernels::createContainmentKernel);
    }

    /** Only a document that has the strings of the constant is parsed, and not even that if the constant is a flat object of them. */
    private static Kernel createContainmentKernel(Arguments row, Kernel general) {
        SubstringSearch[] strings = listStrings(row.getJson(1))
                .limit(MAX_REQUIRED_TEXT_COUNT)
                .map(text -> new SubstringSearch(JsonValue.quoteString(text)))
                .toArray(SubstringSearch[]::new);
        RowKernels.SliceToLongFunction exactTest = createMemberTest(row.getJson(1));
        return SliceKernels.fromPartialFunction(
                (data, start, length) -> {
                    for (SubstringSearch string : strings) {
                        if (string.findFirst(data, start, start + length) < 0) {
                            return 0;
                        }
                    }
                    return exactTest.apply(data, start, length);
                },
                general);
    }

    private static RowKernels.SliceToLongFunction createMemberTest(JsonValue part) {
        if (!(part instanceof JsonValue.JsonObject(Map<String, JsonValue> members))
                || !members.values().stream()
                        .allMatch(value ->
                                value instanceof JsonValue.JsonString || value instanceof JsonValue.JsonBoolean)) {
            return (_, _, _) -> UNDECIDED;
        }
        Slicer[] fields =
                members.keySet().stream().map(key -> createFieldStep(key, true)).toArray(Slicer[]::new);
        byte[][] values = members.values().stream().map(Values::toBytes).toArray(byte[][]::new);
        return (data, start, length) -> {
            for (int index = 0; index < fields.length; index++) {
                long slice = fields[index].findSlice(data, start, start + length);
                if (slice < 0
                        || !Arrays.equals(
                                data, getStart(slice), getEnd(slice), values[index], 0, values[index].length)) {
                    return 0;
                }
            }
            return data[start] == '{' ? 1 : 0;
        };
    }

    private static Stream<String> listStrings(JsonValue json) {
        return switch (json) {
            case JsonValue.JsonString(String value) -> Stream.of(value);
            case JsonValue.JsonArray(List<JsonValue> elements) ->
                elements.stream().flatMap(JsonKernels::listStrings);
            case JsonValue.JsonObject(Map<String, JsonValue> members) ->
                Stream.concat(members.values().stream().flatMap(JsonKernels::listStrings), members.keySet().stream());
            default -> Stream.empty();
        };
    }

    private static Kernel createPathKernel(
            List<Slicer> path, SubstringSearch requiredText, boolean isBinary, boolean returnsText, Kernel general) {
        Slicer[] steps = path.toArray(Slicer[]::new);
        Slicer slicer = (data, start, end) -> {
            // A key of the type json has many spellings with escapes.
            if (!isBinary && containsByte(data, start, end, BACKSLASH)) {
                return UNDECIDED;
            }
            long slice = packSlice(skipWhitespace(data, start), end);
            for (int index = 0; index < steps.length && slice >= 0; index++) {
                slice = steps[index].findSlice(data, getStart(slice), getEnd(slice));
            }
            return returnsText && slice >= 0 ? convertToText(data, getStart(slice), getEnd(slice)) : slice;
        };
        return steps.length == 0 ? general : SliceKernels.fromSlicer(slicer, requiredText, general);
    }

    private static long convertToText(byte[] data, int start, int end) {
        if (data[start] != QUOTE) {
            return data[start] == 'n' ? NULL_SLICE : packSlice(start, end);
        }
        return containsByte(data, start, end, BACKSLASH) ? UNDECIDED : packSlice(start + 1, end - 1);
    }

    private static Slicer createPathStep(String step, boolean isBinary) {
        Slicer field = createFieldStep(step, isBinary);
        Integer index = JsonAccessors.parseIndex(step);
        return index == null
                ? field
                : (data, start, end) ->
                        data[start] == '[' ? findElement(data, start, end, index) : field.findSlice(data, start, end);
    }

    private static SubstringSearch createLabelSearch(String key) {
        return new SubstringSearch(JsonValue.quoteString(key) + ":");
    }

    private static Slicer createFieldStep(String key, boolean isBinary) {
        byte[] quotedKey = JsonValue.quoteString(key).getBytes(StandardCharsets.UTF_8);
        if (!isBinary || key.isEmpty() || !Character.isLetterOrDigit(key.charAt(0))) {
            return (data, start, end) -> findField(data, start, end, quotedKey, isBinary);
        }
        SubstringSearch label = createLabelSearch(key);
        return (data, start, end) -> {
            int index = data[start] == '{' ? label.findFirst(data, start, end) : -1;
            if (index < 0) {
                return NULL_SLICE;
            }
            // An unescaped quote before a letter opens a string, so this is a key.
            // It belongs to the outer object unless other braces may surround it.
            if (data[index - 1] == BACKSLASH
                    || (OPENING_BRACE.findFirst(data, start + 1, index) >= 0
                            && CLOSING_BRACE.findFirst(data, index, end - 1) >= 0)) {
                return findField(data, start, end, quotedKey, true);
            }
            int valueStart = index + label.getLength() + 1;
            return packSlice(valueStart, StoredJson.skipValue(data, valueStart, end));
        };
    }

    private static long findField(byte[] data, int start, int end, byte[] quotedKey, boolean hasUniqueKeys) {
        long found = NULL_SLICE;
        if (data[start] != '{') {
            return found;
        }
        int keyStart = skipWhitespace(data, start + 1);
        while (data[keyStart] == QUOTE && !(hasUniqueKeys && found != NULL_SLICE)) {
            int keyEnd = StoredJson.skipString(data, keyStart, end);
            int valueStart = skipWhitespace(data, skipWhitespace(data, keyEnd) + 1);
            int valueEnd = StoredJson.skipValue(data, valueStart, end);
            if (Arrays.equals(data, keyStart, keyEnd, quotedKey, 0, quotedKey.length)) {
                found = found == NULL_SLICE ? packSlice(valueStart, valueEnd) : UNDECIDED;
            }
            keyStart = skipSeparator(data, valueEnd);
        }
        return found;
    }

    private static long findElement(byte[] data, int start, int end, int elementIndex) {
        if (data[start] != '[' || elementIndex < 0) {
            return UNDECIDED;
        }
        int valueStart = skipWhitespace(data, start + 1);
        for (int index = 0; index < elementIndex && data[valueStart] != ']'; index++) {
            valueStart = skipSeparator(data, StoredJson.skipValue(data, valueStart, end));
        }
        return data[valueStart] == ']'
                ? NULL_SLICE
                : packSlice(valueStart, StoredJson.skipValue(data, valueStart, end));
    }

    private static int skipSeparator(byte[] data, int start) {
        int index = skipWhitespace(data, start);
        return data[index] == ',' ? skipWhitespace(data, index + 1) : index;
    }

    private static int skipWhitespace(byte[] data, int start) {
        int index = start;
        while (data[index] <= ' ') {
            index++;
        }
        return index;
    }

    private static boolean containsByte(byte[] data, int start, int end, byte value) {
        return ByteArrays.findEitherByte(data, start, end, value, value) < end;
    }
}
