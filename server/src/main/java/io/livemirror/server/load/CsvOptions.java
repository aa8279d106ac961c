package io.livemirror.server.load;

import org.jspecify.annotations.Nullable;

/**
 * What the user has stated about CSV files.
 *
 * @param delimiter null if each file shows its own
 * @param nullText the unquoted text of NULL; if null, that is an empty field, and an ambiguous {@code \N} is refused
 */
public record CsvOptions(
        @Nullable Character delimiter, @Nullable String nullText) {}
