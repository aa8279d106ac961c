package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.session.SourceOptions;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.definition.ddl.ExcludedTables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a server's settings, privileges and keys without changing anything. */
public final class SourceChecker {
    private static final int MIN_MAJOR_VERSION = 15;
    /** The connections for the catalog, the heartbeats and a load's {@link LockWatchdog}. */
    private static final int FIXED_CONNECTION_COUNT = 3;

    /** Lists each limit on the role's connections, what the sessions other than this one leave of it, and its remedy. */
    private static final String CONNECTION_LIMITS_QUERY = """
            WITH other AS (
                SELECT datid, usesysid FROM pg_stat_get_activity(NULL)
                WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND leader_pid IS NULL AND pid <> pg_backend_pid()
                  AND pid NOT IN (SELECT pid FROM pg_stat_replication))
            SELECT limits.* FROM pg_roles r, pg_database d, LATERAL (
                SELECT 'the role''s CONNECTION LIMIT', rolconnlimit - (SELECT count(*) FROM other WHERE usesysid = r.oid),
                       format('raise it with ALTER ROLE %I', rolname)
                WHERE rolconnlimit >= 0 AND NOT rolsuper
                UNION ALL
                SELECT 'the database''s CONNECTION LIMIT', datconnlimit - (SELECT count(*) FROM other WHERE datid = d.oid),
                       format('raise it with ALTER DATABASE %I', datname)
                WHERE datconnlimit >= 0 AND NOT rolsuper
                UNION ALL
                SELECT 'max_connections', current_setting('max_connections')::int - (SELECT count(*) FROM other)
                           - CASE WHEN rolsuper THEN 0 ELSE current_setting('superuser_reserved_connections')::int END,
                       'raise it and restart the server') limits
            WHERE rolname = session_user AND datname = current_database()""";

    /** The administrative functions that the connector calls, which a hardened server can have revoked from PUBLIC. */
    private static final String REQUIRED_FUNCTIONS = """
            pg_advisory_lock_shared(int,int) pg_advisory_xact_lock_shared(int,int) pg_try_advisory_xact_lock(int,int)
            pg_blocking_pids(int) pg_lock_status() pg_stat_get_activity(int) pg_terminate_backend(int,bigint)
            pg_export_snapshot() pg_relation_size(regclass) pg_relation_size(regclass,text) pg_drop_replication_slot(name)
            pg_current_wal_lsn() pg_current_wal_insert_lsn() pg_current_wal_flush_lsn()""";

    /**
     * The result of a check. Each message says how to fix what it reports.
     *
     * @param problems what prevents mirroring
     * @param referenceTableWarnings those that one shard's definitions suggest
     */
    public record Report(
            List<String> problems,
            List<String> warnings,
            List<String> referenceTableWarnings,
            List<PublishedTable> tables) {}

