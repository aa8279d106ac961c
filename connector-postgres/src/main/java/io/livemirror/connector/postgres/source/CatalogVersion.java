package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A snapshot of a source, and a checksum of the versions of its catalog rows. VACUUM and ANALYZE look like DDL in the stream,
 * but keep those versions, so this tells them apart in one round trip. Temporary objects, and relations and types outside
 * {@code scope}, do not count.
 *
 * @param settingsVersion changes when the server reads its configuration
 * @param startMicros the source's time before the snapshot
 * @param endMicros the source's time after the snapshot
 * @param lsn a WAL position after the snapshot, or 0 on a standby
 * @param hasDictionaries whether users have created a text search dictionary; only then is {@code pg_ts_dict} read
 */
public record CatalogVersion(
        XidSnapshot snapshot,
        String snapshotText,
        String checksum,
        String settingsVersion,
        long startMicros,
        long endMicros,
        long lsn,
        boolean hasDictionaries,
        CatalogScope scope) {
    private static final String RELATIONS = "(SELECT unnest(relation_oids) FROM scope)";
    private static final String ALL_NAMES = "(SELECT includes_all_names FROM scope) AND oid >= 16384";

    private static final String QUERY = Stream.of(
                    "pg_class WHERE oid IN " + RELATIONS,
                    "pg_class WHERE " + ALL_NAMES + " AND relpersistence <> 't'",
                    "pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY ((SELECT schema_oids FROM scope)::oid[])",
                    "pg_attribute WHERE attnum > 0 AND attrelid IN " + RELATIONS,
                    "pg_index WHERE indrelid IN " + RELATIONS,
                    "pg_constraint WHERE conrelid IN " + RELATIONS,
                    "pg_type WHERE oid IN (SELECT unnest(type_oids) FROM scope)",
                    "pg_type WHERE " + ALL_NAMES + " AND typnamespace NOT IN (TABLE temporary_schemas)",
                    "pg_proc WHERE oid >= 16384",
                    "pg_attrdef WHERE adrelid IN " + RELATIONS,
                    "pg_enum",
                    "pg_inherits",
                    "pg_namespace",
                    "pg_ts_config",
                    "pg_operator WHERE oid >= 16384",
                    "pg_collation WHERE oid >= 16384",
                    "pg_publication",
                    "pg_publication_rel",
                    "pg_publication_namespace")
            .map(CatalogVersion::formatChecksum)
            .collect(
                    Collectors.joining(
                            ", ",
                            """
                    WITH scope AS MATERIALIZED (SELECT ?::text::oid[] AS relation_oids, ?::text::oid[] AS type_oids, ?::text::oid[] AS schema_oids,
                                                       ?::bool AS includes_all_names),
                         temporary_schemas AS (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))
                    SELECT pg_current_snapshot(), (extract(epoch FROM now()) * 1000000)::int8,
                           (extract(epoch FROM clock_timestamp()) * 1000000)::int8,
                           CASE WHEN pg_is_in_recovery() THEN '0/0' ELSE pg_current_wal_insert_lsn() END,
                           pg_conf_load_time(),
                           CASE WHEN pg_current_snapshot()::text = ? THEN ? ELSE
                               concat_ws(' ', (SELECT sum(hashtext(oid || rolname::text)) FROM pg_roles),
                    """,
                            "%s) END, EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_ts_dict'::regclass AND objid >= 16384)"));

    private static final String QUERY_WITHOUT_DICTIONARIES = QUERY.formatted("");
    private static final String QUERY_WITH_DICTIONARIES = QUERY.formatted(", " + formatChecksum("pg_ts_dict"));

    static CatalogVersion read(SourceConnection connection, CatalogScope scope) throws SQLException {
        return read(connection, scope, "", "", false);
    }

    /** Returns the current version. The server reads no catalog row if no transaction has ended since this one. */
    CatalogVersion readNext(SourceConnection connection) throws SQLException {
        return read(connection, scope, snapshotText, checksum, hasDictionaries);
    }

    boolean hasSameCatalog(CatalogVersion other) {
        return checksum.equals(other.checksum) && settingsVersion.equals(other.settingsVersion);
    }

    static String formatChecksum(String rows) {
        return "(SELECT sum(hashtextextended(xmin::text, 0)) FROM " + rows + ")";
    }

    private static CatalogVersion read(
            SourceConnection connection,
            CatalogScope scope,
            String knownSnapshot,
            String knownChecksum,
            boolean readsDictionaries)
            throws SQLException {
        CatalogVersion version = connection
                .queryRows(
                        readsDictionaries ? QUERY_WITH_DICTIONARIES : QUERY_WITHOUT_DICTIONARIES,
                        row -> new CatalogVersion(
                                XidSnapshot.parse(row.getString(1)),
                                row.getString(1),
                                row.getString(6),
                                row.getString(5),
                                row.getLong(2),
                                row.getLong(3),
                                ReplicationSlot.parseLsn(row.getString(4)),
                                row.getBoolean(7),
                                scope),
                        scope.relationOids(),
                        scope.typeOids(),
                        scope.schemaOids(),
                        scope.includesAllNames(),
                        knownSnapshot,
                        knownChecksum)
                .getFirst();
        return version.hasDictionaries && !readsDictionaries ? read(connection, scope, "", "", true) : version;
    }

    /** Returns whether the snapshot follows the commit or the heartbeat at {@code boundaryLsn} with the time {@code micros}. */
    public boolean followsBoundary(long boundaryLsn, long micros) {
        // The position decides if the source's clock was set back.
        return startMicros >= micros && lsn >= boundaryLsn;
    }
}
