package io.livemirror.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.peer.DuckDbPeer;
import io.livemirror.workload.peer.Peer;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** DuckDB is independent of the oracle, so their agreement tests the reference implementation of each query. */
class PeerBenchmarkTest {
    @Test
    void duckDbAgreesWithTheOracleAfterTheChangeStream() throws Exception {
        Workload workload = new Workload(11, 8, 60_000, 5_000, ChangeMix.DEFAULT, Timestamps.getCurrentMicros());
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Peer peer = new DuckDbPeer()) {
            new PeerBenchmark(peer, workload, new PrintStream(OutputStream.nullOutputStream()))
                    .runBenchmark(Duration.ZERO, Duration.ofSeconds(1), Duration.ofMillis(5))
                    .printReport(new PrintStream(output), true);
        }
        JsonNode report = new ObjectMapper().readTree(output.toByteArray());
        assertThat(report.get("wrong_answer_count").asInt())
                .as(report.toString())
                .isZero();
        assertThat(report.get("achieved_rate").asLong()).isPositive();
    }
}
