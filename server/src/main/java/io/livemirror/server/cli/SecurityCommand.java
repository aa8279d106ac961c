package io.livemirror.server.cli;

import io.livemirror.server.security.SecurityDirectory;
import io.livemirror.server.security.SecurityInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror security}. */
@Command(name = "security", description = "Manages a cluster's certificates.")
final class SecurityCommand {
    @Command(name = "init", description = "Creates a cluster's certificates and the first password of role livemirror.")
    void createFiles(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIR",
                            description = "Where to write the files.")
                    Path directory,
            @Option(
                            names = "--hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST",
                            description =
                                    "The nodes' names or addresses. A wildcard such as *.mirror.example.com covers later nodes.")
                    List<String> hosts)
            throws IOException {
        SecurityInitializer.createFiles(directory, hosts);
        System.out.printf(
                """
                Copy %s, without ca.key, to each node, and set security_directory in its configuration.
                Clients trust %s.
                The password of role livemirror is in %s.
                """,
                directory,
                directory.resolve(SecurityDirectory.AUTHORITY_CERTIFICATE),
                directory.resolve(SecurityDirectory.ADMINISTRATOR_PASSWORD));
    }
}
