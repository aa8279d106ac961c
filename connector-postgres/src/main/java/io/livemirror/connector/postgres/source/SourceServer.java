package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.session.SourceUrl;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.LibpqTls;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** Opens connections to the server of a libpq URL. Nothing that it returns or throws contains the password. */
public final class SourceServer {
    private static final String HOST = "(?:[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::\\d{1,5})?";
    private static final Pattern URL = Pattern.compile(
            "postgres(?:ql)?://(?:([^:@/]*)(?::([^/]*))?@)?(" + HOST + "(?:," + HOST + ")*)(?:/([^?@]*))?(?:\\?(.*))?");
    /** Other driver properties are refused, because some of them load classes. */
    private static final Map<String, String> PROPERTY_NAMES = Map.of(
            "user",
            "user",
            "password",
            "password",
            "sslmode",
            "sslmode",
            "sslrootcert",
            "sslrootcert",
            "sslcert",
            "sslcert",
            "sslkey",
            "sslkey",
            "sslpassword",
            "sslpassword",
            "channel_binding",
            "channelBinding",
            "connect_timeout",
            "connectTimeout",
            "require_auth",
            "requireAuth");
    /** They make the text of every value exact and the same on each connection, and keep policies from hiding rows. */
    private static final String SESSION_SETTINGS = """
            SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
            SET lc_monetary = 'C'; SET search_path = pg_catalog; SET row_security = off; SET statement_timeout = 0;
            SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0; SET synchronous_commit = local;
            SET default_transaction_isolation = 'read committed'; SET jit = off; SET standard_conforming_strings = on;
            SET array_nulls = on; SET xmloption = content;
            SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4""";

    /**
     * What a connection is for. Only BULK and REPLICATION connections can be silent for long, so {@link SessionConnections}
     * detects their loss. The server ends the transaction or the write that a stalled node leaves on another.
     */
    public enum Purpose {
        CONTROL(60, "SET idle_in_transaction_session_timeout = '20s'; SET tcp_user_timeout = '20s'"),
        HEARTBEAT(10, ""),
        BULK(0, ""),
        REPLICATION(
                0,
                "SELECT set_config('wal_sender_timeout', '1min', false) WHERE current_setting('wal_sender_timeout') = '0'");

        private final int socketTimeoutSeconds;
        private final String settings;

        Purpose(int socketTimeoutSeconds, String settings) {
            this.socketTimeoutSeconds = socketTimeoutSeconds;
            this.settings = settings;
        }
    }

    private static final int SETUP_TIMEOUT_SECONDS = 20;

    private final String address;
    private final List<String> hosts;
    private final String encodedDatabase;
    private final LibpqTls tls;
    private final Properties properties = new Properties();

    public SourceServer(String url) {
        Matcher matcher = URL.matcher(url.strip());
        if (!matcher.matches()) {
            throw createInvalidUrl(
                    "expected postgresql://user:password@host:port/database, with special characters percent-encoded");
        }
        String database = matcher.group(4) == null ? "" : matcher.group(4);
        SourceUrl.requireNoPassword("database", database);
        address = matcher.group(3) + "/" + decodeText(database);
        hosts = List.of(matcher.group(3).split(",", -1));
        encodedDatabase = database.replace("+", "%2B");
        properties.setProperty("ApplicationName", "livemirror");
        // The driver then puts its settings in the startup packet, and runs no SET before the check for a pooler.
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("loginTimeout", Integer.toString(SETUP_TIMEOUT_SECONDS));
        properties.setProperty("socketTimeout", Integer.toString(SETUP_TIMEOUT_SECONDS));

        if (matcher.group(1) != null) {
            properties.setProperty("user", decodeText(matcher.group(1)));
        }
        if (matcher.group(2) != null) {
            properties.setProperty("password", decodeText(matcher.group(2)));
        }
        for (String parameter :
                matcher.group(5) == null ? new String[0] : matcher.group(5).split("&", -1)) {
            String[] nameAndValue = parameter.split("=", 2);
            String name = PROPERTY_NAMES.get(nameAndValue[0]);
            if (name == null || nameAndValue.length < 2) {
                throw createInvalidUrl("its parameters must be among " + new TreeSet<>(PROPERTY_NAMES.keySet()));
            }
            SourceUrl.requireNoPassword(nameAndValue[0], nameAndValue[1]);
            properties.setProperty(name, decodeText(nameAndValue[1]));
        }
        SourceUrl.requirePlainUser(properties.getProperty("user", ""), properties.containsKey("password"));
        try {
            tls = LibpqTls.parseOptions(properties);
        } catch (IllegalArgumentException exception) {
            throw createInvalidUrl(String.valueOf(exception.getMessage()));
        }
    }

