package io.livemirror.core.type;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A collation other than the database's. Each is deterministic: only identical strings are equal.
 *
 * @param icuLocale the language tag of an ICU collation, or null for one that sorts by code point
 */
public record Collation(String name, @Nullable String icuLocale) implements TypeDetails {
    private static final Set<String> ASCII_NAMES = Set.of("C", "POSIX", "ucs_basic");
    private static final String ICU_SUFFIX = "-x-icu";

    /** Returns the collation that every PostgreSQL database has under {@code name}, or null if it is not supported. */
    public static @Nullable Collation findByName(String name) {
        if (ASCII_NAMES.contains(name) || name.equals("default") || name.equals("pg_c_utf8")) {
            return new Collation(name, null);
        }
        String locale = name.equals("unicode")
                ? "und"
                : name.endsWith(ICU_SUFFIX) ? name.substring(0, name.length() - ICU_SUFFIX.length()) : null;
        return locale != null && IcuSortKeys.hasLocale(locale) ? new Collation(name, locale) : null;
    }

    /** Returns whether only ASCII characters have a letter case and a character class. */
    public boolean classifiesOnlyAscii() {
        return ASCII_NAMES.contains(name);
    }
}
