package io.livemirror.execution.function;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeModifiers;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;

/** String functions. Positions count code points. */
final class TextFunctions {
    private static final int MAX_UNCHECKED_LENGTH = 64;

    private TextFunctions() {}

    static void register(FunctionRegistry registry) {
        registerMeasures(registry);
        registerSlices(registry);

        registry.addKernel("||(text, text) text", (_, _) -> TextFunctions::concatenateVectors);
        registry.addFunction("||(text, anynonarray) text", row -> row.getString(0) + castToText(row, 1));
        registry.addFunction("||(anynonarray, text) text", row -> castToText(row, 0) + row.getString(1));
        registry.addNullableKernel("concat(any...) text", TextFunctions::createJoinKernel);
        registry.addNullableKernel("concat_ws(text, any...) text", TextFunctions::createJoinKernel);
        registry.addFunction("repeat(text, int4) text", row -> repeatText(row.getString(0), row.getInt(1)));
        registry.addFunction(
                "replace(text, text, text) text",
                row -> replaceText(row.getString(0), row.getString(1), row.getString(2)));
        registry.addFunction(
                "reverse(text) text",
                row -> new StringBuilder(row.getString(0)).reverse().toString());
        registry.addFunction(
                "translate(text, text, text) text",
                row -> translateCharacters(row.getString(0), row.getString(1), row.getString(2)));
        registry.addFunction(
                "split_part(text, text, int4) text",
                row -> findPart(row.getString(0), row.getString(1), row.getInt(2)));
        registry.addFunction(
                "ascii(text) int4",
                row -> row.getString(0).isEmpty() ? 0L : (long) row.getString(0).codePointAt(0));
        registry.addFunction("chr(int4) text", row -> createCharacter(row.getInt(0)));
        for (String name : List.of("starts_with", "^@")) {
            registry.addFunction(
                    name + "(text, text) bool", row -> row.getString(0).startsWith(row.getString(1)));
        }
        for (String optional : List.of("", ", text")) {
            registry.addFunction("lpad(text, int4" + optional + ") text", row -> padText(row, true));
            registry.addFunction("rpad(text, int4" + optional + ") text", row -> padText(row, false));
            registry.addFunction("ltrim(text" + optional + ") text", row -> trimText(row, true, false));
            registry.addFunction("rtrim(text" + optional + ") text", row -> trimText(row, false, true));
            registry.addFunction("btrim(text" + optional + ") text", row -> trimText(row, true, true));
        }
        Map.of("to_bin", 2, "to_oct", 8, "to_hex", 16).forEach((name, radix) -> {
            registry.addFunction(name + "(int4) text", row -> Integer.toUnsignedString(row.getInt(0), radix));
            registry.addFunction(name + "(int8) text", row -> Long.toUnsignedString(row.getLong(0), radix));
        });
    }

    private static void registerMeasures(FunctionRegistry registry) {
        for (String name : List.of("length", "char_length", "character_length")) {
            registry.addKernel(
                    name + "(text) int4", (_, _) -> RowKernels.fromSliceFunction(SubstringSearch::countCodePoints));
            registry.addFunction(
                    name + "(bpchar) int4", row -> countCodePoints(TypeModifiers.removePadding(row.getString(0))));
        }
        for (String signature :
                List.of("octet_length(text)", "octet_length(bpchar)", "octet_length(bytea)", "length(bytea)")) {
            registry.addKernel(signature + " int4", (_, _) -> RowKernels.fromSliceFunction((_, _, length) -> length));
        }
        for (String type : List.of("text", "bytea")) {
            registry.addKernel(
                    "bit_length(" + type + ") int4",
                    (_, _) -> RowKernels.fromSliceFunction((_, _, length) -> (long) Byte.SIZE * length));
        }
        registry.addKernel("hashtext(text) int4", (_, _) -> RowKernels.fromSliceFunction(TextHash::hashText));
        for (String name : List.of("position", "strpos")) {
            registry.addKernel(name + "(text, text) int4", (_, _) -> TextFunctions::findPositions);
        }
    }

