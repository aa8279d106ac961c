package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.libc.LibcLocale;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A collation other than this database's, which sorts by code point. Each is deterministic: only identical strings are equal.
 *
 * @param name is {@code default} for the default collation of a source's database
 * @param icuLocale the language tag of an ICU collation
 * @param icuRules those that an ICU collation adds to its locale's
 * @param libcLocale the name of the C library's locale, such as {@code en_US.UTF-8}
 * @param indeterminate whether the order is unknown, because the sources disagree on it
 */
public record Collation(
        String name,
        @Nullable String icuLocale,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String icuRules,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String libcLocale,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean indeterminate)
        implements TypeDetails {
    public static final String DEFAULT_NAME = "default";
    public static final Collation INDETERMINATE = new Collation(DEFAULT_NAME, null, null, null, true);
    /** The same rules as those of text without a collation. */
    public static final Collation CODE_POINT = new Collation("pg_c_utf8", null);

    private static final Set<String> ASCII_NAMES = Set.of("C", "POSIX", "ucs_basic");
    private static final String ICU_SUFFIX = "-x-icu";

    public Collation(String name, @Nullable String icuLocale) {
        this(name, icuLocale, null, null, false);
    }

    /** {@code locale} is a language tag, or has the form of {@code de_DE@collation=phonebook}. */
    public static Collation ofIcu(String name, String locale, @Nullable String rules) {
        return new Collation(name, IcuSortKeys.toLanguageTag(locale), rules, null, false);
    }

    /** Text is UTF-8 here, whatever encoding {@code locale} names. */
    public static Collation ofLibc(String name, String locale) {
        String[] parts = locale.replace("@euro", "").split("@", 2);
        String utf8Locale = parts[0].replaceFirst("\\..*", "") + ".UTF-8" + (parts.length > 1 ? "@" + parts[1] : "");
        return new Collation(name, null, null, utf8Locale, false);
    }

    /** Returns the collation that a PostgreSQL database on this machine would have under {@code name}, or null. */
    public static @Nullable Collation findByName(String name) {
        Collation portable = findPortable(name);
        if (portable != null) {
            return portable;
        } else if (name.equals("C.utf8")) {
            return new Collation(name, null);
        }
        Collation libc = ofLibc(name, name);
        return name.matches("[a-z]{2,3}_[A-Z]{2}(\\.utf8|\\.UTF-8)?(@\\w+)?") && libc.findOrderProblem() == null
                ? libc
                : null;
    }

    /** Returns the collation that every PostgreSQL database has under {@code name}, or null. These need no feature level 5. */
    public static @Nullable Collation findPortable(String name) {
        if (ASCII_NAMES.contains(name) || name.equals(DEFAULT_NAME) || name.equals(CODE_POINT.name)) {
            return new Collation(name, null);
        }
        String locale = name.equals("unicode")
                ? "und"
                : name.endsWith(ICU_SUFFIX) ? name.substring(0, name.length() - ICU_SUFFIX.length()) : null;
        return locale != null && IcuSortKeys.hasLocale(locale) ? new Collation(name, locale) : null;
    }

    public boolean needsLevel5() {
        return libcLocale != null || icuRules != null || isSourceDefault();
    }

    /** Returns whether this is the default of a source's database, which any other collation of an operation overrides. */
    @JsonIgnore
    public boolean isSourceDefault() {
        return name.equals(DEFAULT_NAME) && !sortsByCodePoint();
    }

    public boolean sortsByCodePoint() {
        return icuLocale == null && libcLocale == null && !indeterminate;
    }

    /** Returns whether only ASCII characters have a letter case and a character class. */
    public boolean classifiesOnlyAscii() {
        return sortsByCodePoint() && ASCII_NAMES.contains(name);
    }

    /** Returns whether the ASCII letters i and I have other case mappings than each other. */
    public boolean hasDotlessI() {
        String locale = icuLocale != null ? icuLocale : libcLocale;
        return locale != null
                && (locale.startsWith("tr") || locale.startsWith("az"))
                && (locale.length() == 2 || !Character.isLetter(locale.charAt(2)));
    }

    /** Returns why this node cannot sort in this collation, or null if it can. */
    public @Nullable String findOrderProblem() {
        if (indeterminate) {
            return "its sources have different collations";
        }
        return libcLocale != null && LibcLocale.findByName(libcLocale) == null
                ? "this node lacks the locale \"%s\" of its collation; install that on every node and restart them"
                        .formatted(libcLocale)
                : null;
    }

    /** Returns a sort key, a zero byte and {@code text}, which breaks ties as in PostgreSQL. See {@link PartialKeys} for the C library's. */
    byte[] computeKey(byte[] text) {
        byte[] key = icuLocale != null
                ? IcuSortKeys.computeKey(this, new String(text, UTF_8))
                : getLibcLocale().computePrimaryKey(text);
        byte[] result = Arrays.copyOf(key, key.length + text.length);
        System.arraycopy(text, 0, result, key.length, text.length);
        return result;
    }

    /** Is faster than computing both keys, because it reads the texts only up to their first difference. */
    int compareTexts(byte[] left, byte[] right) {
        int byteOrder = Arrays.compareUnsigned(left, right);
        if (byteOrder == 0) {
            return 0;
        }
        int order = icuLocale != null
                ? IcuSortKeys.compareTexts(this, new String(left, UTF_8), new String(right, UTF_8))
                : getLibcLocale().compareTexts(left, right);
        return order != 0 ? order : byteOrder;
    }

    private LibcLocale getLibcLocale() {
        LibcLocale locale = libcLocale == null ? null : LibcLocale.findByName(libcLocale);
        if (locale == null) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot order text, because %s. COLLATE \"C\" in the query, or ALTER TABLE ... ALTER COLUMN ... TYPE text COLLATE ..., chooses another order"
                            .formatted(findOrderProblem()));
        }
        return locale;
    }
}
