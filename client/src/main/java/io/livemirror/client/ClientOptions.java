package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link IngestClient} connects.
 *
 * @param servers the ingest address, as {@code HOST:PORT}, of at least one node
 * @param trustedCertificates a PEM file with the cluster's certificate authority, or null to connect without TLS
 * @param maxBufferedBytes the unsaved bytes that one {@link SourceWriter} holds in memory before it blocks
 * @param outageTimeout how long a writer retries without reaching the source's leader before it fails
 */
public record ClientOptions(
        List<String> servers,
        String user,
        @Nullable String password,
        @Nullable Path trustedCertificates,
        long maxBufferedBytes,
        Duration outageTimeout) {
    public ClientOptions {
        servers = List.copyOf(servers);
        if (servers.isEmpty()) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "servers is empty");
        }
        servers.forEach(ServerAddresses::parse);
    }

    /** Returns the defaults, which suit a local cluster. */
    public static ClientOptions forServers(List<String> servers) {
        return new ClientOptions(servers, "livemirror", null, null, 32 << 20, Duration.ofMinutes(5));
    }

    public ClientOptions withCredentials(String newUser, @Nullable String newPassword) {
        return new ClientOptions(servers, newUser, newPassword, trustedCertificates, maxBufferedBytes, outageTimeout);
    }

    public ClientOptions withTrustedCertificates(@Nullable Path file) {
        return new ClientOptions(servers, user, password, file, maxBufferedBytes, outageTimeout);
    }

    public ClientOptions withMaxBufferedBytes(long byteCount) {
        return new ClientOptions(servers, user, password, trustedCertificates, byteCount, outageTimeout);
    }

    public ClientOptions withOutageTimeout(Duration timeout) {
        return new ClientOptions(servers, user, password, trustedCertificates, maxBufferedBytes, timeout);
    }

    @Override
    public String toString() {
        return "ClientOptions[servers=%s, user=%s]".formatted(servers, user);
    }
}
