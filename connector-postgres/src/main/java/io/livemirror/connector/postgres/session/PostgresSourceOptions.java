package io.livemirror.connector.postgres.session;

import io.livemirror.connector.runtime.session.SourceOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The options of a source FROM POSTGRES. */
public record PostgresSourceOptions(String publicationName, SourceOptions common) {
    public static final String PUBLICATION = "publication";
    public static final List<String> NAMES =
            Stream.concat(Stream.of(PUBLICATION), SourceOptions.NAMES.stream()).toList();

    public static PostgresSourceOptions parse(Map<String, String> options) {
        String publicationName = options.get(PUBLICATION);
        if (publicationName == null) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR,
                    "a source FROM POSTGRES needs PUBLICATION 'name', or --publication in a command");
        }
        return new PostgresSourceOptions(publicationName, SourceOptions.parse(options));
    }
}
