package io.livemirror.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.client.ClientOptions;
import io.livemirror.client.ServerAddresses;
import io.livemirror.cluster.catalog.Catalog;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import picocli.CommandLine.Option;

/** The options with which a command authenticates to a cluster. A password is never an argument, which others can see. */
public final class CredentialOptions {
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(15);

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

    /** Sends an authenticated request to a node's HTTP port: a POST of {@code body}, or a GET if it is null. */
    public HttpResponse<String> sendHttpRequest(String hostAndPort, String path, @Nullable String body)
            throws IOException, InterruptedException {
        var _ = ServerAddresses.parse(hostAndPort);
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(HTTP_TIMEOUT);
        if (caCertificate != null) {
            // Netty reports a missing file as an invalid certificate.
            Path certificates = caCertificate.toRealPath();
            builder.sslContext(((JdkSslContext) SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .trustManager(certificates.toFile())
                            .build())
                    .context());
        }
        String credentials = user + ":" + Objects.requireNonNullElse(password, "");
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create((caCertificate == null ? "http://" : "https://") + hostAndPort + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
                .timeout(HTTP_TIMEOUT);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        try (HttpClient client = builder.build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (ConnectException e) {
            throw new IOException("cannot connect to " + hostAndPort, e);
        } catch (IOException e) {
            throw new IOException(
                    "%s gave no valid response (is it an HTTP port, and does it require --ca-certificate?): %s"
                            .formatted(
                                    hostAndPort, String.valueOf(e.getMessage()).replaceAll("\\p{Cntrl}", "")),
                    e);
        }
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
        properties.setProperty("loginTimeout", Long.toString(LOGIN_TIMEOUT.toSeconds()));
        try {
            return DriverManager.getConnection(
                    "jdbc:postgresql://%s:%d/%s".formatted(host, port, Catalog.DEFAULT_NAME), properties);
        } catch (SQLException e) {
            if (password == null && PSQLState.CONNECTION_REJECTED.getState().equals(e.getSQLState())) {
                throw new SQLException(
                        "role \"%s\" needs a password; set LIVEMIRROR_PASSWORD".formatted(user), e.getSQLState(), e);
            }
            if (!PSQLState.CONNECTION_UNABLE_TO_CONNECT.getState().equals(e.getSQLState())) {
                throw e;
            }
            String cause = Objects.requireNonNullElse(e.getCause(), e).getMessage();
            throw new SQLException(
                    "cannot connect to %s:%d, which must be the SQL port of a running node: %s"
                            .formatted(host, port, Objects.requireNonNullElse(cause, "the connection was closed")),
                    e.getSQLState(),
                    e);
        }
    }
}