    public SourceConnection connect(Purpose purpose) throws SQLException {
        return connectToPrimary(purpose, 0).connection();
    }

    /** Chooses among the URL's hosts. {@code receiveBufferBytes} is 0 for the kernel's automatic size. */
    Backend connectToPrimary(Purpose purpose, int receiveBufferBytes) throws SQLException {
        return PrimarySelector.selectBackend(hosts, host -> connectToHost(host, purpose, receiveBufferBytes), host -> {
            try (SourceConnection replication =
                    connectToHost(host, Purpose.REPLICATION, 0).connection()) {
                return ServerIdentity.readTimeline(replication);
            }
        });
    }

    List<String> getHosts() {
        return hosts;
    }

    /** Connects to {@code host} even if it is a standby. */
    SourceConnection connectToAnyRole(String host) throws SQLException {
        return connectToHost(host, Purpose.HEARTBEAT, 0, false).connection();
    }

    Backend connectToHost(String host, Purpose purpose, int receiveBufferBytes) throws SQLException {
        return connectToHost(host, purpose, receiveBufferBytes, hosts.size() > 1);
    }

    private Backend connectToHost(String host, Purpose purpose, int receiveBufferBytes, boolean requiresPrimary)
            throws SQLException {
        Properties all = new Properties();
        all.putAll(properties);
        if (requiresPrimary) {
            all.setProperty("targetServerType", "primary");
        }
        if (receiveBufferBytes > 0) {
            all.setProperty("socketFactory", ReceiveBufferSocketFactory.class.getName());
            all.setProperty("socketFactoryArg", Integer.toString(receiveBufferBytes));
        }
        if (purpose == Purpose.REPLICATION) {
            all.setProperty("replication", "database");
            all.setProperty("allowEncodingChanges", "true");
            all.setProperty("preferQueryMode", "simple");
        }
        SourceConnection source = new SourceConnection(
                tls.openConnection(new Driver(), "jdbc:postgresql://" + host + "/" + encodedDatabase, all));
        try {
            PoolerCheck.requireDedicatedSession(source);
            source.execute(SESSION_SETTINGS
                    + (source.getMajorVersion() >= 17 ? "; SET transaction_timeout = 0; " : "; ")
                    + purpose.settings);
            Backend backend = Backend.read(source, host);
            source.setSocketTimeout(purpose.socketTimeoutSeconds);
            return backend;
        } catch (SQLException exception) {
            source.close();
            throw exception;
        }
    }

    /** Returns an error that names this server and keeps its SQLSTATE. */
    public LivemirrorException convertFailure(SQLException failure) {
        SqlState state = SqlState.fromCode(String.valueOf(failure.getSQLState()));
        boolean describesThisCluster = state == SqlState.INTERNAL_ERROR
                || state == SqlState.ADMIN_SHUTDOWN
                || state == SqlState.SNAPSHOT_TOO_OLD;
        return new LivemirrorException(
                describesThisCluster ? SqlState.CONNECTION_FAILURE : state,
                "PostgreSQL at " + address + ": " + failure.getMessage());
    }

    private static String decodeText(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw createInvalidUrl("% must be followed by two hexadecimal digits");
        }
    }

    private static LivemirrorException createInvalidUrl(String cause) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "invalid PostgreSQL URL: " + cause);
    }
}
