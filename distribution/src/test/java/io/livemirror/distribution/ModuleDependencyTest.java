package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
                        "catalog",
                        "cluster",
                        "query",
                        "connector-spi",
                        "system-tables",
                        "definition",
                        "connector-runtime",
                        "session",
                        "pgwire",
                        "server");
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

    /** Functions such as {@code nullif} compile expressions, so those two packages count as one. */
    @Test
    void packagesHaveNoCycle() throws IOException {
        Map<String, Set<String>> importsByPackage = new TreeMap<>();
        for (String module : findMatches(Commands.HOME.resolve("pom.xml"), "<module>(.+)</module>")) {
            try (Stream<Path> files = Files.walk(Commands.HOME.resolve(module).resolve("src"))) {
                for (Path file : files.filter(path -> path.toString().matches(".*/src/main/java/.*\\.java"))
                        .toList()) {
                    List<String> names = findMatches(
                                    file, "(?m)^(?:package|import(?: static)?) io\\.livemirror((?:\\.[a-z][a-z0-9]*)+)")
                            .stream()
                            .map(name -> name.replaceFirst("execution\\.function.*", "execution.expression"))
                            .distinct()
                            .toList();
                    importsByPackage
                            .computeIfAbsent(names.getFirst(), _ -> new TreeSet<>())
                            .addAll(names.subList(1, names.size()));
                }
            }
        }
        assertThat(importsByPackage).containsKey(".core.type");
        int previousCount;
        do {
            previousCount = importsByPackage.size();
            Set<String> remainingNames = Set.copyOf(importsByPackage.keySet());
            importsByPackage.values().removeIf(imports -> Collections.disjoint(imports, remainingNames));
        } while (importsByPackage.size() < previousCount);
        assertThat(importsByPackage.keySet())
                .as("packages that are in a cycle or depend on one")
                .isEmpty();
    }

    private static List<String> findMatches(Path file, String regex) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
