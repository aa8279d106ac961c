package io.livemirror.server.cli;

import io.livemirror.client.ClientOptions;
import io.livemirror.cluster.catalog.Catalog;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command authenticates to a cluster. A password is never an argument, which others can see. */
public final class CredentialOptions {
    @Option(
            names = "--user",
            paramLabel = "ROLE",
            description = "The role. Its password is read from LIVEMIRROR_PASSWORD.")
    private String user = Catalog.DEFAULT_NAME;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            description = "Connect with TLS, and trust this certificate authority.")
    private @Nullable Path caCertificate;

    private final @Nullable String password = System.getenv("LIVEMIRROR_PASSWORD");

    public ClientOptions createClientOptions(List<String> servers) {
        return ClientOptions.forServers(servers).withCredentials(user, password).withTrustedCertificates(caCertificate);
    }

    /** Opens a SQL connection with {@code properties} and the credentials. */
    public Connection connect(String host, int port, Properties properties) throws SQLException {
        properties.setProperty("user", user);
        if (password != null) {
            properties.setProperty("password", password);
        }
        if (caCertificate != null) {
            properties.setProperty("sslmode", "verify-full");
            properties.setProperty("sslrootcert", caCertificate.toString());
        }
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/%s".formatted(host, port, Catalog.DEFAULT_NAME), properties);
    }
}
