package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that evaluating a generated column again gives the value that its writer stored, whatever that session's settings were. */
public final class EvaluationChecker {
    /** Two time zones that are over a day apart, and other values of each setting that changes a conversion. */
    private static final List<List<String>> SETTING_VARIANTS = List.of(
            List.of(
                    "TimeZone = -12",
                    "DateStyle = 'SQL, DMY'",
                    "IntervalStyle = iso_8601",
                    "extra_float_digits = -15",
                    "bytea_output = escape",
                    "xmlbinary = hex",
                    "default_text_search_config = 'pg_catalog.simple'",
                    "quote_all_identifiers = on"),
            List.of(
                    "TimeZone = 14.75",
                    "DateStyle = 'German, YMD'",
                    "IntervalStyle = postgres_verbose",
                    "extra_float_digits = 0",
                    "xmlbinary = base64",
                    "default_text_search_config = 'pg_catalog.english'"));

    /** Matches what no variant changes: another setting, the role, the clock, a locale, a table, or a dynamic statement. */
    private static final String SESSION_STATE_PATTERN =
            "current_|session_user|system_user|\\muser\\M|localtime|\\m(now|today|timeofday|execute|show|money)\\M"
                    + "|(clock|statement|transaction)_timestamp|random|uuid_generate|uuidv\\d|\\m(pg_(?!catalog)|inet_client_|txid_)|(next|curr|last)val"
                    + "|\\m(from|join)\\s+\"?\\w+\"?\\.|to_(char|number|date|timestamp).*(\\mTM|[09][DGLS]|[LS][09])";

    /** A body in a string has no recorded dependencies, so each function whose name it contains counts as called. */
    private static final String CALLED_FUNCTIONS = """
            WITH RECURSIVE function AS (
                SELECT oid, proname, prolang, probin, prosrc, xmin AS row_version, concat(prosrc, pg_get_function_sqlbody(oid)) AS body FROM pg_proc WHERE oid >= 16384),
            called AS (
                SELECT coalesce(o.oprcode::oid, d.refobjid) AS oid FROM pg_attrdef f
                JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
                LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
                WHERE f.adrelid = ?::int4::oid AND f.adnum = ?
                UNION
                SELECT callee.oid FROM called JOIN function caller USING (oid) JOIN function callee ON strpos(lower(caller.body), lower(callee.proname)) > 0)
            """;

    /**
     * Compiled code is judged by the declaration that the server or an extension gave it, because anyone's own can be falsely
     * IMMUTABLE. That of unaccent often is, and depends only on a dictionary.
     */
    private static final String FUNCTIONS_QUERY = CALLED_FUNCTIONS + """
            SELECT (NOT EXISTS (
                SELECT FROM called JOIN function f USING (oid) JOIN pg_language l ON l.oid = f.prolang
                WHERE age(f.row_version) BETWEEN 0 AND age(?::text::xid)
                   OR CASE WHEN l.lanname IN ('sql', 'plpgsql') THEN f.body ~* ?
                      ELSE l.lanname NOT IN ('c', 'internal') OR (f.prosrc <> 'unaccent_dict' AND NOT EXISTS (
                          SELECT FROM pg_proc o
                          LEFT JOIN pg_depend d ON d.classid = 'pg_proc'::regclass AND d.objid = o.oid AND d.deptype = 'e'
                          LEFT JOIN pg_extension e ON e.oid = d.refobjid
                          WHERE o.prolang = f.prolang AND o.prosrc = f.prosrc AND o.probin IS NOT DISTINCT FROM f.probin
                            AND CASE WHEN o.oid < 16384 THEN o.provolatile = 'i' OR (o.provolatile = 's' AND o.proname !~* ?)
                                     ELSE o.provolatile = 'i' AND o.xmin IN (d.xmin, e.xmin) END)) END))::text""";

