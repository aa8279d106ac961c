package io.livemirror.server.cli;

import io.livemirror.server.config.NodeConfig;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a command opens a SQL connection. */
public final class SqlServerOptions {
    @Option(names = "--host", paramLabel = "HOST", description = "Any node.")
    private String host = NodeConfig.LOOPBACK_HOST;

    @Option(names = "--port", paramLabel = "PORT", description = "The node's SQL port.")
    private int port = NodeConfig.DEFAULT_SQL_PORT;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    public Connection connect(Properties properties) throws SQLException {
        return credentials.createCredentials().connect(host + ":" + port, properties);
    }

    /** Gives the session its role's time zone, or the default, in place of the JVM's, which the driver always sends. */
    static void applyRoleTimeZone(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SELECT set_config('TimeZone', coalesce(min(split_part(setting, '=', 2)), 'UTC'), false)
                    FROM pg_catalog.pg_roles, unnest(rolconfig) setting
                    WHERE rolname = session_user AND setting ILIKE 'TimeZone=%'""");
        }
    }
}
