package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the demo, the benchmark and the fault test at small sizes. It asserts their answers, and no timing. */
class WorkloadCommandsTest {
    private static final String SMALL_LOAD = " --sources 8 --rows 100000 --rate 5000 --no-pinning --json";

    @TempDir
    Path directory;

    @AfterEach
    void checkFilesWereRemoved() {
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void demoShowsTheLiveQuery() {
        assertThat(runWithCluster("demo --duration 3s --rate 5000").requireSuccess())
                .contains("psql -h 127.0.0.1", "http://127.0.0.1", "changes/s", "stuck parcels as of");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --tls"})
    void benchmarkChecksEveryAnswer(String tlsOption) throws IOException {
        JsonNode report = readReport(runWithCluster("bench --warm-up 5s --duration 10s" + tlsOption + SMALL_LOAD));
        assertThat(report.get("wrong_answer_count").asLong())
                .as(report.toString())
                .isZero();
        assertThat(report.get("checked_answer_count").asLong()).isPositive();
        for (String name : List.of(
                "achieved_rate", "cpu_seconds_per_million_changes", "log_bytes_per_change", "peak_memory_bytes")) {
            assertThat(report.get(name).asDouble()).as(name).isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "uncached-scan, uncached_scan_max_ms",
        "scan-comparison, duckdb_speedup_minimum",
        "workspace, create_table_as_row_count"
    })
    void scanScenarioReportsItsFigure(String scenario, String figureName) throws IOException {
        assertThat(runScenario(scenario).get(figureName).asDouble()).isPositive();
    }

    /** The scheduled queries have a freshness limit of 50 ms, so a busy machine can have all of them refused. */
    @ParameterizedTest
    @CsvSource({"join-dashboards --clients 8, join_dashboard, 1", "tenant-queries --clients 4, tenant_query, 2"})
    void addedClientsRunAndEachTemplateIsChecked(String scenario, String prefix, int templateCount) throws IOException {
        JsonNode report = runScenario(scenario);
        assertThat(report.get(prefix + "_rate").asDouble()
                        + report.get(prefix + "_refused_rate").asDouble())
                .as(report.toString())
                .isPositive();
        assertThat(report.get(prefix + "_final_answer_count").asInt())
                .as(report.toString())
                .isEqualTo(templateCount);
    }

    private JsonNode runScenario(String scenario) throws IOException {
        JsonNode report =
                readReport(runWithCluster("bench --warm-up 1s --duration 5s --scenario " + scenario + SMALL_LOAD));
        assertThat(report.get("wrong_answer_count").asLong())
                .as(report.toString())
                .isZero();
        assertThat(report.get("failures").toString()).doesNotContain("the scenario failed");
        return report;
    }

    @Test
    void benchmarkFailsOnASkippedTransaction() throws IOException {
        CommandResult result =
                runWithCluster("bench --warm-up 0s --duration 5s --no-queries --inject skipped" + SMALL_LOAD);
        result.requireFailure();
        assertThat(readReport(result).get("failures").toString()).contains("FINAL_STATE_MATCHES");
    }

    @Test
    void promisesHoldUnderFaults() throws IOException {
        CommandResult result =
                runWithCluster("verify --faults pause,partition,empty-disk,kill-all,redelivery" + SMALL_LOAD);
        result.requireSuccess();
        assertThat(readReport(result).get("fault_count").asInt()).isEqualTo(5);
    }

    private CommandResult runWithCluster(String commandLine) {
        List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
        arguments.addAll(List.of("--memory", "1g", "--data-dir", directory.toString()));
        return Commands.runLivemirror(arguments.toArray(String[]::new));
    }

    private static JsonNode readReport(CommandResult result) throws IOException {
        List<String> lines = result.stdout().lines().toList();
        assertThat(lines.getLast()).as(result.toString()).startsWith("{");
        return new ObjectMapper().readTree(lines.getLast());
    }
}
