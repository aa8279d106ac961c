package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.List;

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

    /**
     * A body in a string has no recorded dependencies, so each function whose name it contains counts as called. Compiled
     * code is judged by the declaration that the server or an extension gave it, because anyone's own can be falsely
     * IMMUTABLE. That of unaccent often is, and depends only on a dictionary.
     */
    private static final String FUNCTIONS_QUERY = """
            WITH RECURSIVE function AS (
                SELECT oid, proname, prolang, probin, prosrc, xmin AS row_version, concat(prosrc, pg_get_function_sqlbody(oid)) AS body FROM pg_proc WHERE oid >= 16384),
            called AS (
                SELECT coalesce(o.oprcode::oid, d.refobjid) AS oid FROM pg_attrdef f
                JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
                LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
                WHERE f.adrelid = ?::int4::oid AND f.adnum = ?
                UNION
                SELECT callee.oid FROM called JOIN function caller USING (oid) JOIN function callee ON strpos(lower(caller.body), lower(callee.proname)) > 0)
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

    private EvaluationChecker() {}

    /** Returns whether the column's functions are older than transaction {@code xid}, and name no state of a session. */
    public static boolean hasRepeatableFunctions(SourceConnection connection, int tableOid, int columnNumber, int xid)
            throws SQLException {
        return Boolean.parseBoolean(connection.queryText(
                FUNCTIONS_QUERY,
                tableOid,
                columnNumber,
                Integer.toUnsignedString(xid),
                SESSION_STATE_PATTERN,
                SESSION_STATE_PATTERN));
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
