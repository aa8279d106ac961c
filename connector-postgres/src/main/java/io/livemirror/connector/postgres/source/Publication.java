package io.livemirror.connector.postgres.source;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.connector.runtime.table.ColumnDefault;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a publication, read from the source's catalog. It includes all DDL that {@code version} includes.
 *
 * @param tables each with its partitions or inheritance children
 * @param partitions the partitions of those tables that the stream names
 * @param defaultsByOid by table OID and column number
 * @param databaseOids those of all the database's tables, published or not, or null if only some relations were read
 */
public record Publication(
        List<PublishedTable> tables,
        List<PublishedTable> partitions,
        Map<Integer, Map<Integer, ColumnDefault>> defaultsByOid,
        CatalogVersion version,
        @Nullable Set<Integer> databaseOids)
        implements PublishedTables {
    /**
     * The view pg_publication_tables and pg_partition_tree lock each table, so they would wait for a long ALTER TABLE, and
     * could deadlock with a migration. These queries read only catalog rows, and take no lock on a user's table.
     */
    static final String PUBLISHED_RELATIONS = """
            WITH RECURSIVE publication AS (SELECT p.*, p.xmin::text AS row_version, ?::int8[]::oid[] AS oids FROM pg_publication p WHERE pubname = ?),
            listed AS (
                SELECT c.oid, concat(r.oid, '/', s.oid) AS entry,
                       CASE WHEN s.oid IS NULL THEN r.prattrs::int2[] END AS column_numbers,
                       CASE WHEN s.oid IS NULL AND r.prqual IS NOT NULL THEN r.oid END AS filter_oid
                FROM publication p CROSS JOIN pg_class c
                LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
                LEFT JOIN pg_publication_namespace s ON s.pnpubid = p.oid AND s.pnnspid = c.relnamespace
                WHERE c.relkind IN ('r', 'p') AND c.relpersistence = 'p' AND c.oid >= 16384 AND (p.oids = '{}' OR c.oid = ANY (p.oids))
                  AND (p.puballtables OR r.oid IS NOT NULL OR s.oid IS NOT NULL)),
            tree AS (
                SELECT oid AS root_oid, oid, entry FROM listed
                UNION ALL
                SELECT root_oid, c.oid, entry FROM tree
                JOIN pg_inherits i ON i.inhparent = tree.oid AND NOT i.inhdetachpending
                JOIN pg_class c ON c.oid = i.inhrelid AND c.relispartition),
            published AS (
                SELECT tree.oid, string_agg(entry, ',' ORDER BY entry) AS entries, bool_and(root_oid = tree.oid) AS is_top
                FROM publication p, tree JOIN pg_class c ON c.oid = tree.oid GROUP BY 1, c.relkind, p.pubviaroot
                HAVING bool_and(root_oid = tree.oid) OR (NOT p.pubviaroot AND c.relkind = 'r'))
            """;

    /**
     * Only a table that the publication does not name can become unlogged or leave with its schema. SET LOGGED replaces
     * the TOAST table, which VACUUM FULL and TRUNCATE keep. Without a TOAST table, only TRUNCATE can be recognized: it
     * numbers the files of the table and an index consecutively, whereas a rewrite creates two types in between.
     * REINDEX CONCURRENTLY changes the OID of an identity index, so the stream must show that one was replaced, unless
     * it is partitioned.
     */
    private static final String TABLES_QUERY = PUBLISHED_RELATIONS + """
            SELECT c.oid::int4, n.nspname, c.relname, c.relkind = 'p' AS is_partitioned, l.filter_oid::int8, c.relreplident, is_top, c.relnatts,
                   NOT k.indimmediate AS is_deferrable, concat(p.oid, ':', p.row_version, ':', entries) AS membership, file_nodes,
                   ARRAY(SELECT a.attname::text FROM unnest(k.indkey) WITH ORDINALITY u (attnum, n)
                         JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = u.attnum
                         WHERE u.n <= k.indnkeyatts ORDER BY u.n) AS key_names,
                   ARRAY(SELECT 'TOAST table:' || c.reltoastrelid WHERE c.reltoastrelid <> 0
                         UNION ALL
                         SELECT 'primary key:' || oid FROM pg_constraint
                         WHERE conrelid = c.oid AND contype = 'p' AND c.relreplident <> 'i'
                         UNION ALL
                         SELECT 'primary key:' || CASE c.relkind WHEN 'p' THEN k.indexrelid::text ELSE 'index' END
                         WHERE c.relreplident = 'i' AND k.indexrelid IS NOT NULL
                         UNION ALL
                         SELECT 'schema:' || d.xmin FROM pg_depend d
                         WHERE d.classid = 'pg_class'::regclass AND d.objid = c.oid AND d.objsubid = 0
                           AND d.refclassid = 'pg_namespace'::regclass AND entries LIKE '/_%'
                         UNION ALL
                         SELECT 'parent table:' || i.xmin FROM pg_inherits i
                         WHERE i.inhrelid = c.oid AND c.relispartition AND l.oid IS NULL) AS versions,
                   c.relkind = 'r' AND c.reltoastrelid = 0 AND (l.entry IS NULL OR l.entry LIKE '/%') AND NOT EXISTS (
                       SELECT FROM pg_index i JOIN pg_class f ON f.oid = i.indexrelid
                       WHERE i.indrelid = c.oid AND f.relfilenode::int8 - c.relfilenode::int8 IN (1, 2)) AS has_unexplained_file
            FROM publication p CROSS JOIN published JOIN pg_class c ON c.oid = published.oid
            JOIN pg_namespace n ON n.oid = c.relnamespace
            LEFT JOIN listed l ON l.oid = c.oid
            LEFT JOIN (SELECT root_oid, array_agg(f.oid || ':' || f.relfilenode) AS file_nodes
                       FROM tree JOIN pg_class f ON f.oid = tree.oid AND f.relkind = 'r' GROUP BY 1) leaves ON leaves.root_oid = c.oid
            LEFT JOIN pg_index k ON k.indrelid = c.oid
                 AND CASE c.relreplident WHEN 'i' THEN k.indisreplident ELSE k.indisprimary END
            ORDER BY 2, 3""";

    /** The recursive step that adds the types whose values those of {@code contained} have. */
    static final String CONTAINED_TYPES = """
            SELECT part.oid FROM contained JOIN pg_type t ON t.oid = contained.oid CROSS JOIN LATERAL (
                SELECT t.typelem UNION ALL SELECT t.typbasetype
                UNION ALL SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = t.typrelid AND f.attnum > 0
                UNION ALL SELECT r.rngsubtype FROM pg_range r WHERE t.oid IN (r.rngtypid, r.rngmultitypid)) part(oid)""";

    /**
     * The first recursion follows a domain to its base type, and the second finds the types whose text a value contains.
     * Only its partitions have the value that a partitioned table's older rows have in a new column. Version 18 can
     * publish stored generated columns. Others are evaluated with this role's privileges, so only if no other role
     * controls their code. A default is variable unless its functions only convert or format their arguments. A cast through
     * text counts by its input function, since that of a date reads 'now'.
     */
    private static final String COLUMNS_QUERY =
            PUBLISHED_RELATIONS + """
            , typed AS (
                SELECT a.attrelid, a.attnum, a.attname, a.atttypid, a.atttypmod, a.xmin::text AS row_version,
                       CASE WHEN a.atthasmissing THEN array_to_string(a.attmissingval, '') ELSE m.missing_value END AS missing_value,
                       CASE WHEN l.column_numbers IS NOT NULL THEN a.attnum = ANY (l.column_numbers)
                            ELSE a.attgenerated = '' OR (a.attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's') END AS is_streamed,
                       CASE WHEN l.column_numbers IS NULL AND a.attgenerated <> '' THEN (
                           SELECT f.oid FROM pg_attrdef f WHERE f.adrelid = a.attrelid AND f.adnum = a.attnum AND NOT EXISTS (
                               SELECT FROM pg_depend d
                               LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
                               LEFT JOIN pg_proc c ON c.oid = CASE WHEN d.refclassid = 'pg_proc'::regclass THEN d.refobjid ELSE o.oprcode::oid END
                               LEFT JOIN pg_type y ON d.refclassid = 'pg_type'::regclass AND y.oid = d.refobjid AND y.typtype <> 'e'
                               JOIN pg_roles r ON r.oid = coalesce(c.proowner, y.typowner)
                               WHERE d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid
                                 AND NOT r.rolsuper AND r.rolname <> current_user)) END AS expression_oid,
                       a.atttypid AS base_oid, a.atttypmod AS base_modifier, a.attcollation, a.atthasdef OR a.attidentity <> '' AS has_default, a.attnotnull AS is_not_null,
                        CASE WHEN a.atthasdef AND a.attgenerated = '' AND a.atttypid < 16384 THEN (
                            SELECT pg_get_expr(f.adbin, 0) FROM pg_attrdef f WHERE f.adrelid = a.attrelid AND f.adnum = a.attnum
                                AND f.adbin::text !~ ':(consttype|funcid|opno|collOid) \\d{5}|:funcformat 0') END AS default_expression
                FROM publication p CROSS JOIN published LEFT JOIN listed l ON l.oid = published.oid
                JOIN pg_attribute a ON a.attrelid = published.oid AND a.attnum > 0 AND NOT a.attisdropped
                LEFT JOIN (SELECT root_oid, attname, min(array_to_string(attmissingval, '')) AS missing_value
                           FROM tree JOIN pg_attribute ON attrelid = tree.oid AND atthasmissing WHERE tree.oid <> root_oid
                           GROUP BY 1, 2) m ON m.root_oid = a.attrelid AND m.attname = a.attname
                UNION ALL
                SELECT attrelid, attnum, attname, atttypid, atttypmod, row_version, missing_value, is_streamed, expression_oid, y.typbasetype, y.typtypmod,
                       attcollation, has_default OR y.typdefaultbin IS NOT NULL, is_not_null OR y.typnotnull, default_expression
                FROM typed JOIN pg_type y ON y.oid = base_oid AND y.typtype = 'd')
            SELECT attrelid::int4, attnum, attname, atttypid::int4, atttypmod, row_version, missing_value, is_streamed, expression_oid, base_oid::int4,
                   base_modifier, attcollation::int4, has_default, is_not_null, default_expression, format_type(y.oid, -1) AS type_name,
                   CASE WHEN has_default AND missing_value IS NOT NULL THEN EXISTS (
                        SELECT FROM regexp_matches(coalesce(
                            (SELECT f.adbin::text FROM pg_attrdef f WHERE f.adrelid = attrelid AND f.adnum = attnum),
                            (SELECT d.typdefaultbin::text FROM pg_type d WHERE d.oid = atttypid)),
                            'SQLVALUEFUNCTION|funcid (\\d+)|:resulttype (\\d+) :resultcollid \\d+ :coerceformat', 'g') node(oids)
                        WHERE NOT EXISTS (
                            SELECT FROM pg_proc c WHERE c.oid = oids[1]::oid AND (c.provolatile = 'i' OR (c.provolatile = 's' AND c.oid < 16384 AND (
                                c.oid IN (SELECT castfunc FROM pg_cast UNION ALL SELECT oprcode FROM pg_operator) OR c.proname ~
                                '^(to_(char|number|date|timestamp|tsvector|jsonb?)|jsonb?_build_(object|array)|concat(_ws)?|format|array_to_(string|json))$')))
                            UNION ALL
                            SELECT FROM pg_type t JOIN pg_proc c ON c.oid = t.typinput
                            WHERE t.oid = oids[2]::oid AND (c.provolatile = 'i' OR t.typtype = 'e'))) END AS has_variable_default,
                   CASE WHEN y.typcategory IN ('A', 'E') THEN ARRAY(SELECT e.oid || ':' || e.enumlabel FROM pg_enum e
                        WHERE e.enumtypid IN (y.oid, y.typelem) ORDER BY e.oid) END AS enum_labels,
                   CASE WHEN y.typnamespace <> 'pg_catalog'::regnamespace OR y.typname ~ '^_?(reg|aclitem)' THEN ARRAY(
                        WITH RECURSIVE contained(oid) AS (
                            SELECT y.oid
                            UNION
                            %s),
                        naming AS (SELECT replace(typname, 'aclitem', 'regrole') AS typname FROM contained JOIN pg_type USING (oid)
                                   WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem)')
                        SELECT 'enum value ' || e.oid || ':' || e.xmin FROM contained JOIN pg_enum e ON e.enumtypid = contained.oid
                        UNION ALL
                        SELECT 'original enum value ' || e.oid || ':' FROM contained JOIN pg_enum e ON e.enumtypid = contained.oid
                        WHERE EXISTS (SELECT FROM pg_enum o WHERE o.enumtypid = e.enumtypid AND o.oid <> e.oid AND o.xmin = e.xmin AND o.cmin = e.cmin
                                      UNION ALL SELECT FROM pg_type o WHERE o.oid = e.enumtypid AND o.xmin = e.xmin AND o.cmin = e.cmin)
                        UNION ALL
                        SELECT 'nested enum ' || e.enumtypid || ':' || count(*) FROM contained JOIN pg_enum e ON e.enumtypid = contained.oid
                        WHERE e.enumtypid NOT IN (y.oid, y.typelem) GROUP BY e.enumtypid
                        UNION ALL
                        SELECT 'composite type ' || t.oid || ':' || string_agg(f.attisdropped::text, ',' ORDER BY f.attnum)
                        FROM contained JOIN pg_type t ON t.oid = contained.oid
                        JOIN pg_attribute f ON f.attrelid = t.typrelid AND f.attnum > 0 GROUP BY t.oid
                        UNION ALL
                        SELECT 'object names in column ' || attnum || CASE WHEN y.typnamespace <> 'pg_catalog'::regnamespace OR y.typname ~ 'aclitem' THEN ':nested'
                               WHEN y.typelem = 0 THEN ':scalar' ELSE ':array' END WHERE EXISTS (TABLE naming)
                        UNION ALL
                        SELECT 'name of object ' || oid || ':' || name FROM (
                            SELECT 'class', oid, oid::regclass::text FROM pg_class WHERE relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
                            UNION ALL SELECT 'proc', oid, oid::regprocedure::text FROM pg_proc
                            UNION ALL SELECT 'type', oid, oid::regtype::text FROM pg_type WHERE NOT pg_is_other_temp_schema(typnamespace)
                            UNION ALL SELECT 'namespace', oid, nspname::text FROM pg_namespace
                            UNION ALL SELECT 'role', oid, rolname::text FROM pg_roles
                            UNION ALL SELECT 'oper', oid, oid::regoperator::text FROM pg_operator
                            UNION ALL SELECT 'collation', oid, oid::regcollation::text FROM pg_collation
                            UNION ALL SELECT 'dictionary', objid, objid::regdictionary::text FROM pg_depend WHERE classid = 'pg_ts_dict'::regclass
                            UNION ALL SELECT 'config', oid, oid::regconfig::text FROM pg_ts_config) named(kind, oid, name)
                        WHERE (oid >= 16384 OR (kind = 'role' AND name !~ '^pg_')) AND EXISTS (TABLE naming) AND (SELECT string_agg(typname, ' ') FROM naming) ~ kind) END AS versions
            FROM typed JOIN pg_type y ON y.oid = base_oid AND y.typtype <> 'd' WHERE %s ORDER BY 1, 2""".formatted(CONTAINED_TYPES, ObjectNames.SET_SEARCH_PATH);

    /** Returns whether the connection's open REPEATABLE READ transaction sees exactly the definition {@code table}. */
    public static boolean hasTable(SourceConnection connection, String name, PublishedTable table) throws SQLException {
        return hasTable(connection, name, table, true) || hasTable(connection, name, table, false);
    }

    private static boolean hasTable(SourceConnection connection, String name, PublishedTable table, boolean hasLevel5)
            throws SQLException {
        return readInTransaction(connection, name, table.listRelationOids(), hasLevel5)
                        .tables
                        .contains(table)
                || readInTransaction(connection, name, new long[0], hasLevel5)
                        .partitions
                        .contains(table);
    }

    /** Reads the relations {@code oids} as if the publication had no others, or all if there are none. */
    private static Publication readInTransaction(
            SourceConnection connection, String name, long[] oids, boolean hasLevel5) throws SQLException {
        CatalogVersion version = CatalogVersion.read(connection, CatalogScope.readScope(connection, name, oids));
        requireAllOperations(connection, name);
        SourceTypes types = new SourceTypes(connection, hasLevel5);
        Map<Integer, List<PublishedColumn>> columnsByOid = new HashMap<>();
        Map<Integer, Map<String, String>> versionsByOid = new HashMap<>();
        Map<Integer, List<String>> unpublishedByOid = new HashMap<>();
        Map<Integer, Map<Integer, ColumnDefault>> defaultsByOid = new HashMap<>();
        connection.queryRows(
                COLUMNS_QUERY,
                row -> {
                    // Reading a column can run further queries.
                    if (row.isFirst()) {
                        connection.execute(ObjectNames.RESTORE_SEARCH_PATH);
                    }
                    int oid = row.getInt("attrelid");
                    String expressionOid = row.getString("expression_oid");
                    Map<String, String> versions = versionsByOid.computeIfAbsent(oid, _ -> new HashMap<>());
                    if (expressionOid != null) {
                        versions.put("expression of column " + row.getInt("attnum"), expressionOid);
                    } else if (!row.getBoolean("is_streamed")) {
                        return unpublishedByOid
                                .computeIfAbsent(oid, _ -> new ArrayList<>())
                                .add(row.getString("attname"));
                    }
                    defaultsByOid
                            .computeIfAbsent(oid, _ -> new HashMap<>())
                            .put(row.getInt("attnum"), DefaultExpressions.readDefault(row));
                    addVersions(row, versions);
                    return columnsByOid
                            .computeIfAbsent(oid, _ -> new ArrayList<>())
                            .add(readColumn(row, types));
                },
                oids,
                name);
        connection.execute(ObjectNames.RESTORE_SEARCH_PATH);
        Map<Integer, PublishedTable> relations = new HashMap<>();
        List<PublishedTable> roots = new ArrayList<>();
        List<PublishedTable> partitions = new ArrayList<>();
        connection.queryRows(
                TABLES_QUERY,
                row -> {
                    int oid = row.getInt("oid");
                    PublishedTable table = readTable(
                            row,
                            columnsByOid.getOrDefault(oid, List.of()),
                            unpublishedByOid.getOrDefault(oid, List.of()),
                            versionsByOid.getOrDefault(oid, new HashMap<>()));
                    relations.put(oid, table);
                    return (row.getBoolean("is_top") ? roots : partitions).add(table);
                },
                oids,
                name);
        HierarchyReader hierarchies = new HierarchyReader(connection, oids, name, relations);
        return new Publication(
                roots.stream().map(hierarchies::addMembers).toList(),
                partitions,
                defaultsByOid,
                version,
                oids.length == 0 ? UnpublishedTables.readDatabaseOids(connection) : null);
    }

    /** Reads the tables only if the source's catalog has changed since {@code previous}. */
    public static Publication readAgain(
            SourceConnection connection, String name, @Nullable Publication previous, boolean hasLevel5)
            throws SQLException {
        if (previous == null) {
            return read(connection, name, hasLevel5);
        }
        CatalogVersion version = previous.version.readNext(connection);
        if (!version.hasSameCatalog(previous.version)) {
            Publication current = read(connection, name, hasLevel5);
            if (!current.hasSameTables(previous)) {
                return current;
            }
            version = current.version;
        }
        // The same lists compare in constant time.
        return new Publication(
                previous.tables, previous.partitions, previous.defaultsByOid, version, previous.databaseOids);
    }

    @Override
    public @Nullable Set<Integer> findDatabaseOids() {
        return databaseOids;
    }

    @Override
    public @Nullable ColumnDefault findDefault(PublishedTable table, PublishedColumn column) {
        return defaultsByOid.getOrDefault(table.oid(), Map.of()).get(column.number());
    }

    /** pg_repack logs a table's changes in {@code repack.log_OID}, with keys of type {@code pk_OID}, and copies it to {@code table_OID}. */
    @Override
    public Set<String> listWorkTableNames() {
        Set<String> names = new HashSet<>();
        for (PublishedTable table : tables) {
            if (table.schemaName().equals("repack")
                    && table.name().matches("log_\\d+")
                    && table.columns().stream()
                            .anyMatch(column -> column.type().details() instanceof OpaqueType type
                                    && type.name().equals(table.name().replace("log", "pk")))) {
                names.add(table.formatName());
                names.add(BindingRegistry.formatName("repack", table.name().replace("log", "table")));
            }
        }
        return names;
    }

    /** Returns whether {@code table} is published through neither its name nor its schema, so by FOR ALL TABLES. */
    public static boolean isForAllTables(PublishedTable table) {
        return table.membership().endsWith(":/");
    }

    /** Returns the distinct OIDs of the tables and their members. */
    long[] listRelationOids() {
        return tables.stream()
                .flatMapToLong(table -> Arrays.stream(table.listRelationOids()))
                .distinct()
                .toArray();
    }

    /** Returns whether the relation {@code oid} is one of the tables, or a member of one. */
    public boolean hasRelation(int oid) {
        return tables.stream()
                .anyMatch(table ->
                        table.oid() == oid || table.hierarchy().members().containsKey(Integer.toUnsignedLong(oid)));
    }

    public static Publication read(SourceConnection connection, String name) throws SQLException {
        return read(connection, name, true);
    }

    private static Publication read(SourceConnection connection, String name, boolean hasLevel5) throws SQLException {
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        try {
            return readInTransaction(connection, name, new long[0], hasLevel5);
        } finally {
            connection.execute("ROLLBACK");
        }
    }

    private static void requireAllOperations(SourceConnection connection, String name) throws SQLException {
        List<Boolean> isComplete = connection.queryRows(
                "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = ?",
                row -> row.getBoolean(1),
                name);
        String quotedName = SourceConnection.quoteName(name);
        if (isComplete.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT,
                    "publication %1$s does not exist; run CREATE PUBLICATION %1$s FOR TABLE ... on the source"
                            .formatted(quotedName));
        }
        if (!isComplete.getFirst()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "publication %1$s omits some changes; run ALTER PUBLICATION %1$s SET (publish = 'insert, update, delete, truncate')"
                            .formatted(quotedName));
        }
    }

    private static PublishedColumn readColumn(ResultSet row, SourceTypes types) throws SQLException {
        DataType type = types.mapType(row.getInt("base_oid"), row.getInt("base_modifier"), row.getInt("attcollation"));
        return new PublishedColumn(
                row.getInt("attnum"),
                row.getString("attname"),
                row.getInt("atttypid"),
                row.getInt("atttypmod"),
                type,
                row.getString("missing_value"),
                row.getString("row_version"),
                readTexts(row.getArray("enum_labels")),
                !row.getBoolean("is_streamed"));
    }

    private static void addVersions(ResultSet row, Map<String, String> versions) throws SQLException {
        for (String entry : readTexts(row.getArray("versions"))) {
            String[] parts = entry.split(":", 2);
            versions.put(parts[0], parts[1]);
        }
    }

    private static PublishedTable readTable(
            ResultSet row, List<PublishedColumn> columns, List<String> unpublishedNames, Map<String, String> versions)
            throws SQLException {
        addVersions(row, versions);
        Map<Long, Long> fileNodes = new HashMap<>();
        for (String entry : readTexts(row.getArray("file_nodes"))) {
            String[] parts = entry.split(":", 2);
            fileNodes.put(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
        }
        List<String> keyNames = readTexts(row.getArray("key_names"));
        return new PublishedTable(
                row.getInt("oid"),
                row.getString("nspname"),
                row.getString("relname"),
                row.getBoolean("is_partitioned"),
                columns,
                keyNames,
                findKeyProblem(row, keyNames, columns),
                row.getLong("filter_oid"),
                row.getString("membership"),
                fileNodes,
                versions,
                row.getBoolean("has_unexplained_file"),
                unpublishedNames,
                TableHierarchy.NONE,
                row.getInt("relnatts"));
    }

    private static @Nullable String findKeyProblem(ResultSet row, List<String> keyNames, List<PublishedColumn> columns)
            throws SQLException {
        if (keyNames.isEmpty()) {
            return "has no key; add a PRIMARY KEY, set REPLICA IDENTITY USING INDEX, or remove it from the publication";
        } else if (row.getBoolean("is_deferrable")) {
            return "has a deferrable primary key, whose changes cannot be replayed in order; recreate it as NOT DEFERRABLE";
        } else if (row.getString("relreplident").equals("n")) {
            return "has REPLICA IDENTITY NOTHING; set it to DEFAULT";
        } else if (!columns.stream()
                .filter(column -> !column.isComputed())
                .map(PublishedColumn::name)
                .toList()
                .containsAll(keyNames)) {
            return "does not publish all of its key " + keyNames + "; add those columns to the publication";
        }
        return null;
    }

    static List<String> readTexts(@Nullable Array array) throws SQLException {
        return array == null ? List.of() : List.of((String[]) array.getArray());
    }
}