    /** The called functions that have a text, the words in it, and the types that their values can have. An extension's functions over its own types are trusted. */
    private static final String FUNCTION_TEXTS = CALLED_FUNCTIONS + """
            , examined AS (
                SELECT oid FROM called JOIN pg_proc p USING (oid) WHERE 16384 > ALL (proargtypes::oid[])
                    OR NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')),
            interpreted AS MATERIALIZED (
                SELECT lower(f.body) AS body,
                       lower(CASE WHEN f.body ~ '--|/\\*|"|\\\\''|\\$\\w*\\$' THEN f.body ELSE regexp_replace(f.body, '''[^'']*''', ' ', 'g') END) AS code,
                       p.prosqlbody IS NULL AND NOT EXISTS (SELECT FROM unnest(p.proconfig) s WHERE starts_with(s, 'search_path=')) AS uses_path,
                       NOT EXISTS (SELECT FROM unnest(p.proconfig) s WHERE starts_with(s, 'TimeZone='))
                           AND (f.body ~* 'timestamptz|with time zone|to_timestamp' OR EXISTS (
                               SELECT FROM unnest(coalesce(p.proallargtypes, p.proargtypes::oid[])) WITH ORDINALITY a (type_oid, number),
                                    regexp_matches(lower(f.body), '((?:epoch\\s+from|''epoch'',|timezone\\s*\\([^,()]*,)\\s*)?(?:\\w+\\.)?([$\\w]+)(\\s+at\\s+time\\s+zone|\\s+is\\s+(?:not\\s+)?null)?', 'g') m
                               WHERE type_oid IN (SELECT oid FROM pg_type WHERE 1184 IN (oid, typbasetype, typelem) OR typname ~ '^_?tstz')
                                 AND m[2] IN ('$' || number, lower(p.proargnames[number])) AND m[1] IS NULL AND m[3] IS NULL)) AS uses_time_zone
                FROM examined JOIN function f USING (oid) JOIN pg_proc p USING (oid)
                JOIN pg_language l ON l.oid = f.prolang AND l.lanname IN ('sql', 'plpgsql')),
            word AS MATERIALIZED (
                SELECT DISTINCT m[2] AS name, uses_path AND m[1] IS NULL AS uses_path, m[3] IS NOT NULL AS is_call,
                       EXISTS (SELECT FROM interpreted WHERE body ~ '(?<!raise )\\mexception\\M|to_reg') AS tolerates_absence
                FROM interpreted, regexp_matches(body, '(\\."*)?(\\w+)("*\\s*\\()?', 'g') m),
            used_type AS (
                SELECT unnest(p.proargtypes::oid[] || p.prorettype) AS oid FROM pg_proc p JOIN examined USING (oid)
                UNION SELECT prorettype FROM pg_proc JOIN word ON proname = word.name::name AND is_call WHERE 16384 > ALL (proargtypes::oid[])
                UNION SELECT t.oid FROM pg_type t JOIN word ON lower(typname) = word.name
                      WHERE NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = typrelid AND relkind <> 'c')
                UNION SELECT part.oid FROM used_type JOIN pg_type t USING (oid) CROSS JOIN LATERAL (
                    SELECT t.typelem UNION ALL SELECT t.typbasetype
                    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
                    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part(oid))
            """;

    /**
     * Tests for a name that a writer's search path can resolve to a user's object, while the connector's raises no error: an
     * overloaded one, or any under an exception handler. The deparsed expression cannot qualify the operator of a row comparison,
     * nor those that {@link ImplicitOperators} leaves. Trying another path would run the code of other roles.
     * It also tests for an instant without an explicit time zone, on which the variants can agree by chance.
     */
    private static final String WRITER_DEPENDENCE_QUERY = FUNCTION_TEXTS + """
            , object AS (
                SELECT 'f' AS kind, oid, proname AS name FROM pg_proc
                WHERE NOT EXISTS (SELECT FROM unnest(proargtypes::oid[]) type_oid WHERE type_oid >= 16384 AND type_oid NOT IN (TABLE used_type))
                UNION ALL SELECT 't', oid, typname FROM pg_type
                UNION ALL SELECT 'c', oid, collname FROM pg_collation UNION ALL SELECT 's', oid, cfgname FROM pg_ts_config)
            SELECT (EXISTS (
                SELECT FROM word JOIN object o ON lower(o.name) = word.name WHERE uses_path AND (is_call OR kind <> 'f')
                GROUP BY kind, o.name HAVING bool_or(o.oid >= 16384) AND bool_or(o.oid < 16384 OR tolerates_absence))
            OR EXISTS (SELECT FROM interpreted WHERE uses_time_zone)
            OR EXISTS (
                SELECT FROM pg_attrdef WHERE adrelid = ?::int4::oid AND adnum = ?
                  AND (adbin::text ~ ':opnos \\(o[ \\d]* \\d{5}'
                       OR (NOT ?::bool AND adbin::text ~ '(DISTINCT|NULLIF)EXPR :opno \\d{5}|OPEXPR :opno \\d{5}[^}]*CASETESTEXPR')))
            OR EXISTS (
                SELECT FROM interpreted, pg_operator o
                WHERE uses_path AND o.oid >= 16384
                  AND (oprleft < 16384 OR oprleft IN (TABLE used_type)) AND (oprright < 16384 OR oprright IN (TABLE used_type))
                  AND (oprname IN (SELECT oprname FROM pg_operator WHERE oid < 16384) OR EXISTS (SELECT FROM word WHERE tolerates_absence))
                  AND (strpos(replace(regexp_replace(code, ':=|operator\\s*\\(\\S+\\.[^)]*\\)', '', 'g'), '!=', '<>'), oprname) > 0
                       OR (oprname ~ '^[!<>=~*]+$' AND code ~ '\\m(i?like|similar|in|between|distinct|nullif|using|natural)\\M|\\mcase\\M(?!\\s+when)'))))::text""";

