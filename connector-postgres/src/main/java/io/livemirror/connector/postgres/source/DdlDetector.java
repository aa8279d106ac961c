package io.livemirror.connector.postgres.source;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Builds an expression whose value changes after DDL on the published tables, and which needs no privilege or lock. */
public final class DdlDetector {
    private DdlDetector() {}

    /**
     * The expression must be in a prepared statement. The server parses one again after any change to the definition
     * of a relation that it has as a regclass constant, and the literal 'now' is converted when it is parsed.
     */
    public static String formatExpression(List<PublishedTable> tables) {
        SortedSet<Long> oids = new TreeSet<>();
        boolean hasEnum = false;
        for (PublishedTable table : tables) {
            oids.add(Integer.toUnsignedLong(table.oid()));
            oids.addAll(table.hierarchy().members().keySet());
            hasEnum |= table.versions().keySet().stream().anyMatch(name -> name.startsWith("enum value"));
        }
        return """
                concat(extract(epoch FROM 'now'::timestamptz), '/', cardinality(ARRAY[%s]::regclass[]), '/',
                       (SELECT max(oid) FROM pg_publication_rel), '/', %s)""".formatted(
                        oids.stream().map(oid -> "'" + oid + "'::regclass").collect(Collectors.joining(",")),
                        hasEnum ? "(SELECT sum(xmin::text::int8) FROM pg_enum)" : "0");
    }
}
