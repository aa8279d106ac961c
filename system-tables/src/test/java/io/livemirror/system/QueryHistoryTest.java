package io.livemirror.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.execution.scheduler.QueryUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits of a node's history, and its recovery from an incomplete write. */
class QueryHistoryTest {
    @TempDir
    Path directory;

    @Test
    void shortStatementsEvictOnlyEachOther() throws IOException {
        try (QueryHistory history = QueryHistory.open(directory)) {
            history.addEntry(createEntry(HistoryEntry.Kind.DEFINITION, "GRANT"));
            for (int index = 0; index < 100_000; index++) {
                history.addEntry(createEntry(HistoryEntry.Kind.STATEMENT, "SELECT " + index));
                if (index % 1000 == 0) {
                    history.listSegments();
                }
            }
            List<String> texts = readTexts(history);
            assertThat(texts).hasSizeBetween(30_000, 33_000).endsWith("SELECT 99999", "GRANT");
            assertThat(texts.getFirst()).isEqualTo("SELECT " + (100_001 - texts.size()));
        }
    }

    @Test
    void restartKeepsEachCompleteEntry() throws IOException {
        for (String text : List.of("a", "b", "incomplete")) {
            try (QueryHistory history = QueryHistory.open(directory)) {
                history.addEntry(createEntry(HistoryEntry.Kind.DEFINITION, text));
            }
        }
        Path file = directory.resolve("definition/1");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
        try (QueryHistory history = QueryHistory.open(directory)) {
            history.addEntry(createEntry(HistoryEntry.Kind.DEFINITION, "€".repeat(4096)));
            assertThat(readTexts(history)).containsExactly("a", "b", "€".repeat(4096));
        }
    }

    private static List<String> readTexts(QueryHistory history) {
        List<HistoryEntry.Stored> entries = history.listSegments().stream()
                .flatMap(segment -> HistoryLog.decodeSegment(ByteBuffer.wrap(history.readSegment(segment))).stream())
                .toList();
        assertThat(entries.stream()
                        .map(HistoryEntry.Stored::sequence)
                        .distinct()
                        .count())
                .isEqualTo(entries.size());
        return entries.stream().map(stored -> stored.entry().text()).toList();
    }

    private static HistoryEntry createEntry(HistoryEntry.Kind kind, String text) {
        return new HistoryEntry(
                kind,
                1,
                1,
                "ana",
                "",
                "",
                text,
                1,
                1,
                HistoryEntry.NO_SNAPSHOT,
                QueryUsage.NONE,
                false,
                HistoryEntry.SUCCESS_STATE);
    }
}
