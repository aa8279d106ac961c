package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestTools;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the README's walkthrough as written, apart from its ports and directory. */
class ReadmeTest {
    @TempDir
    Path directory;

    @Test
    void walkthroughPrintsWhatTheReadmeShows() throws Exception {
        String section = Files.readString(Commands.HOME.resolve("README.md"))
                .split("## Mirror a change log", -1)[1]
                .split("\n## ", -1)[0];
        int basePort = FreePorts.findBasePort();
        String script = String.join("\n", findBlocks(section, "sh"))
                .replace("/tmp/mirror", directory.toString())
                .replace("cluster start", "cluster start --memory 1g --base-port 5440")
                .replace("5440", "" + basePort)
                .replace("5441", "" + (basePort + 1));
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", script).directory(Commands.HOME.toFile());
        shell.environment()
                .merge(
                        "PATH",
                        TestTools.findProgram("postgresql", "psql").getParent().toString(),
                        (path, tools) -> tools + ":" + path);
        LocalCluster cluster = new LocalCluster(directory);
        try {
            CommandResult result = Commands.run(shell, "");
            result.requireSuccess();
            List<String> expectedLines = findBlocks(section, "text").stream()
                    .flatMap(String::lines)
                    .map(String::strip)
                    .toList();
            assertThat((result.stdout() + result.stderr())
                            .lines()
                            .map(String::strip)
                            .toList())
                    .containsAll(expectedLines);

            cluster.start(cluster.findOptions());
            Path example = Files.writeString(
                    directory.resolve("FreshQuery.java"),
                    Files.readString(Commands.HOME.resolve("examples/FreshQuery.java"))
                            .replace("5440", "" + basePort));
            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            String driver = Path.of(org.postgresql.Driver.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toString();
            assertThat(Commands.run(new ProcessBuilder(java, "-cp", driver, example.toString()), "")
                            .requireSuccess())
                    .isEqualTo("1 stuck at 2027-01-06T08:00:01Z\n");
        } finally {
            cluster.kill();
        }
    }

    private static List<String> findBlocks(String markdown, String language) {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(markdown)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
