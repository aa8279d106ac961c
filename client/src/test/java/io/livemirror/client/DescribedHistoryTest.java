package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.ingest.IngestMessage.Directory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DescribedHistoryTest {
    private final DescribedHistory history =
            DescribedHistory.EMPTY.withDescription(createDirectory(6, 5, "f", "e", "d"));

    @Test
    void onlyTheVersionOfTheTablesMustBeInTheNodesHistory() {
        assertThat(history.isForkedFrom(createDirectory(7, 7, "y", "x", "e"))).isFalse();
        assertThat(history.isForkedFrom(createDirectory(6, 5, "y", "x", "d"))).isTrue();
    }

    @Test
    void olderCatalogIsBehindAndDoesNotReplaceTheHistory() {
        Directory older = createDirectory(4, 4, "d");

        assertThat(history.isAheadOf(older)).isTrue();
        assertThat(history.isAheadOf(createDirectory(5, 5, "e"))).isFalse();
        assertThat(history.isForkedFrom(older)).isFalse();
        assertThat(history.withDescription(older)).isEqualTo(history);
    }

    @Test
    void directoryOfAnEarlierReleaseShowsNoFork() {
        Directory directory = new Directory(1, Map.of(), 0, 9, "cluster", 2);

        assertThat(history.isForkedFrom(directory)).isFalse();
        assertThat(history.withDescription(directory)).isEqualTo(history);
    }

    private static Directory createDirectory(long catalogVersion, long tablesVersion, String... versionIds) {
        return new Directory(1, Map.of(), 0, catalogVersion, "cluster", 3, tablesVersion, List.of(versionIds), null);
    }

    @Test
    void branchIdsShowAForkWhoseVersionIdsAreForgotten() {
        DescribedHistory history = DescribedHistory.EMPTY.withDescription(createLateDirectory(Map.of(3L, "a")));

        assertThat(history.isForkedFrom(createLateDirectory(Map.of(3L, "a", 11L, "b"))))
                .isFalse();
        assertThat(history.isForkedFrom(createLateDirectory(Map.of(3L, "a", 10L, "b"))))
                .isTrue();
    }

    private static Directory createLateDirectory(Map<Long, String> branchIds) {
        return new Directory(1, Map.of(), 0, 1000, "cluster", 3, 10, List.of("z"), new TreeMap<>(branchIds));
    }
}