    private final SourceConnection connection;
    private final Report report =
            new Report(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    private SourceChecker(SourceConnection connection) {
        this.connection = connection;
    }

    /** Checks the server, and each of {@code publicationNames}, or every publication if there are none, for a source with {@code options}. */
    public static Report checkServer(SourceServer server, List<String> publicationNames, Map<String, String> options) {
        Set<String> excludedNames = ExcludedTables.parseNames(options);
        int loadConnectionCount = SourceOptions.parse(options).loadConnectionCount();
        try (SourceConnection connection = server.connect(SourceServer.Purpose.CONTROL)) {
            SourceChecker checker = new SourceChecker(connection);
            if (connection.getMajorVersion() < MIN_MAJOR_VERSION) {
                checker.report.problems.add(
                        "the server is PostgreSQL " + connection.getMajorVersion() + "; upgrade it to 15 or later");
                return checker.report;
            }
            checker.checkSettings();
            checker.checkRole();
            if (checker.report.problems.isEmpty()) {
                checker.checkConnectionLimits(loadConnectionCount);
                checker.checkReplicationLogin(server);
            }
            checker.checkPublications(publicationNames, excludedNames);
            SchemaAdvisor advisor = new SchemaAdvisor(connection, checker.report.tables);
            checker.report.warnings.addAll(advisor.describeColumns());
            checker.report.referenceTableWarnings.addAll(advisor.describeReferenceTables());
            return checker.report;
        } catch (SQLException exception) {
            throw server.convertFailure(exception);
        }
    }

    private void checkSettings() throws SQLException {
        requireCondition(
                "NOT pg_is_in_recovery()",
                "the server is a standby, which cannot write heartbeats; connect to the primary");
        requireCondition(
                "current_setting('wal_level') = 'logical'",
                "wal_level is not logical; run ALTER SYSTEM SET wal_level = logical, and restart the server");
        requireCondition(
                "(SELECT count(*) FROM pg_replication_slots) < current_setting('max_replication_slots')::int",
                "no replication slot is free; raise max_replication_slots, and restart the server");
        requireCondition(
                "(SELECT count(*) FROM pg_stat_replication) < current_setting('max_wal_senders')::int",
                "no WAL sender is free; raise max_wal_senders, and restart the server");
        requireCondition(
                "(SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc WHERE proname = 'pg_logical_emit_message')",
                "the role cannot write heartbeats; grant it EXECUTE on pg_logical_emit_message");
        requireCondition(
                "NOT " + PositionReporter.MATCHES_STANDBY_NAMES,
                "synchronous_standby_names matches the mirror, whose confirmations would count as a standby's; list the real standbys by name");
        if (testCondition("current_setting('max_slot_wal_keep_size') = '-1'")) {
            report.warnings.add(
                    "max_slot_wal_keep_size is unlimited, so a stopped mirror can fill the source's disk; set a limit");
        }
    }

    private void checkRole() throws SQLException {
        report.problems.addAll(connection.queryRows("""
                SELECT format('the role cannot call %s; run GRANT EXECUTE ON FUNCTION %s TO %I', proname, oid::regprocedure, current_user)
                FROM pg_proc WHERE NOT has_function_privilege(oid, 'EXECUTE')
                  AND (oid = ANY (regexp_split_to_array(?, '\\s')::regprocedure[]) OR proname = 'pg_create_logical_replication_slot')
                UNION ALL
                SELECT format('the role changes to %I at login, which lacks REPLICATION; run ALTER ROLE %I IN DATABASE %I SET role = none',
                              current_user, session_user, current_database())
                FROM pg_roles WHERE rolreplication OR rolsuper
                HAVING bool_or(rolname = session_user) AND NOT bool_or(rolname = current_user)""", row -> row.getString(1), REQUIRED_FUNCTIONS));
        if (!LockWatchdog.canPollOnServer(connection)) {
            report.warnings.add(
                    "the role cannot call pg_sleep, so a load can block DDL while the mirror's node is stalled; grant it EXECUTE on pg_sleep");
        }
    }

    private void checkConnectionLimits(int loadConnectionCount) throws SQLException {
        record Limit(String name, int freeCount, String remedy) {}
        int requiredCount = FIXED_CONNECTION_COUNT + loadConnectionCount;
        for (Limit limit : connection.queryRows(
                CONNECTION_LIMITS_QUERY,
                row -> new Limit(row.getString(1), Math.max(0, row.getInt(2)), row.getString(3)))) {
            if (limit.freeCount < requiredCount) {
                report.problems.add("%s leaves %d connections, and a source with load_connections = %d needs %d; %s"
                        .formatted(limit.name, limit.freeCount, loadConnectionCount, requiredCount, limit.remedy));
            }
        }
    }

    /** Hosted services grant replication through their own roles, so only a login shows whether the role has it. */
    private void checkReplicationLogin(SourceServer server) throws SQLException {
        try {
            server.connect(SourceServer.Purpose.REPLICATION).close();
        } catch (SQLException exception) {
            report.problems.add("the role cannot open a replication connection (%s); run ALTER ROLE %s REPLICATION"
                    .formatted(
                            String.valueOf(exception.getMessage())
                                    .lines()
                                    .findFirst()
                                    .orElse(""),
                            connection.queryText("SELECT quote_ident(current_user)")));
        }
    }

    private void checkPublications(List<String> publicationNames, Set<String> excludedNames) throws SQLException {
        List<String> names = publicationNames.isEmpty()
                ? connection.queryRows("SELECT pubname FROM pg_publication ORDER BY 1", row -> row.getString(1))
                : publicationNames;
        if (names.isEmpty()) {
            report.problems.add("the database has no publication; run CREATE PUBLICATION mirror FOR TABLE ...");
        }
        for (String name : names) {
            try {
                Publication publication = Publication.read(connection, name);
                Set<String> workTableNames = publication.listWorkTableNames();
                for (PublishedTable table : publication.tables()) {
                    if (!excludedNames.contains(table.formatName()) && !workTableNames.contains(table.formatName())) {
                        checkTable(table);
                    }
                }
            } catch (LivemirrorException exception) {
                report.problems.add(exception.getMessage());
            }
        }
    }

    private void checkTable(PublishedTable table) throws SQLException {
        report.tables.add(table);
        if (table.keyProblem() != null) {
            report.problems.add("table " + table.formatName() + " " + table.keyProblem());
        }
        // A load reads the system column ctid, which column privileges do not cover.
        if (!testCondition(
                "has_schema_privilege(?, 'USAGE') AND has_table_privilege(?::int4::oid, 'SELECT')",
                table.schemaName(),
                table.oid())) {
            report.problems.add("the role cannot read table %s; grant it SELECT, and USAGE on the schema"
                    .formatted(table.formatName()));
        } else if (testCondition("row_security_active(?::int4::oid)", table.oid())) {
            report.problems.add(
                    "row security hides rows of table %s; give the role BYPASSRLS".formatted(table.formatName()));
        }
    }

    private void requireCondition(String condition, String problem) throws SQLException {
        if (!testCondition(condition)) {
            report.problems.add(problem);
        }
    }

    private boolean testCondition(String condition, Object... parameters) throws SQLException {
        return connection
                .queryRows("SELECT " + condition, row -> row.getBoolean(1), parameters)
                .getFirst();
    }
}
