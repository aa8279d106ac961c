package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A snapshot of a source, and a checksum of the versions of its catalog rows. VACUUM and ANALYZE look like DDL in the stream,
 * but keep those versions, so this tells them apart in one round trip.
 */
public record CatalogVersion(XidSnapshot snapshot, String checksum) {
    private static final String QUERY = Stream.of(
                    "pg_class WHERE oid >= 16384",
                    "pg_attribute WHERE attrelid >= 16384 AND attnum > 0",
                    "pg_index WHERE indrelid >= 16384",
                    "pg_constraint WHERE oid >= 16384",
                    "pg_type WHERE oid >= 16384",
                    "pg_proc WHERE oid >= 16384",
                    "pg_attrdef",
                    "pg_enum",
                    "pg_inherits",
                    "pg_namespace",
                    "pg_ts_config",
                    "pg_publication",
                    "pg_publication_rel",
                    "pg_publication_namespace")
            .map(rows -> "(SELECT sum(hashtextextended(xmin::text, 0)) FROM " + rows + ")")
            .collect(Collectors.joining(
                    ", ",
                    "SELECT pg_current_snapshot(), concat_ws(' ', pg_conf_load_time(), (SELECT sum(hashtext(oid || rolname::text)) FROM pg_roles), ",
                    ")"));

    public static CatalogVersion read(SourceConnection connection) throws SQLException {
        return connection
                .queryRows(QUERY, row -> new CatalogVersion(XidSnapshot.parse(row.getString(1)), row.getString(2)))
                .getFirst();
    }
}
