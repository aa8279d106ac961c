package io.livemirror.server.cli;

import io.livemirror.catalog.Catalog;
import io.livemirror.server.security.Credentials;
import java.nio.file.Path;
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

    public Credentials createCredentials() {
        return new Credentials(user, System.getenv("LIVEMIRROR_PASSWORD"), caCertificate);
    }
}
