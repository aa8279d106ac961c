package io.livemirror.execution.function.regex;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Letter case and character classes, as one of PostgreSQL's builtin locales defines them. */
public enum CharacterRules {
    /** The locale C.UTF-8: Unicode's properties and simple case mappings, with ASCII digits. */
    UNICODE(Character.MAX_CODE_POINT),
    /** A Turkish or Azerbaijani locale of the C library. */
    TURKIC(Character.MAX_CODE_POINT),
    /** The locale C. */
    ASCII(0x7F),
    /** An ICU locale, whose digits are those of every script. */
    ICU(Character.MAX_CODE_POINT);

    /** No later code point has a case mapping. */
    static final int LAST_CASED_CODE_POINT = 0x1FFFF;

    private static final int PUNCTUATION_CATEGORIES = 1 << Character.CONNECTOR_PUNCTUATION
            | 1 << Character.DASH_PUNCTUATION
            | 1 << Character.START_PUNCTUATION
            | 1 << Character.END_PUNCTUATION
            | 1 << Character.INITIAL_QUOTE_PUNCTUATION
            | 1 << Character.FINAL_QUOTE_PUNCTUATION
            | 1 << Character.OTHER_PUNCTUATION;
    private static final int SYMBOL_CATEGORIES = 1 << Character.MATH_SYMBOL
            | 1 << Character.CURRENCY_SYMBOL
            | 1 << Character.MODIFIER_SYMBOL
            | 1 << Character.OTHER_SYMBOL;
    private static final int INVISIBLE_CATEGORIES =
            1 << Character.CONTROL | 1 << Character.SURROGATE | 1 << Character.UNASSIGNED;

    private final int lastCodePoint;

    CharacterRules(int lastCodePoint) {
        this.lastCodePoint = lastCodePoint;
    }

    /** Returns the rules of the collation of {@code type}. */
    public static CharacterRules fromType(DataType type) {
        Collation collation = type.findCollation();
        return collation == null
                ? UNICODE
                : collation.icuLocale() != null
                        ? ICU
                        : collation.classifiesOnlyAscii() ? ASCII : collation.hasDotlessI() ? TURKIC : UNICODE;
    }

    public int toLowerCase(int character) {
        if (this == TURKIC && character == 'I') {
            return 'ı';
        }
        return character <= lastCodePoint ? Character.toLowerCase(character) : character;
    }

    public int toUpperCase(int character) {
        if (this == TURKIC && character == 'i') {
            return 'İ';
        }
        return character <= lastCodePoint ? Character.toUpperCase(character) : character;
    }

    public boolean isAlphanumeric(int character) {
        return isAlphabetic(character) || isDigit(character);
    }

    boolean isWordCharacter(int character) {
        return character == '_' || isAlphanumeric(character);
    }

    /** Returns the members of {@code [[:name:]]}, or null if there is no such class. */
    @Nullable
    IntPredicate findClass(String name) {
        IntPredicate members = switch (name) {
            case "alpha" -> this::isAlphabetic;
            case "digit" -> this::isDigit;
            case "alnum" -> this::isAlphanumeric;
            case "word" -> this::isWordCharacter;
            case "upper" ->
                character -> Character.isUpperCase(character)
                        && (this != ICU || Character.getType(character) == Character.UPPERCASE_LETTER);
            case "lower" ->
                character -> Character.isLowerCase(character)
                        && (this != ICU || Character.getType(character) == Character.LOWERCASE_LETTER);
            case "space" -> this::isSpace;
            case "blank" -> character -> character == ' ' || character == '\t';
            case "xdigit" -> HexFormat::isHexDigit;
            case "punct" ->
                character -> !isAlphabetic(character)
                        && hasCategory(character, PUNCTUATION_CATEGORIES | (this == ICU ? 0 : SYMBOL_CATEGORIES));
            case "print" ->
                character -> !hasCategory(
                        character,
                        INVISIBLE_CATEGORIES
                                | (this == ICU
                                        ? 0
                                        : 1 << Character.LINE_SEPARATOR | 1 << Character.PARAGRAPH_SEPARATOR));
            case "graph" ->
                character -> !isSpace(character)
                        && !hasCategory(character, INVISIBLE_CATEGORIES | (this == ICU ? 1 << Character.FORMAT : 0));
            case "cntrl" -> Character::isISOControl;
            case "ascii" -> character -> character <= ASCII.lastCodePoint;
            default -> null;
        };
        // The control characters are the same in every locale.
        return members == null || name.equals("cntrl") ? members : members.and(character -> character <= lastCodePoint);
    }

    private boolean isAlphabetic(int character) {
        return this == ICU
                ? Character.isLetter(character)
                : character <= lastCodePoint && Character.isAlphabetic(character);
    }

    private boolean isDigit(int character) {
        return this == ICU ? Character.isDigit(character) : character >= '0' && character <= '9';
    }

    private boolean isSpace(int character) {
        return Character.isSpaceChar(character)
                || (character >= '\t' && character <= '\r')
                || character == 0x85
                || (this == ICU && Character.isWhitespace(character));
    }

    private static boolean hasCategory(int character, int categories) {
        return (categories >> Character.getType(character) & 1) != 0;
    }
}
