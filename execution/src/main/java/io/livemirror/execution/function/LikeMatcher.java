package io.livemirror.execution.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Utf8;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.function.regex.CharacterRules;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A compiled LIKE pattern that matches UTF-8 bytes, in time proportional to the text times the pattern at worst. */
final class LikeMatcher {
    /** A search tries a segment at each index, so its time is the product of their lengths. */
    private static final int MIN_CHECKED_SEGMENT_LENGTH = 64;

    /** Stands for {@code _} in a segment. Text never contains it. */
    private static final byte ANY_CHARACTER = 0;

    /** The parts between percent signs. The first and last are anchored, and may be empty. */
    private final byte[][] segments;

    /** For each segment, the search for its bytes before the first {@link #ANY_CHARACTER}. */
    private final SubstringSearch[] searches;
    /** Whether a character outside ASCII can have a lower case that changes the result. */
    private final boolean dependsOnWideCase;

    private final boolean usesIcu;
    private final boolean hasDotlessI;
    private final int lastSegmentCodePoints;
    private final boolean ignoresCase;
    private final DataType textType;
    private final boolean endsWithEscape;

    /** The collation of {@code textType} decides what {@code ignoresCase} means. */
    private LikeMatcher(String pattern, boolean ignoresCase, DataType textType) {
        this.textType = textType;
        this.ignoresCase = ignoresCase;
        List<byte[]> parts = new ArrayList<>();
        ByteArrayOutputStream segment = new ByteArrayOutputStream();
        boolean isEscaped = false;
        for (byte value : (ignoresCase ? CaseFunctions.toLowerCase(textType, pattern) : pattern).getBytes(UTF_8)) {
            if (isEscaped || (value != '\\' && value != '%' && value != '_')) {
                segment.write(value);
            } else if (value == '_') {
                segment.write(ANY_CHARACTER);
            } else if (value == '%') {
                ThreadBudget.reserveForObjects(parts.size());
                parts.add(segment.toByteArray());
                segment.reset();
            }
            isEscaped = !isEscaped && value == '\\';
        }
        endsWithEscape = isEscaped;
        if (isEscaped) {
            // PostgreSQL fails only if matching reaches the escape character with text left.
            segment.write(ANY_CHARACTER);
            parts.add(segment.toByteArray());
            segment.reset();
        }
        parts.add(segment.toByteArray());
        segments = parts.toArray(byte[][]::new);
        searches = parts.stream()
                .map(part -> new SubstringSearch(
                        Arrays.copyOf(
                                part, ByteArrays.findEitherByte(part, 0, part.length, ANY_CHARACTER, ANY_CHARACTER)),
                        ignoresCase))
                .toArray(SubstringSearch[]::new);
        usesIcu = CharacterRules.fromType(textType) == CharacterRules.ICU;
        hasDotlessI = CaseFunctions.hasDotlessI(textType);
        dependsOnWideCase = pattern.chars().anyMatch(LikeMatcher::mayHaveWideUpperCase);
        lastSegmentCodePoints = Utf8.countCodePoints(parts.getLast(), 0, segment.size());
    }

    static void register(FunctionRegistry registry) {
        for (String operator : List.of("~~", "!~~", "~~*", "!~~*")) {
            for (String type : List.of("text", "bpchar", "name")) {
                registry.addKernel("%s(%s, text) bool".formatted(operator, type), LikeMatcher::createKernel);
            }
        }
        registry.addUnsupported(
                "~~(bytea, bytea)",
                "!~~(bytea, bytea)",
                "~<~(text, text)",
                "~<=~(text, text)",
                "~>=~(text, text)",
                "~>~(text, text)");
        registry.addFunction("like_escape(text, text) text", row -> replaceEscape(row.getString(0), row.getString(1)));
    }

    private static Kernel createKernel(Call call, EvaluationContext context) {
        boolean isNegated = call.name().startsWith("!");
        boolean ignoresCase = call.name().endsWith("*");
        DataType textType = call.arguments().getFirst().type();
        if (RowKernels.findConstant(call, 1) instanceof String pattern) {
            LikeMatcher matcher = new LikeMatcher(pattern, ignoresCase, textType);
            return RowKernels.fromSliceFunction(
                    (data, start, length) -> matcher.matchesText(data, start, start + length) != isNegated ? 1 : 0,
                    matcher.findRequiredText(),
                    isNegated ? 1 : 0);
        }
        return RowKernels.fromRowFunction(
                        row -> {
                            byte[] text = row.getBytes(0);
                            return new LikeMatcher(row.getString(1), ignoresCase, textType)
                                            .matchesText(text, 0, text.length)
                                    != isNegated;
                        },
                        true)
                .createKernel(call, context);
    }

