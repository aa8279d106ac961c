package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestAfterLoadTest {
    @Test
    void sequenceOfALoadIsRefused(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY); CREATE SOURCE shard");
            String redelivered = formatTransaction(1, "item");
            cluster.ingest("shard", redelivered).requireSuccess();
            Path file = Files.writeString(directory.resolve("item.csv"), "id\n100\n");
            Commands.runLivemirror(
                            "source",
                            "load",
                            "--servers=" + cluster.getIngestAddresses().getFirst(),
                            "--source=shard",
                            "--table=item",
                            file.toString())
                    .requireSuccess();

            // The client itself skips a redelivered transaction that does not match the definitions.
            for (String tableName : List.of("item", "undefined_table")) {
                assertThat(cluster.ingest("shard", redelivered + formatTransaction(2, tableName))
                                .requireFailure())
                        .contains("line 4: sequence 2 was taken by \"source load\"");
            }

            assertThat(cluster.ingest("shard", redelivered + formatTransaction(3, "item"))
                            .requireSuccess())
                    .contains("\"saved_sequence\":3");
        }
    }

    private static String formatTransaction(long sequence, String tableName) {
        return """
                {"op":"begin","sequence":%d,"commit_timestamp":1000}
                {"op":"insert","table":"%s","row":{"id":%d}}
                {"op":"commit"}
                """.formatted(sequence, tableName, sequence);
    }
}
