package io.livemirror.execution.function.regex;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.function.regex.RegexNode.Alternation;
import io.livemirror.execution.function.regex.RegexNode.Anchor;
import io.livemirror.execution.function.regex.RegexNode.CharacterSet;
import io.livemirror.execution.function.regex.RegexNode.Constraint;
import io.livemirror.execution.function.regex.RegexNode.Group;
import io.livemirror.execution.function.regex.RegexNode.Lookaround;
import io.livemirror.execution.function.regex.RegexNode.Preference;
import io.livemirror.execution.function.regex.RegexNode.Repetition;
import io.livemirror.execution.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, apart from back references. */
final class RegexParser {
    private static final int MAX_DEPTH = 100;
    private static final int MAX_BOUND = 255;
    private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("(?:\\*\\*\\*:)?(?:\\(\\?([a-zA-Z]+)\\))?");
    private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(,(\\d{1,9})?)?}");
    private static final Pattern NUMERIC_ESCAPE =
            Pattern.compile("x(\\p{XDigit}{1,6})|u(\\p{XDigit}{4})|U00(\\p{XDigit}{6})|(0[0-7]{0,2})");

    private final String pattern;
    private final CharacterRules rules;
    private int index;
    private int depth;
    private int lookaroundDepth;
    private int groupCount;
    private boolean ignoresCase;
    private boolean excludesNewline;
    private boolean anchorsAtNewline;
    private boolean isLiteral;

    RegexParser(String pattern, String flags, CharacterRules rules) {
        this.rules = rules;
        this.pattern = pattern;
        applyFlags(flags, SqlState.INVALID_PARAMETER_VALUE);
    }

    int getGroupCount() {
        return groupCount;
    }

    boolean ignoresCase() {
        return ignoresCase;
    }

    RegexNode parsePattern() {
        if (!isLiteral) {
            isLiteral = acceptText("***=");
        }
        Matcher options = EMBEDDED_OPTIONS.matcher(pattern);
        if (!isLiteral && options.lookingAt()) {
            applyFlags(Objects.requireNonNullElse(options.group(1), ""), SqlState.INVALID_REGULAR_EXPRESSION);
            index = options.end();
        }
        if (isLiteral) {
            return new Sequence(pattern.substring(index)
                    .codePoints()
                    .mapToObj(this::createCharacter)
                    .toList());
        }
        RegexNode root = parseAlternation();
        if (index < pattern.length()) {
            throw createInvalid("parentheses () not balanced");
        }
        return root;
    }

    private void applyFlags(String flags, SqlState invalidState) {
        for (int flagIndex = 0; flagIndex < flags.length(); flagIndex++) {
            char flag = flags.charAt(flagIndex);
            switch (flag) {
                case 'i', 'c' -> ignoresCase = flag == 'i';
                case 'n', 'm', 'p', 'w', 's' -> {
                    excludesNewline = flag != 'w' && flag != 's';
                    anchorsAtNewline = flag != 'p' && flag != 's';
                }
                case 'q' -> isLiteral = true;
                case 't' -> {}
                case 'b', 'e', 'x' ->
                    throw LivemirrorException.createUnsupported("regular expression option \"" + flag + "\"");
                default ->
                    throw new LivemirrorException(invalidState, "invalid regular expression option: \"" + flag + "\"");
            }
        }
    }

    private RegexNode parseAlternation() {
        if (++depth > MAX_DEPTH) {
            throw createInvalid("parentheses are nested more than " + MAX_DEPTH + " levels deep");
        }
        List<RegexNode> branches = new ArrayList<>();
        do {
            List<RegexNode> items = new ArrayList<>();
            while (index < pattern.length() && "|)".indexOf(pattern.charAt(index)) < 0) {
                RegexNode atom = parseAtom();
                items.add(
                        atom instanceof Anchor || atom instanceof Constraint || atom instanceof Lookaround
                                ? atom
                                : parseQuantifier(atom));
            }
            branches.add(new Sequence(items));
        } while (acceptText("|"));
        depth--;
        return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
    }

    private RegexNode parseQuantifier(RegexNode atom) {
        int minCount;
        int maxCount;
        boolean isFixed = false;
        if (startsBound()) {
            Matcher bound = BOUND.matcher(pattern).region(index, pattern.length());
            if (!bound.lookingAt()) {
                throw createInvalid("invalid repetition count(s)");
            }
            index = bound.end();
            isFixed = bound.group(2) == null;
            minCount = Integer.parseInt(bound.group(1));
            maxCount = isFixed
                    ? minCount
                    : bound.group(3) == null ? RegexNode.UNBOUNDED : Integer.parseInt(bound.group(3));
            if (minCount > Math.min(maxCount, MAX_BOUND) || (maxCount > MAX_BOUND && maxCount != RegexNode.UNBOUNDED)) {
                throw createInvalid("invalid repetition count(s)");
            }
        } else if (acceptText("*") || acceptText("+") || acceptText("?")) {
            minCount = pattern.charAt(index - 1) == '+' ? 1 : 0;
            maxCount = pattern.charAt(index - 1) == '?' ? 1 : RegexNode.UNBOUNDED;
        } else {
            return atom;
        }
        Preference preference = acceptText("?") ? Preference.SHORTEST : Preference.LONGEST;
        return maxCount == 0
                ? new Sequence(List.of())
                : new Repetition(atom, minCount, maxCount, isFixed ? Preference.NONE : preference);
    }

    private boolean startsBound() {
        return pattern.startsWith("{", index)
                && index + 1 < pattern.length()
                && pattern.charAt(index + 1) >= '0'
                && pattern.charAt(index + 1) <= '9';
    }

    private RegexNode parseAtom() {
        if (startsBound() || "*+?".indexOf(pattern.charAt(index)) >= 0) {
            throw createInvalid("quantifier operand invalid");
        }
        if (acceptText("[[:<:]]") || acceptText("[[:>:]]")) {
            return createWordConstraint(pattern.charAt(index - 4) == '<' ? 'm' : 'M');
        }
        int character = readCharacter();
        return switch (character) {
            case '(' -> parseParentheses();
            case '[' -> parseBracket();
            case '.' -> excludesNewline ? createComplement(_ -> false) : CharacterSet.ANY;
            case '^' ->
                anchorsAtNewline ? new Constraint((previous, _) -> previous < 0 || previous == '\n') : new Anchor(true);
            case '$' -> anchorsAtNewline ? new Constraint((_, next) -> next < 0 || next == '\n') : new Anchor(false);
            case '\\' -> parseEscape();
            default -> createCharacter(character);
        };
    }

    private RegexNode parseParentheses() {
        RegexNode node;
        if (acceptText("?=") || acceptText("?!") || acceptText("?<=") || acceptText("?<!")) {
            boolean isAhead = pattern.charAt(index - 2) == '?';
            boolean isNegated = pattern.charAt(index - 1) == '!';
            lookaroundDepth++;
            node = new Lookaround(parseAlternation(), isAhead, isNegated);
            lookaroundDepth--;
        } else if (acceptText("?#")) {
            throw LivemirrorException.createUnsupported("a comment in a regular expression");
        } else if (acceptText("?:") || lookaroundDepth > 0) {
            node = parseAlternation();
        } else {
            int number = ++groupCount;
            node = new Group(parseAlternation(), number);
        }
        if (!acceptText(")")) {
            throw createInvalid("parentheses () not balanced");
        }
        return node;
    }

    private RegexNode parseEscape() {
        if (index < pattern.length() && "AZmMyY".indexOf(pattern.charAt(index)) >= 0) {
            int letter = readCharacter();
            return letter == 'A' || letter == 'Z' ? new Anchor(letter == 'A') : createWordConstraint(letter);
        }
        IntPredicate members = acceptClassEscape();
        return members != null ? new CharacterSet(members) : createCharacter(readEscapedCharacter());
    }

    private RegexNode createWordConstraint(int letter) {
        return new Constraint((previous, next) -> {
            boolean followsWord = previous >= 0 && rules.isWordCharacter(previous);
            boolean precedesWord = next >= 0 && rules.isWordCharacter(next);
            return switch (letter) {
                case 'm' -> !followsWord && precedesWord;
                case 'M' -> followsWord && !precedesWord;
                default -> (followsWord != precedesWord) == (letter == 'y');
            };
        });
    }

    private @Nullable IntPredicate acceptClassEscape() {
        int letterIndex = index < pattern.length() ? "dswDSW".indexOf(pattern.charAt(index)) : -1;
        if (letterIndex < 0) {
            return null;
        }
        index++;
        IntPredicate members = resolveClass(List.of("digit", "space", "word").get(letterIndex % 3));
        return letterIndex < 3 ? members : members.negate();
    }

    private int readEscapedCharacter() {
        Matcher numeric = NUMERIC_ESCAPE.matcher(pattern).region(index, pattern.length());
        if (numeric.lookingAt()) {
            index = numeric.end();
            return numeric.group(4) != null
                    ? Integer.parseInt(numeric.group(), 8)
                    : Integer.parseInt(numeric.group().substring(1), 16);
        }
        int letter = readCharacter();
        int controlIndex = "abBefnrtv".indexOf(letter);
        if (controlIndex >= 0) {
            return "\007\b\\\033\f\n\r\t\013".charAt(controlIndex);
        }
        if (letter >= '1' && letter <= '9') {
            throw LivemirrorException.createUnsupported("a back reference in a regular expression");
        }
        if (letter != 'c' && CharacterRules.ASCII.isAlphanumeric(letter)) {
            throw createInvalid("invalid escape \\ sequence");
        }
        return letter == 'c' ? readCharacter() & 0x1F : letter;
    }

    private RegexNode parseBracket() {
        boolean isNegated = acceptText("^");
        List<IntPredicate> parts = new ArrayList<>();
        do {
            parts.add(parseBracketItem());
        } while (!acceptText("]"));
        IntPredicate members = character -> parts.stream().anyMatch(part -> part.test(character));
        // ASCII members are looked up instead of being tested against each part.
        BitSet asciiMembers = new BitSet();
        IntStream.range(0, 0x80).filter(members).forEach(asciiMembers::set);
        IntPredicate lookup = character -> character < 0x80 ? asciiMembers.get(character) : members.test(character);
        return isNegated ? createComplement(lookup) : new CharacterSet(lookup);
    }

    private IntPredicate parseBracketItem() {
        if (pattern.startsWith("[.", index) || pattern.startsWith("[=", index)) {
            throw LivemirrorException.createUnsupported("a collating element in a regular expression");
        }
        IntPredicate members = null;
        if (acceptText("[:")) {
            int end = pattern.indexOf(":]", index);
            members = resolveClass(end < 0 ? "" : pattern.substring(index, end));
            index = end + 2;
        } else if (acceptText("\\")) {
            members = acceptClassEscape();
            index -= members == null ? 1 : 0;
        }
        if (members == null) {
            int first = readBracketCharacter();
            boolean isRange = startsRange();
            index += isRange ? 1 : 0;
            int last = isRange ? readBracketCharacter() : first;
            members = first > last ? null : isRange ? matchRange(first, last) : matchCharacter(first);
        }
        if (members == null || startsRange()) {
            throw createInvalid("invalid character range");
        }
        return members;
    }

    private boolean startsRange() {
        return pattern.startsWith("-", index) && !pattern.startsWith("-]", index);
    }

    private int readBracketCharacter() {
        return acceptText("\\") ? readEscapedCharacter() : readCharacter();
    }

    private IntPredicate resolveClass(String name) {
        IntPredicate members =
                rules.findClass(ignoresCase && (name.equals("upper") || name.equals("lower")) ? "alpha" : name);
        if (members == null) {
            throw createInvalid("invalid character class \"" + name + "\"");
        }
        return members;
    }

    private RegexNode createCharacter(int expected) {
        int literal = ignoresCase
                ? (expected <= Byte.MAX_VALUE ? rules.toLowerCase(expected) : CharacterSet.NO_LITERAL)
                : (expected < Character.MIN_SURROGATE ? expected : CharacterSet.NO_LITERAL);
        return new CharacterSet(matchCharacter(expected), literal);
    }

    private RegexNode createComplement(IntPredicate members) {
        return new CharacterSet(
                excludesNewline ? character -> character != '\n' && !members.test(character) : members.negate());
    }

    /** As in PostgreSQL, the pattern's characters are mapped to both cases, and the text's are not. */
    private IntPredicate matchCharacter(int expected) {
        int lower = ignoresCase ? rules.toLowerCase(expected) : expected;
        int upper = ignoresCase ? rules.toUpperCase(expected) : expected;
        return character -> character == lower || character == upper;
    }

    private IntPredicate matchRange(int first, int last) {
        IntPredicate range = character -> character >= first && character <= last;
        if (!ignoresCase) {
            return range;
        }
        ThreadBudget.checkCancellation();
        int[] otherCases = IntStream.rangeClosed(first, Math.min(last, CharacterRules.LAST_CASED_CODE_POINT))
                .flatMap(character -> IntStream.of(rules.toLowerCase(character), rules.toUpperCase(character)))
                .filter(range.negate())
                .sorted()
                .toArray();
        return range.or(character -> Arrays.binarySearch(otherCases, character) >= 0);
    }

    private int readCharacter() {
        if (index >= pattern.length()) {
            throw createInvalid("the pattern ends inside an escape or brackets");
        }
        int character = pattern.codePointAt(index);
        index += Character.charCount(character);
        return character;
    }

    private boolean acceptText(String expected) {
        boolean matches = pattern.startsWith(expected, index);
        index += matches ? expected.length() : 0;
        return matches;
    }

    private static LivemirrorException createInvalid(String cause) {
        return new LivemirrorException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + cause);
    }
}
