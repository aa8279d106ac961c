package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Commands.runLivemirror;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.server.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The messages for a new user's mistakes that need no running cluster. */
class CommandErrorsTest {
    @Test
    void misspelledCommandGetsSuggestion() {
        assertThat(runLivemirror("clustr").requireFailure()).contains("Did you mean: livemirror cluster");
    }

    @Test
    void helpCommandDescribesAnotherCommand() {
        assertThat(runLivemirror("help", "ingest").requireSuccess()).contains("--servers");
    }

    @Test
    void closedSqlPortIsNamed() throws IOException {
        String port = Integer.toString(FreePorts.findBasePort());
        assertThat(runLivemirror("sql", "--port", port, "-c", "SELECT 1").requireFailure())
                .contains("cannot connect to 127.0.0.1:" + port, "SQL port");
    }

    @Test
    void nodeRefusesMoreMemoryThanTheMachineHas(@TempDir Path directory) throws IOException {
        Path config = Files.writeString(directory.resolve("node.toml"), """
                node_id = 1
                data_directory = "data"
                object_store = "objects"
                memory = "100000g"
                """);
        assertThat(runLivemirror("node", "--config", config.toString()).requireFailure())
                .contains("memory: 102400000m is more than the", "that this machine or container has");
    }

    @Test
    void fileIsRefusedAsDataDirectory(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        assertThat(runLivemirror("cluster", "start", "--data-dir", file.toString())
                        .requireFailure())
                .contains("is a file, not a directory");
    }
}
