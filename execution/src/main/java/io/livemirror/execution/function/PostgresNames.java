package io.livemirror.execution.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** PostgreSQL 18's function names, settings, keywords and quoting. Each resource starts with the query that produced it. */
public final class PostgresNames {
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

    private static final Set<String> FUNCTIONS = loadNames("postgres-functions.txt");
    private static final Set<String> KEYWORDS = loadNames("postgres-keywords.txt");
    private static final Set<String> SETTINGS = loadNames("postgres-settings.txt");

    private PostgresNames() {}

    /** Returns whether PostgreSQL has a function with {@code name}, so that its absence is a missing feature. */
    public static boolean isFunction(String name) {
        return FUNCTIONS.contains(name) || name.startsWith("pg_");
    }

    /** Returns the error for a setting that does not exist here. */
    public static LivemirrorException createMissingSettingError(String name) {
        return SETTINGS.contains(name.toLowerCase(Locale.ROOT))
                ? LivemirrorException.createUnsupported("configuration parameter \"" + name + "\"")
                : new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }

    public static String quoteIdentifier(String name) {
        return PLAIN_IDENTIFIER.matcher(name).matches() && !KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    /** Returns the keywords that {@link #quoteIdentifier} quotes: all but the unreserved ones. */
    public static Set<String> getKeywords() {
        return KEYWORDS;
    }

    private static Set<String> loadNames(String resourceName) {
        try (InputStream input =
                Objects.requireNonNull(PostgresNames.class.getResourceAsStream(resourceName), resourceName)) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .flatMap(line -> Arrays.stream(line.split(" ")))
                    .collect(Collectors.toUnmodifiableSet());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
