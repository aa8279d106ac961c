package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The relative links of the Markdown files in the release archive. */
class ManualLinksTest {
    @Test
    void everyLinkHasItsTargetInTheArchive() throws IOException {
        Path home = Commands.HOME.toAbsolutePath().normalize();
        String assembly = Files.readString(home.resolve("distribution/src/assembly/release.xml"));
        List<Path> archiveRoots = findGroups("<include>([^/<]+)", assembly).stream()
                .map(home::resolve)
                .toList();
        List<String> deadLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : findPages(archiveRoots)) {
            for (String link : findGroups("]\\(([^):\\s]+)\\)", readProse(page))) {
                String[] parts = link.split("#", 2);
                Path target = parts[0].isEmpty()
                        ? page
                        : page.resolveSibling(parts[0]).normalize();
                // The journal is not rewritten when the manual renames a section.
                boolean checksAnchor = parts.length == 2 && !page.startsWith(home.resolve("journal"));
                if (!Files.exists(target)
                        || archiveRoots.stream().noneMatch(target::startsWith)
                        || (checksAnchor && !findAnchors(target).contains(parts[1]))) {
                    deadLinks.add(home.relativize(page) + ": " + link);
                }
                linkCount++;
            }
        }
        assertThat(linkCount).isGreaterThan(100);
        assertThat(deadLinks).isEmpty();
    }

    private static List<Path> findPages(List<Path> roots) throws IOException {
        List<Path> pages = new ArrayList<>();
        for (Path root : roots) {
            try (Stream<Path> files = Files.walk(root)) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        return pages;
    }

    private static List<String> findAnchors(Path page) throws IOException {
        return findGroups("(?m)^#+ (.*)$", readProse(page)).stream()
                .map(title -> title.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String readProse(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }

    private static List<String> findGroups(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