    private static ColumnVector findPositions(ColumnVector[] arguments, int rowCount) {
        BytesVector texts = Vectors.toBytes(arguments[0], rowCount);
        BytesVector targets = Vectors.toBytes(arguments[1], rowCount);
        boolean[] nulls = RowKernels.mergeNulls(texts, targets, rowCount);
        long[] positions = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = texts.starts()[row];
            int index = nulls != null && nulls[row]
                    ? -1
                    : new SubstringSearch(targets.copyValue(row), false)
                            .findFirst(texts.data(), start, start + texts.lengths()[row]);
            positions[row] = index < 0 ? 0 : Utf8.countCodePoints(texts.data(), start, index - start) + 1L;
        }
        return new LongVector(positions, nulls);
    }

    private static void registerSlices(FunctionRegistry registry) {
        for (String type : List.of("text", "bytea")) {
            for (String name : List.of("substring", "substr")) {
                registry.addKernel("%1$s(%2$s, int4) %2$s".formatted(name, type), TextFunctions::createSubstringKernel);
                registry.addKernel(
                        "%1$s(%2$s, int4, int4) %2$s".formatted(name, type), TextFunctions::createSubstringKernel);
            }
        }
        registry.addFunction(
                "left(text, int4) text",
                row -> sliceText(
                        row.getString(0),
                        0,
                        row.getLong(1) + (row.getLong(1) < 0 ? countCodePoints(row.getString(0)) : 0)));
        registry.addFunction(
                "right(text, int4) text",
                row -> sliceText(
                        row.getString(0),
                        row.getInt(1) < 0 ? -row.getInt(1) : countCodePoints(row.getString(0)) - row.getInt(1),
                        Long.MAX_VALUE));
        registry.addFunction(
                "overlay(text, text, int4) text", row -> overlayText(row, countCodePoints(row.getString(1))));
        registry.addFunction("overlay(text, text, int4, int4) text", row -> overlayText(row, row.getLong(3)));
    }

    static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the code points from the 0-based {@code start} to {@code end}, both limited to the text. */
    private static String sliceText(String text, long start, long end) {
        int length = (int) countCodePoints(text);
        int first = Math.clamp(start, 0, length);
        return text.substring(
                text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, Math.clamp(end, first, length)));
    }

    /** The results share the input's bytes. */
    private static Kernel createSubstringKernel(Call call, EvaluationContext context) {
        boolean isText = call.type().kind() == TypeKind.TEXT;
        return (arguments, rowCount) -> {
            BytesVector input = Vectors.toBytes(arguments[0], rowCount);
            long[] positions = ((LongVector) arguments[1]).values();
            long[] counts = arguments.length > 2 ? ((LongVector) arguments[2]).values() : null;
            boolean[] nulls = RowKernels.mergeNulls(
                    input,
                    new LongVector(
                            positions, RowKernels.mergeNulls(arguments[1], arguments[arguments.length - 1], rowCount)),
                    rowCount);
            int[] starts = new int[rowCount];
            int[] lengths = new int[rowCount];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls != null && nulls[rowIndex]) {
                    continue;
                }
                if (counts != null && counts[rowIndex] < 0) {
                    throw createNegativeLength();
                }
                int start = input.starts()[rowIndex];
                int end = start + input.lengths()[rowIndex];
                long skipCount = Math.max(positions[rowIndex] - 1, 0);
                long takeCount = counts == null
                        ? Integer.MAX_VALUE
                        : Math.max(positions[rowIndex] - 1 + counts[rowIndex] - skipCount, 0);
                start = isText
                        ? Utf8.skipCodePoints(input.data(), start, end, skipCount)
                        : (int) Math.min(start + skipCount, end);
                end = isText
                        ? Utf8.skipCodePoints(input.data(), start, end, takeCount)
                        : (int) Math.min(start + takeCount, end);
                starts[rowIndex] = start;
                lengths[rowIndex] = end - start;
            }
            return new BytesVector(input.data(), starts, lengths, nulls);
        };
    }

    private static LivemirrorException createNegativeLength() {
        return new LivemirrorException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }

    private static String overlayText(Arguments row, long count) {
        long position = row.getLong(2);
        if (position <= 0) {
            throw createNegativeLength();
        }
        long end = ArithmeticOperators.checkInteger(DataType.INTEGER, position + count);
        return sliceText(row.getString(0), 0, position - 1)
                + row.getString(1)
                + sliceText(row.getString(0), end - 1, Long.MAX_VALUE);
    }

    /** Returns each row's arguments joined in a new array. */
    static BytesVector concatenateVectors(ColumnVector[] arguments, int rowCount) {
        boolean[] nulls = RowKernels.mergeNulls(arguments[0], arguments[arguments.length - 1], rowCount);
        BytesVector[] inputs = Arrays.stream(arguments)
                .map(argument -> Vectors.toBytes(argument, rowCount))
                .toArray(BytesVector[]::new);
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        long byteCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = (int) byteCount;
            for (int index = 0; index < inputs.length && (nulls == null || !nulls[rowIndex]); index++) {
                byteCount += inputs[index].lengths()[rowIndex];
            }
        }
        Values.checkByteCount(byteCount);
        byte[] data = new byte[(int) byteCount + ByteArrays.COPY_PADDING];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            for (int index = 0; index < inputs.length && (nulls == null || !nulls[rowIndex]); index++) {
                BytesVector input = inputs[index];
                ByteArrays.copyPadded(
                        input.data(),
                        input.starts()[rowIndex],
                        data,
                        starts[rowIndex] + lengths[rowIndex],
                        input.lengths()[rowIndex]);
                lengths[rowIndex] += input.lengths()[rowIndex];
            }
        }
        return new BytesVector(data, starts, lengths, nulls);
    }

    static String castToText(Arguments row, int index) {
        return (String) Objects.requireNonNull(
                Casts.convertValue(row.getType(index), DataType.TEXT, row.getValue(index), true, row.getContext()));
    }

    private static Kernel createJoinKernel(Call call, EvaluationContext context) {
        int firstIndex = call.name().equals("concat") ? 0 : 1;
        if (call.arguments().stream()
                .map(argument -> argument.type().kind())
                .allMatch(kind -> kind == TypeKind.TEXT || kind == TypeKind.VARCHAR || kind.isInteger())) {
            return (arguments, rowCount) -> joinVectors(arguments, rowCount, firstIndex);
        }
        return RowKernels.fromRowFunction(
                        row -> firstIndex == 0
                                ? joinArguments(row, "", 0)
                                : row.findValue(0) == null ? null : joinArguments(row, row.getString(0), 1),
                        false)
                .createKernel(call, context);
    }

    /** Joins the text and integer arguments from {@code firstIndex} that are not null. If that is 1, the first is their separator. */
    private static BytesVector joinVectors(ColumnVector[] arguments, int rowCount, int firstIndex) {
        BytesVector[] inputs = Arrays.stream(arguments)
                .map(argument -> Vectors.toBytes(
                        argument instanceof LongVector
                                ? NumberTextKernels.formatIntegers(new ColumnVector[] {argument}, rowCount)
                                : argument,
                        rowCount))
                .toArray(BytesVector[]::new);
        ValueBytes output = new ValueBytes((long) Long.BYTES * rowCount * inputs.length);
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = output.getLength();
            boolean needsSeparator = false;
            for (int index = firstIndex; index < inputs.length; index++) {
                if (!inputs[index].isNull(rowIndex)) {
                    if (needsSeparator) {
                        output.appendValue(inputs[0], rowIndex);
                    }
                    output.appendValue(inputs[index], rowIndex);
                    needsSeparator = firstIndex > 0;
                }
            }
            lengths[rowIndex] = output.getLength() - starts[rowIndex];
        }
        return new BytesVector(output.getData(), starts, lengths, firstIndex > 0 ? inputs[0].nulls() : null);
    }

    private static String joinArguments(Arguments row, String separator, int firstIndex) {
        StringJoiner text = new StringJoiner(separator);
        for (int index = firstIndex; index < row.getCount(); index++) {
            if (row.findValue(index) != null) {
                Values.checkByteCount(text.add(row.formatValue(index)).length());
            }
        }
        return text.toString();
    }

    private static String repeatText(String text, long count) {
        Values.checkByteCount(text.length() * count);
        return text.repeat((int) Math.max(count, 0));
    }

    private static String replaceText(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        StringBuilder result = new StringBuilder();
        int start = 0;
        for (int end = findText(text, target, 0); end >= 0; end = findText(text, target, start)) {
            Values.checkByteCount(
                    result.append(text, start, end).append(replacement).length());
            start = end + target.length();
        }
        return start == 0 ? text : result.append(text, start, text.length()).toString();
    }

    /** Like {@link String#indexOf}, whose time is the product of the lengths, but it can be cancelled. */
    private static int findText(String text, String target, int start) {
        String prefix = target.substring(0, Math.min(target.length(), MAX_UNCHECKED_LENGTH));
        int index = text.indexOf(prefix, start);
        while (index >= 0 && !text.startsWith(target, index)) {
            ThreadBudget.checkCancellation();
            index = text.indexOf(prefix, index + 1);
        }
        return index;
    }

    private static int findCharacter(String characters, int character) {
        if (characters.length() > MAX_UNCHECKED_LENGTH) {
            ThreadBudget.checkCancellation();
        }
        return characters.indexOf(character);
    }

    private static String padText(Arguments row, boolean padsLeft) {
        String text = sliceText(row.getString(0), 0, row.getLong(1));
        String fill = row.getString(2, " ");
        long missingCount = row.getLong(1) - countCodePoints(text);
        String padding = fill.isEmpty()
                ? ""
                : sliceText(repeatText(fill, Math.ceilDiv(missingCount, countCodePoints(fill))), 0, missingCount);
        return padsLeft ? padding + text : text + padding;
    }

    private static String trimText(Arguments row, boolean trimsStart, boolean trimsEnd) {
        String text = row.getString(0);
        String characters = row.getString(1, " ");
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && findCharacter(characters, text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && findCharacter(characters, text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    private static String translateCharacters(String text, String from, String to) {
        StringBuilder result = new StringBuilder();
        int[] replacements = to.codePoints().toArray();
        text.codePoints().forEach(character -> {
            int index = findCharacter(from, character);
            int position = index < 0 ? -1 : from.codePointCount(0, index);
            if (position < replacements.length) {
                result.appendCodePoint(position < 0 ? character : replacements[position]);
            }
        });
        return result.toString();
    }

    static List<String> splitText(String text, String separator) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end = separator.isEmpty() ? -1 : findText(text, separator, 0);
                end >= 0;
                end = findText(text, separator, start)) {
            ThreadBudget.reserveForObjects(parts.size());
            parts.add(text.substring(start, end));
            start = end + separator.length();
        }
        parts.add(text.substring(start));
        return parts;
    }

    private static String findPart(String text, String separator, int position) {
        if (position == 0) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        List<String> parts = splitText(text, separator);
        int index = position > 0 ? position - 1 : parts.size() + position;
        return index >= 0 && index < parts.size() ? parts.get(index) : "";
    }

    private static String createCharacter(int codePoint) {
        if (codePoint <= 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw new LivemirrorException(
                    codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "character number " + codePoint + " is not valid in UTF-8 text");
        }
        return Character.toString(codePoint);
    }
}
