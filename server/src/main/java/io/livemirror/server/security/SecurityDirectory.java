package io.livemirror.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The files that secure a node, as {@code livemirror security init} writes them. */
public record SecurityDirectory(Path path) {
    public static final String AUTHORITY_CERTIFICATE = "ca.crt";
    public static final String ADMINISTRATOR_PASSWORD = "admin.password";

    static final String AUTHORITY_KEY = "ca.key";
    static final String NODE_CERTIFICATE = "node.crt";
    static final String NODE_KEY = "node.key";
    static final String SECRET_KEY = "secret.key";

    /**
     * Returns the secrets of source URLs, strongest first. The node's private key serves a directory that has no secret.key,
     * and a constant serves a cluster that has no {@code directory}.
     */
    public static List<byte[]> readSecrets(@Nullable SecurityDirectory directory) throws IOException {
        List<byte[]> secrets = new ArrayList<>();
        for (String name : List.of(SECRET_KEY, NODE_KEY)) {
            if (directory != null && Files.exists(directory.path.resolve(name))) {
                secrets.add(Files.readString(directory.path.resolve(name), ISO_8859_1)
                        .strip()
                        .getBytes(ISO_8859_1));
            }
        }
        secrets.add(new byte[1]);
        return secrets;
    }

    /** Returns the TLS settings of the ports that clients use; clients authenticate with a password. */
    public SslContext createListenerTls() {
        return build(this::createServerBuilder);
    }

    public SSLContext createJdkListenerTls() {
        return ((JdkSslContext) createListenerTls()).context();
    }

    /** Returns the TLS settings of the peer port, which accepts only certificates of the cluster's authority. */
    public SslContext createPeerListenerTls() {
        return build(() -> createServerBuilder()
                .trustManager(path.resolve(AUTHORITY_CERTIFICATE).toFile())
                .clientAuth(ClientAuth.REQUIRE));
    }

    public SslContext createPeerConnectorTls() {
        return build(() -> SslContextBuilder.forClient()
                .keyManager(
                        path.resolve(NODE_CERTIFICATE).toFile(),
                        path.resolve(NODE_KEY).toFile())
                .trustManager(path.resolve(AUTHORITY_CERTIFICATE).toFile()));
    }

    public String readAdministratorPassword() throws IOException {
        Path file = path.resolve(ADMINISTRATOR_PASSWORD);
        String password = Files.readString(file).strip();
        if (password.isEmpty()) {
            throw new LivemirrorException(SqlState.CONFIG_FILE_ERROR, file + " is empty");
        }
        return password;
    }

    public Credentials readAdministratorCredentials() throws IOException {
        return new Credentials(Catalog.DEFAULT_NAME, readAdministratorPassword(), path.resolve(AUTHORITY_CERTIFICATE));
    }

    private SslContextBuilder createServerBuilder() {
        return SslContextBuilder.forServer(
                path.resolve(NODE_CERTIFICATE).toFile(), path.resolve(NODE_KEY).toFile());
    }

    private SslContext build(Supplier<SslContextBuilder> builder) {
        try {
            return builder.get().sslProvider(SslProvider.JDK).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "cannot load the certificates in %s: %s".formatted(path, e.getMessage()),
                    e);
        }
    }
}