    /** Tests for a value or a literal that a setting changes, if the variants have only some of that setting's values. */
    private static final String UNTRIED_SETTINGS_QUERY = FUNCTION_TEXTS + """
            SELECT (EXISTS (SELECT FROM interpreted WHERE body ~ '@@|\\\\|_tz\\M|ts_headline')
                 OR EXISTS (SELECT FROM used_type JOIN pg_type USING (oid)
                            WHERE typcategory IN ('D', 'T') OR typname IN ('tsvector', 'tsquery', 'money', 'xml')))::text""";

    private static final String OBJECTS_CHECKSUM_QUERY = Stream.of(
                    "pg_proc", "pg_operator", "pg_type", "pg_collation", "pg_ts_config", "pg_attrdef")
            .map(catalog -> CatalogVersion.formatChecksum(catalog + " WHERE oid >= 16384"))
            .collect(Collectors.joining(", ", "SELECT ROW(", ")::text"));

    /** By its parameters, the results of {@link #WRITER_DEPENDENCE_QUERY} under {@link #objectsChecksum}. */
    private final Map<List<Object>, Boolean> writerDependences = new HashMap<>();

    private String objectsChecksum = "";

    private boolean dependsOnWriter(
            SourceConnection connection, int tableOid, int columnNumber, boolean hasQualifiedOperators)
            throws SQLException {
        String checksum = connection.queryText(OBJECTS_CHECKSUM_QUERY);
        if (!checksum.equals(objectsChecksum)) {
            objectsChecksum = checksum;
            writerDependences.clear();
        }
        List<Object> key = List.of(tableOid, columnNumber, hasQualifiedOperators);
        Boolean isDependent = writerDependences.get(key);
        if (isDependent == null) {
            isDependent = Boolean.parseBoolean(connection.queryText(
                    WRITER_DEPENDENCE_QUERY, tableOid, columnNumber, tableOid, columnNumber, hasQualifiedOperators));
            writerDependences.put(key, isDependent);
        }
        return isDependent;
    }

    /** Returns whether {@link #isIndependentOfSettings} tries each setting that can change the column's functions. */
    public static boolean hasExhaustiveVariants(SourceConnection connection, int tableOid, int columnNumber)
            throws SQLException {
        return !Boolean.parseBoolean(connection.queryText(UNTRIED_SETTINGS_QUERY, tableOid, columnNumber));
    }

    /** Returns whether the column's functions are older than transaction {@code xid}, and use no state of a session, such as its search path. */
    public boolean hasRepeatableFunctions(
            SourceConnection connection, int tableOid, int columnNumber, int xid, boolean hasQualifiedOperators)
            throws SQLException {
        return Boolean.parseBoolean(connection.queryText(
                        FUNCTIONS_QUERY,
                        tableOid,
                        columnNumber,
                        Integer.toUnsignedString(xid),
                        SESSION_STATE_PATTERN,
                        SESSION_STATE_PATTERN))
                && !dependsOnWriter(connection, tableOid, columnNumber, hasQualifiedOperators);
    }

    /** Returns whether {@code query} has the same rows under other settings, in the open REPEATABLE READ transaction. */
    public static boolean isIndependentOfSettings(SourceConnection connection, String query) throws SQLException {
        String digestQuery = "SELECT sum(hashtextextended(encode(record_send(evaluated), 'base64'), 0)) FROM (" + query
                + ") evaluated";
        String expectedDigest = connection.queryScript(digestQuery);
        for (List<String> settings : SETTING_VARIANTS) {
            // A function's cached plan has folded its constants. The driver rejects a DateStyle that outlasts the round
            // trip.
            String script = "SAVEPOINT variant; SET LOCAL %s; DISCARD PLANS; %s; ROLLBACK TO variant"
                    .formatted(String.join("; SET LOCAL ", settings), digestQuery);
            if (!connection.queryScript(script).equals(expectedDigest)) {
                return false;
            }
        }
        return true;
    }
}
