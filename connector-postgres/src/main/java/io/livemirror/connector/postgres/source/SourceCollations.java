package io.livemirror.connector.postgres.source;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps the collations of a source's columns. An instance serves one reading of the catalog. */
final class SourceCollations {
    /** In code point order. Every linguistic collation orders some of them otherwise. */
    private static final String ORDERED_TEXTS = "{-b,10,9,B,Z,_,a,z}";

    private static final int DEFAULT_OID = 100;
    /** The names of the catalog's columns depend on the server's version. */
    private static final String QUERY = """
            SELECT collname, collnamespace = 'pg_catalog'::regnamespace AS is_built_in, collisdeterministic, c.oid::regcollation::text AS sql_name,
                CASE collprovider WHEN 'd' THEN coalesce(d->>'datlocprovider', 'c') ELSE collprovider::text END AS provider,
                CASE collprovider WHEN 'd' THEN d->>'datcollate' ELSE collcollate END AS libc_locale,
                CASE collprovider WHEN 'd' THEN coalesce(d->>'datlocale', d->>'daticulocale')
                    ELSE coalesce(j->>'colllocale', j->>'colliculocale', collcollate) END AS icu_locale,
                CASE collprovider WHEN 'd' THEN d->>'daticurules' ELSE j->>'collicurules' END AS icu_rules
            FROM pg_collation c, to_jsonb(c) j, (SELECT to_jsonb(b) AS d FROM pg_database b WHERE datname = current_database()) b
            WHERE c.oid = ?::int4::oid""";

    private final SourceConnection connection;
    private final boolean hasLevel5;
    private final Map<Integer, Mapping> mappingsByOid = new HashMap<>();

    private record Mapping(@Nullable Collation collation, boolean isDeterministic) {}

    /** Without {@code hasLevel5}, only the collations of {@link Collation#findPortable} are mapped. */
    SourceCollations(SourceConnection connection, boolean hasLevel5) {
        this.connection = connection;
        this.hasLevel5 = hasLevel5;
    }

    DataType applyCollation(DataType type, int oid) throws SQLException {
        Mapping mapping = mappingsByOid.get(oid);
        if (mapping == null) {
            mapping = connection
                    .queryRows(
                            QUERY,
                            row -> new Mapping(readCollation(row, oid), row.getBoolean("collisdeterministic")),
                            oid)
                    .getFirst();
            mappingsByOid.put(oid, mapping);
        }
        return mapping.isDeterministic
                ? type.withCollation(mapping.collation)
                : OpaqueType.createUnnamed(type.formatName() + " with a nondeterministic collation");
    }

    private @Nullable Collation readCollation(ResultSet row, int oid) throws SQLException {
        String name = row.getString("collname");
        boolean isBuiltIn = row.getBoolean("is_built_in");
        Collation portable = oid == DEFAULT_OID ? null : Collation.findPortable(name);
        if (!hasLevel5 || (isBuiltIn && portable != null)) {
            return isBuiltIn ? portable : null;
        }
        String sqlName = row.getString("sql_name");
        if (!isBuiltIn && portable != null) {
            name = sqlName;
        }
        String provider = row.getString("provider");
        if (provider.equals("i")) {
            return Collation.ofIcu(name, row.getString("icu_locale"), row.getString("icu_rules"));
        }
        String locale = row.getString("libc_locale");
        if (provider.equals("c") && !locale.matches("(C|POSIX)(\\..*)?") && !sortsByCodePoint(sqlName)) {
            return Collation.ofLibc(name, locale);
        }
        return oid == DEFAULT_OID ? null : new Collation(name, null);
    }

    /** A server on musl names a locale, and compares bytes. */
    private boolean sortsByCodePoint(String sqlName) throws SQLException {
        return connection
                .queryText("SELECT array_agg(value ORDER BY value COLLATE %s)::text FROM unnest('%s'::text[]) value"
                        .formatted(sqlName, ORDERED_TEXTS))
                .equals(ORDERED_TEXTS);
    }
}