    static int readEscapeCharacter(String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_ESCAPE_SEQUENCE,
                    "invalid escape string \"" + escape + "\": it must be empty or one character");
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    /** Rewrites a pattern with the {@code escape} character to one with backslashes. */
    private static String replaceEscape(String pattern, String escape) {
        int escapeCharacter = readEscapeCharacter(escape);
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int character : pattern.codePoints().toArray()) {
            if (!isEscaped && character == escapeCharacter) {
                result.append('\\');
                isEscaped = true;
            } else {
                result.append(!isEscaped && character == '\\' ? "\\" : "").appendCodePoint(character);
                isEscaped = false;
            }
        }
        return result.toString();
    }

    /** Returns the longest bytes that every match contains, in either ASCII case if case is ignored. */
    private SubstringSearch findRequiredText() {
        byte[] longest = {};
        for (int segmentIndex = 1;
                segmentIndex < segments.length - 1 && !(ignoresCase && hasDotlessI);
                segmentIndex++) {
            byte[] segment = segments[segmentIndex];
            int runStart = 0;
            for (int index = 0; index <= segment.length; index++) {
                if (index == segment.length
                        || segment[index] == ANY_CHARACTER
                        || (ignoresCase && mayHaveWideUpperCase(segment[index] & 0xFF))) {
                    longest =
                            index - runStart > longest.length ? Arrays.copyOfRange(segment, runStart, index) : longest;
                    runStart = index + 1;
                }
            }
        }
        return new SubstringSearch(longest, ignoresCase);
    }

    /** Outside ASCII, only the dotted capital I and the Kelvin sign have an ASCII lower case. */
    private static boolean mayHaveWideUpperCase(int character) {
        return character > Byte.MAX_VALUE || "iIkK".indexOf(character) >= 0;
    }

    private boolean matchesText(byte[] data, int start, int end) {
        if (ignoresCase && needsCaseMapping(data, start, end)) {
            byte[] lowered = CaseFunctions.toLowerCase(textType, new String(data, start, end - start, UTF_8))
                    .getBytes(UTF_8);
            return matchesBytes(lowered, 0, lowered.length);
        }
        return matchesBytes(data, start, end);
    }

    /** Returns whether ignoring the case of ASCII letters is not enough for the text. */
    private boolean needsCaseMapping(byte[] data, int start, int end) {
        return hasDotlessI
                || ((usesIcu || dependsOnWideCase)
                        && SubstringSearch.countCodePoints(data, start, end - start) != end - start
                        && (usesIcu || hasWideUpperCase(data, start, end)));
    }

    private static boolean hasWideUpperCase(byte[] data, int start, int end) {
        for (int index = start; index < end; index++) {
            if (data[index] < 0 && !Utf8.isContinuation(data[index])) {
                int character = Utf8.readCodePoint(data, index);
                if (Character.toLowerCase(character) != character) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean matchesBytes(byte[] data, int start, int end) {
        int index = matchSegment(segments[0], data, start, end);
        if (segments.length == 1) {
            return index == end;
        }
        for (int segmentIndex = 1; index >= 0 && segmentIndex < segments.length - 1; segmentIndex++) {
            index = searchSegment(segmentIndex, data, index, end);
        }
        if (index < 0) {
            return false;
        }
        if (endsWithEscape) {
            throw new LivemirrorException(
                    SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        int suffixStart = Utf8.skipCodePointsBackward(data, index, end, lastSegmentCodePoints);
        return matchSegment(segments[segments.length - 1], data, suffixStart, end) == end;
    }

    /** Returns the end of the segment's match at {@code start}, or -1. */
    private int matchSegment(byte[] segment, byte[] data, int start, int end) {
        if (segment.length >= MIN_CHECKED_SEGMENT_LENGTH) {
            ThreadBudget.checkCancellation();
        }
        int index = start;
        for (byte expected : segment) {
            if (index >= end || (expected != ANY_CHARACTER && expected != foldCase(data[index]))) {
                return -1;
            }
            index = expected == ANY_CHARACTER ? Utf8.skipCodePoints(data, index, end, 1) : index + 1;
        }
        return index;
    }

    /** Returns the end of the segment's first match from {@code start}, or -1. */
    private int searchSegment(int segmentIndex, byte[] data, int start, int end) {
        byte[] segment = segments[segmentIndex];
        SubstringSearch search = searches[segmentIndex];
        for (int index = search.findFirst(data, start, end);
                index >= 0 && index + segment.length <= end;
                index = search.findFirst(data, index + 1, end)) {
            if (search.getLength() == segment.length) {
                return index + segment.length;
            }
            int matchEnd =
                    index < end && Utf8.isContinuation(data[index]) ? -1 : matchSegment(segment, data, index, end);
            if (matchEnd >= 0) {
                return matchEnd;
            }
        }
        return -1;
    }

    private byte foldCase(byte value) {
        return ignoresCase && value >= 'A' && value <= 'Z' ? (byte) (value | 0x20) : value;
    }
}
