package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.function.regex.Regex;
import io.livemirror.execution.function.regex.RegexMatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regular expression operators and functions, and SIMILAR TO. */
final class RegexFunctions {
    private static final int ALL_MATCHES = Integer.MAX_VALUE;

    /** Literal text of a replacement, followed by a group of the match, or by none if {@code group} is negative. */
    private record ReplacementPart(byte[] text, int group) {}

    private RegexFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String operator : List.of("~", "!~", "~*", "!~*")) {
            for (String type : List.of("text", "bpchar", "name")) {
                String signature = "%s(%s, text) bool".formatted(operator, type);
                String flags = operator.endsWith("*") ? "i" : "";
                boolean isNegated = operator.startsWith("!");
                registry.addFunction(
                        signature,
                        row -> row.compilePattern(row.getString(1), flags).occursIn(row.getString(0)) != isNegated);
                addSpecialization(
                        registry,
                        signature,
                        (row, _) -> createTestKernel(row.compilePattern(row.getString(1), flags), isNegated));
            }
        }
        for (String optional : List.of("", ", text")) {
            String parameters = "(text, text" + optional + ") ";
            registry.addFunction(
                    "regexp_like" + parameters + "bool",
                    row -> compileSingle(row, 2).occursIn(row.getString(0)));
            registry.addFunction(
                    "regexp_match" + parameters + "text[]",
                    row -> findGroupLists(row, compileSingle(row, 2), 1)
                            .findFirst()
                            .orElse(null));
            registry.addSetReturningFunction(
                    "regexp_matches" + parameters + "text[]",
                    row -> findGroupLists(
                                    row,
                                    compileGlobal(row, 2),
                                    row.getString(2, "").contains("g") ? ALL_MATCHES : 1)
                            .iterator());
            registry.addFunction("regexp_split_to_array" + parameters + "text[]", RegexFunctions::splitText);
            registry.addSetReturningFunction(
                    "regexp_split_to_table" + parameters + "text",
                    row -> splitText(row).iterator());
            addSpecialization(
                    registry,
                    "regexp_like" + parameters + "bool",
                    (row, _) -> createTestKernel(compileSingle(row, 2), false));
            String replaceSignature = "regexp_replace(text, text, text" + optional + ") text";
            registry.addFunction(replaceSignature, row -> replaceMatches(row, createReplacer(row)));
            addSpecialization(registry, replaceSignature, (row, _) -> SliceKernels.fromWriter(createReplacer(row)));
            registry.addFunction(
                    "similar_to_escape(text" + optional + ") text",
                    row -> translateSimilarPattern(row.getString(0), row.getString(1, "\\")));
        }
        addOverloads(
                registry,
                "regexp_replace(text, text, text, int4",
                List.of("int4", "text"),
                "text",
                row -> replaceMatches(
                        row,
                        createReplacer(
                                row, readOption(row, 3, 1) - 1, row.getCount() > 4 ? readOption(row, 4, 0) : 1, 5)));
        addOverloads(
                registry,
                "regexp_count(text, text",
                List.of("int4", "text"),
                "int4",
                row -> (long) compileSingle(row, 3)
                        .findMatches(row.getBytes(0), readOption(row, 2, 1) - 1, ALL_MATCHES)
                        .size());
        addOverloads(
                registry,
                "regexp_substr(text, text",
                List.of("int4", "int4", "text", "int4"),
                "text",
                row -> readOccurrence(row, 4, RegexMatch::findText));
        addOverloads(
                registry,
                "regexp_instr(text, text",
                List.of("int4", "int4", "int4", "text", "int4"),
                "int4",
                RegexFunctions::findPosition);
        registry.addFunction("substring(text, text) text", row -> extractText(row, row.getString(1)));
        addSpecialization(
                registry,
                "substring(text, text) text",
                (row, general) -> createExtractKernel(compileSingle(row, 2), 1, general));
        addSpecialization(
                registry,
                "regexp_substr(text, text) text",
                (row, general) -> createExtractKernel(compileSingle(row, 2), 0, general));
        registry.addFunction(
                "substring(text, text, text) text",
                row -> extractText(row, translateSimilarPattern(row.getString(1), row.getString(2))));
    }

    private static void addOverloads(
            FunctionRegistry registry,
            String prefix,
            List<String> optionalTypes,
            String resultType,
            RowFunction function) {
        for (int count = 0; count <= optionalTypes.size(); count++) {
            registry.addFunction(
                    prefix
                            + optionalTypes.stream()
                                    .limit(count)
                                    .map(type -> ", " + type)
                                    .collect(Collectors.joining()) + ") " + resultType,
                    function);
        }
    }

    /** Compiles a constant pattern once. An invalid one must fail only if a row reaches it, as in the general kernel. */
    private static void addSpecialization(
            FunctionRegistry registry, String signature, BiFunction<Arguments, Kernel, Kernel> specializer) {
        registry.addSpecialization(signature, (row, general) -> {
            try {
                return specializer.apply(row, general);
            } catch (LivemirrorException _) {
                return general;
            }
        });
    }

    private static Kernel createTestKernel(Regex regex, boolean isNegated) {
        Kernel startFinder = RowKernels.fromSliceFunction(regex::findSearchStart, regex.getRequiredText(), -1);
        return (arguments, rowCount) -> {
            BytesVector texts = Vectors.toBytes(arguments[0], rowCount);
            LongVector results = (LongVector) startFinder.apply(new ColumnVector[] {texts}, rowCount);
            regex.testRows(texts, rowCount, results.values());
            for (int row = 0; isNegated && row < rowCount; row++) {
                results.values()[row] ^= 1;
            }
            return results;
        };
    }

    private static Kernel createExtractKernel(Regex regex, int maxGroup, Kernel general) {
        int group = Math.min(regex.getGroupCount(), maxGroup);
        return SliceKernels.fromSlicer(
                (data, start, end) -> {
                    regex.startSearch(data, start, end - start, 0);
                    RegexMatch match = regex.findNextMatch();
                    return match == null || match.getStart(group) < 0
                            ? SliceKernels.NULL_SLICE
                            : SliceKernels.packSlice(match.getStart(group), match.getEnd(group));
                },
                regex.getRequiredText(),
                general);
    }

    private static Regex compileGlobal(Arguments row, int flagsIndex) {
        return row.compilePattern(
                row.getString(1), row.getString(flagsIndex, "").replace("g", ""));
    }

    /** Compiles the pattern of a function for which the option g is an error. */
    private static Regex compileSingle(Arguments row, int flagsIndex) {
        return row.compilePattern(row.getString(1), row.getString(flagsIndex, ""));
    }

    /** Returns an optional integer argument, whose default is also its minimum. */
    private static int readOption(Arguments row, int index, int minimum) {
        int value = index < row.getCount() ? row.getInt(index) : minimum;
        if (value < minimum) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for argument " + (index + 1) + ": " + value);
        }
        return value;
    }

    private static Stream<List<@Nullable Object>> findGroupLists(Arguments row, Regex regex, int maxCount) {
        List<Integer> groups = IntStream.rangeClosed(Math.min(regex.getGroupCount(), 1), regex.getGroupCount())
                .boxed()
                .toList();
        return regex.findMatches(row.getBytes(0), 0, maxCount).stream()
                .map(match -> Values.mapElements(groups, group -> match.findText((Integer) group)));
    }

    private static @Nullable String extractText(Arguments row, String pattern) {
        Regex regex = row.compilePattern(pattern, "");
        List<RegexMatch> matches = regex.findMatches(row.getBytes(0), 0, 1);
        return matches.isEmpty() ? null : matches.getFirst().findText(Math.min(regex.getGroupCount(), 1));
    }

    /** Applies {@code reader} to the match and group that the start, N and subexpr arguments select. */
    private static @Nullable Object readOccurrence(
            Arguments row, int flagsIndex, BiFunction<RegexMatch, Integer, @Nullable Object> reader) {
        int firstIndex = readOption(row, 2, 1) - 1;
        int occurrence = readOption(row, 3, 1);
        int group = readOption(row, flagsIndex + 1, 0);
        Regex regex = compileSingle(row, flagsIndex);
        List<RegexMatch> matches = regex.findMatches(row.getBytes(0), firstIndex, occurrence);
        return matches.size() < occurrence
                ? null
                : reader.apply(matches.getLast(), regex.getGroupCount() == 0 && group == 1 ? 0 : group);
    }

    private static Object findPosition(Arguments row) {
        int endOption = readOption(row, 4, 0);
        if (endOption > 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"endoption\": " + endOption);
        }
        Object position = readOccurrence(
                row,
                5,
                (match, group) -> match.getStart(group) < 0
                        ? 0L
                        : 1L
                                + Utf8.countCodePoints(
                                        row.getBytes(0),
                                        0,
                                        endOption == 0 ? match.getStart(group) : match.getEnd(group)));
        return position == null ? 0L : position;
    }

    /** Empty matches at either end of the text, or just after another match, do not split it. */
    private static List<String> splitText(Arguments row) {
        byte[] text = row.getBytes(0);
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (RegexMatch match : compileSingle(row, 2).findMatches(text, 0, ALL_MATCHES)) {
            if (match.getStart(0) < text.length && match.getEnd(0) > start) {
                parts.add(new String(text, start, match.getStart(0) - start, StandardCharsets.UTF_8));
                start = match.getEnd(0);
            }
        }
        parts.add(new String(text, start, text.length - start, StandardCharsets.UTF_8));
        return parts;
    }

    private static byte[] replaceMatches(Arguments row, SliceKernels.Writer replacer) {
        byte[] text = row.getBytes(0);
        ValueBytes output = new ValueBytes(text.length);
        replacer.writeResult(text, 0, text.length, output);
        return Arrays.copyOf(output.getData(), output.getLength());
    }

    private static SliceKernels.Writer createReplacer(Arguments row) {
        return createReplacer(row, 0, row.getString(3, "").contains("g") ? 0 : 1, 3);
    }

    /** Replaces the 1-based {@code occurrence}, or every match if that is 0. */
    private static SliceKernels.Writer createReplacer(Arguments row, int firstIndex, int occurrence, int flagsIndex) {
        Regex regex = compileGlobal(row, flagsIndex);
        List<ReplacementPart> replacement = parseReplacement(row.getString(2));
        return (data, start, end, output) -> {
            regex.startSearch(data, start, end - start, firstIndex);
            int position = start;
            for (int number = 1; occurrence == 0 || number <= occurrence; number++) {
                RegexMatch match = regex.findNextMatch();
                if (match == null) {
                    break;
                }
                if (number >= occurrence) {
                    output.appendRange(data, position, match.getStart(0));
                    appendReplacement(replacement, match, data, output);
                    position = match.getEnd(0);
                }
            }
            output.appendRange(data, position, end);
        };
    }

    private static void appendReplacement(
            List<ReplacementPart> replacement, RegexMatch match, byte[] data, ValueBytes output) {
        for (ReplacementPart part : replacement) {
            if (part.text.length > 0) {
                output.appendBytes(part.text);
            }
            if (part.group >= 0 && match.getStart(part.group) >= 0) {
                output.appendRange(data, match.getStart(part.group), match.getEnd(part.group));
            }
        }
    }

    private static List<ReplacementPart> parseReplacement(String replacement) {
        List<ReplacementPart> parts = new ArrayList<>();
        StringBuilder text = new StringBuilder();
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            int group = character == '\\' && index < replacement.length()
                    ? "&123456789".indexOf(replacement.charAt(index))
                    : -1;
            if (group < 0) {
                text.append(character);
            }
            index += group >= 0 || (character == '\\' && replacement.startsWith("\\", index)) ? 1 : 0;
            if (group >= 0 || index == replacement.length()) {
                ThreadBudget.reserveForObjects(parts.size());
                parts.add(new ReplacementPart(text.toString().getBytes(StandardCharsets.UTF_8), group));
                text.setLength(0);
            }
        }
        return parts;
    }

    private static String translateSimilarPattern(String pattern, String escape) {
        int escapeCharacter = LikeMatcher.readEscapeCharacter(escape);
        Iterator<String> separators = List.of("){1,1}?(", "){1,1}(?:").iterator();
        StringBuilder regex = new StringBuilder("^(?:");
        boolean isEscaped = false;
        int bracketDepth = 0;
        int bracketStart = 0;
        for (int character : pattern.codePoints().toArray()) {
            if (isEscaped && character == '"' && bracketDepth == 0) {
                if (!separators.hasNext()) {
                    throw new LivemirrorException(
                            SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
                            "SQL regular expression may not contain more than two escape-double-quote separators");
                }
                regex.append(separators.next());
            } else if (isEscaped || (character == '\\' && escapeCharacter != '\\')) {
                regex.append('\\').appendCodePoint(character);
            } else if (character != escapeCharacter && (bracketDepth > 0 || character == '[')) {
                bracketStart = bracketDepth == 0 ? regex.length() : bracketStart;
                // A closing bracket that comes first is a member.
                boolean closes =
                        character == ']' && !regex.substring(bracketStart).matches("\\[\\^?");
                bracketDepth += character == '[' ? 1 : closes ? -1 : 0;
                regex.appendCodePoint(character);
            } else if (character != escapeCharacter) {
                regex.append(
                        switch (character) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '.', '^', '$' -> "\\" + Character.toString(character);
                            default -> Character.toString(character);
                        });
            }
            isEscaped = !isEscaped && character == escapeCharacter;
        }
        return regex.append(")$").toString();
    }
}
