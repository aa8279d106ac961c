package io.livemirror.connector.postgres.source;

import java.sql.SQLException;

/**
 * The objects that a reading of a publication depends on, as literals of type {@code oid[]}. Only DDL that changes the checksum
 * of {@link CatalogVersion} for this scope can extend it.
 *
 * @param relationOids the tables, their members and indexes, and the relations of the composite types that they contain
 * @param includesAllNames whether each row of {@code pg_class} and {@code pg_type} counts, because the publication is FOR ALL
 *     TABLES, or a value of a type such as regclass can print its name
 */
public record CatalogScope(String relationOids, String typeOids, String schemaOids, boolean includesAllNames) {
    /** Unlike the publication, it has the unlogged tables of a published schema. */
    private static final String QUERY = """
            WITH RECURSIVE publication AS (SELECT oid, puballtables, ?::int8[]::oid[] AS oids FROM pg_publication WHERE pubname = ?),
            published_schema AS (SELECT pnnspid AS oid FROM pg_publication_namespace JOIN publication p ON p.oid = pnpubid),
            member AS (
                SELECT c.oid FROM publication p CROSS JOIN pg_class c
                WHERE c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND c.oid >= 16384 AND (p.oids = '{}' OR c.oid = ANY (p.oids))
                  AND (p.puballtables OR c.relnamespace IN (TABLE published_schema)
                       OR c.oid IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM publication)))
                UNION
                SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = member.oid),
            contained(oid) AS (
                (SELECT atttypid FROM member JOIN pg_attribute ON attrelid = member.oid AND attnum > 0
                 UNION
                 SELECT d.refobjid FROM member JOIN pg_attrdef f ON f.adrelid = member.oid
                 JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid AND d.refclassid = 'pg_type'::regclass)
                UNION
                %s)
            SELECT ARRAY(TABLE member UNION SELECT indexrelid FROM member JOIN pg_index ON indrelid = member.oid
                         UNION SELECT typrelid FROM contained JOIN pg_type USING (oid) WHERE typrelid <> 0)::text,
                   ARRAY(TABLE contained)::text, ARRAY(TABLE published_schema)::text,
                   EXISTS (SELECT FROM publication WHERE puballtables)
                   OR EXISTS (SELECT FROM contained WHERE oid = ANY ('{regclass,regtype,regproc,regprocedure,regoper,regoperator}'::regtype[]))""".formatted(Publication.CONTAINED_TYPES);

    /** Reads the scope of the relations {@code oids} of the publication {@code name}, or of all if there are none. */
    static CatalogScope readScope(SourceConnection connection, String name, long[] oids) throws SQLException {
        return connection
                .queryRows(
                        QUERY,
                        row -> new CatalogScope(
                                row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
                        oids,
                        name)
                .getFirst();
    }
}
