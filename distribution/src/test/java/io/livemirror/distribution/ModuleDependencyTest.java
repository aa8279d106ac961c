package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ModuleDependencyTest {
    @Test
    void modulesDependOnlyOnEarlierModules() throws IOException {
        List<String> modules = findMatches(Commands.HOME.resolve("pom.xml"), "<module>(.+)</module>");
        assertThat(modules)
                .startsWith(
                        "core",
                        "protocol",
                        "client",
                        "objectstore",
                        "log",
                        "storage",
                        "execution",
                        "sql",
                        "cluster",
                        "system-tables",
                        "definition",
                        "session",
                        "pgwire");
        for (int index = 0; index < modules.size(); index++) {
            String module = modules.get(index);
            assertThat(findMatches(
                            Commands.HOME.resolve(module).resolve("pom.xml"),
                            "<artifactId>livemirror-(.+)</artifactId>"))
                    .as("modules named in %s/pom.xml", module)
                    .contains(module)
                    .isSubsetOf(modules.subList(0, index + 1));
        }
    }

    private static List<String> findMatches(Path file, String regex) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
