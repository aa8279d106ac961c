package io.livemirror.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.catalog.Catalog;
import io.livemirror.client.ClientOptions;
import io.livemirror.client.ServerAddresses;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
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
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.util.PSQLState;

/**
 * How a client authenticates to the SQL, ingest and HTTP ports of a cluster.
 *
 * @param caCertificate the certificate authority to trust, or null to connect without TLS
 */
public record Credentials(
        String user, @Nullable String password, @Nullable Path caCertificate) {
    /** The administrator of a cluster that has no security directory. */
    public static final Credentials INSECURE = new Credentials(Catalog.DEFAULT_NAME, null, null);

    private static final String CLEAR_PASSWORD_VARIABLE = "LIVEMIRROR_ALLOW_CLEAR_PASSWORD";
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(15);

    public ClientOptions createClientOptions(List<String> servers) {
        return ClientOptions.forServers(servers).withCredentials(user, password).withTrustedCertificates(caCertificate);
    }

    public HttpClient createHttpClient(Duration connectTimeout) throws IOException {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(connectTimeout);
        if (caCertificate != null) {
            // Netty reports a missing file as an invalid certificate.
            Path certificates = caCertificate.toRealPath();
            builder.sslContext(((JdkSslContext) SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .trustManager(certificates.toFile())
                            .build())
                    .context());
        }
        return builder.build();
    }

    public HttpRequest.Builder prepareHttpRequest(String hostAndPort, String path) {
        var _ = ServerAddresses.parse(hostAndPort);
        if (caCertificate == null
                && password != null
                && !password.isEmpty()
                && System.getenv(CLEAR_PASSWORD_VARIABLE) == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "HTTP would send the password without TLS; pass --ca-certificate, or set " + CLEAR_PASSWORD_VARIABLE
                            + " if the cluster has no security_directory");
        }
        String credentials = user + ":" + Objects.requireNonNullElse(password, "");
        return HttpRequest.newBuilder(URI.create((caCertificate == null ? "http://" : "https://") + hostAndPort + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }

    /** Sends an authenticated request to a node's HTTP port: a POST of {@code body}, or a GET if it is null. */
    public HttpResponse<String> sendHttpRequest(String hostAndPort, String path, @Nullable String body)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = prepareHttpRequest(hostAndPort, path).timeout(HTTP_TIMEOUT);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        HttpClient client = createHttpClient(HTTP_TIMEOUT);
        try (client) {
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
    public Connection connect(String hostAndPort, Properties properties) throws SQLException {
        properties.setProperty("user", user);
        properties.setProperty("requireAuth", "scram-sha-256,none");
        if (password != null) {
            properties.setProperty("password", password);
        }
        if (caCertificate != null) {
            properties.setProperty("sslmode", "verify-full");
            properties.setProperty("sslrootcert", caCertificate.toString());
        }
        properties.putIfAbsent("loginTimeout", Long.toString(LOGIN_TIMEOUT.toSeconds()));
        try {
            // DriverManager would first initialize every other driver on the class path.
            Connection connection = new Driver()
                    .connect("jdbc:postgresql://%s/%s".formatted(hostAndPort, Catalog.DEFAULT_NAME), properties);
            return Objects.requireNonNull(connection);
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
                    "cannot connect to %s, which must be the SQL port of a running node: %s"
                            .formatted(hostAndPort, Objects.requireNonNullElse(cause, "the connection was closed")),
                    e.getSQLState(),
                    e);
        }
    }

    @Override
    public String toString() {
        return "Credentials[user=%s, caCertificate=%s]".formatted(user, caCertificate);
    }
}
