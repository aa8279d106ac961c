package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestTools;
import io.livemirror.server.local.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of tools/promise-check, without its lag limit. */
class PromiseCheckTest {
    @TempDir
    Path directory;

    @Test
    void recordKeepsEveryPromiseAndEachFalsificationIsDetected() throws IOException {
        runScript(
                "record.py",
                "--sources 2 --rows 20000 --rate 2000 --healthy-seconds 2 --base-port " + FreePorts.findBasePort()
                        + " --faults alter_table pause_leader kill_leader_and_sender kill_all");

        assertThat(runScript("check.py", "--short-run --mutations"))
                .containsPattern("check_exact_prefix: 0 violations in [1-9]")
                .containsPattern("check_durability: 0 violations in [1-9]");
    }

    private String runScript(String scriptName, String options) {
        List<String> command = new ArrayList<>(List.of(
                TestTools.findProgram("python-clients", "python").toString(),
                "-B",
                Commands.HOME.resolve("tools/promise-check").resolve(scriptName).toString(),
                directory.resolve("record").toString()));
        command.addAll(List.of(options.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(command);
        // No process lives long enough to gain from the optimizing compiler.
        builder.environment().put("LIVEMIRROR_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        builder.environment().put("LIVEMIRROR_NODE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        return Commands.run(builder, "").requireSuccess();
    }
}
