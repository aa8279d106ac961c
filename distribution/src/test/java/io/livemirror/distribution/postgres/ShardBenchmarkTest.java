package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestPostgres;
import org.junit.jupiter.api.Test;

class ShardBenchmarkTest {
    @Test
    void benchmarkChecksAnswersAndLeavesNothingOnTheServer() throws Exception {
        try (TestPostgres postgres = new TestPostgres(TestPostgres.OLDEST_VERSION)) {
            Shard shard = Shard.create(postgres, "bench");
            String arguments =
                    "bench-postgres --rate 1000 --rows 1000 --dashboards 2 --warm-up 1s --duration 3s --memory 1g --json --shards ";
            CommandResult result = Commands.runLivemirror((arguments + shard.formatUrl()).split(" ", -1));

            JsonNode report =
                    new ObjectMapper().readTree(result.stdout().lines().toList().getLast());
            assertThat(report.get("checked_answer_count").asLong()).isPositive();
            assertThat(report.get("wrong_answer_count").asLong()).isZero();
            assertThat(report.get("different_table_count").asLong()).isZero();
            assertThat(
                            shard.queryRows(
                                    "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT nspname FROM pg_namespace WHERE nspname LIKE 'live%'"))
                    .isEmpty();
        }
    }
}
