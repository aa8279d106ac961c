package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import org.junit.jupiter.api.Test;

class QuerySuiteTest {
    /** The scale is large enough for exchanges, partitioned groupings and partitioned windows. */
    @Test
    void answersEqualThoseOfDuckDb() throws Exception {
        CommandResult result = Commands.runLivemirror(
                "queries --scale-factor 0.12 --nodes 3 --sources 3 --runs 1 --memory 1g --json".split(" ", -1));

        JsonNode report =
                new ObjectMapper().readTree(result.stdout().lines().toList().getLast());
        assertThat(report.path("passed").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.get("livemirror_ms")).hasSize(42);
    }

    @Test
    void selectiveReadsMatchTheirModel() throws Exception {
        CommandResult result = Commands.runLivemirror(
                "lookups --parcels 20000 --clients 3 --rate 4000 --warm-up 0s --duration 1s --memory 1g --json"
                        .split(" ", -1));
        JsonNode report =
                new ObjectMapper().readTree(result.stdout().lines().toList().getLast());
        assertThat(report.path("passed").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.findValues("per_second")).hasSize(9).allMatch(rate -> rate.asDouble() > 0);
    }
}
