package io.livemirror.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.host.MemberReport;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 1 is unreachable, and the log of node 2 ends in recovery epoch 0 with both as voters. */
class RecoveryPlanTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2);

    @Test
    void oneOfTwoVotersHasEverySavedTransaction() {
        RecoveryPlan plan = createPlan(0);

        assertThat(plan.listNeededNodeIds()).isEmpty();
        assertThat(plan.describeOutcome()).contains("No saved transaction is lost");
    }

    @Test
    void incompleteCopyAfterAnEarlierRecoveryMayLackSavedTransactions() {
        RecoveryPlan plan = createPlan(7);

        assertThat(plan.listNeededNodeIds()).containsExactly(1);
        assertThat(plan.describeOutcome()).contains("send again from sequence 11");
    }

    @Test
    void memberThatAnEarlierRecoveryLeftOutMayLackSavedTransactions() {
        RecoveryPlan plan = createPlan(0);
        SourceDefinition recovered = plan.source().withPlacement(new Placement(NODE_IDS, List.of(1), List.of(1), 1));

        assertThat(new RecoveryPlan(recovered, plan.reports(), Set.of(2), null, List.of()).listNeededNodeIds())
                .containsExactly(1);
    }

    @Test
    void reportPassesBetweenNodes() throws IOException {
        ObjectMapper json = new ObjectMapper();
        MemberReport report = createPlan(0).reports().getFirst();

        assertThat(json.readValue(json.writeValueAsBytes(report), MemberReport.class))
                .isEqualTo(report);
    }

    @Test
    void raftStatePassesToAndFromRelease040() throws IOException {
        ObjectMapper json = new ObjectMapper();
        MemberReport.RaftState state = json.readValue("""
                {"term":1,"confirmed":true,"leaderId":2,"mayHaveBeenCutOff":false,"reportedCommitIndex":9,"divergent":false}
                """, MemberReport.RaftState.class);

        assertThat(state).isEqualTo(new MemberReport.RaftState(1, true, 2, false));
        assertThat(json.writeValueAsString(state)).contains("\"mayHaveBeenCutOff\":true");
    }

    private static RecoveryPlan createPlan(int memberEpoch) {
        SourceDefinition source =
                new SourceDefinition(3, "shard", false, false, new Placement(NODE_IDS, NODE_IDS, NODE_IDS, 1), null);
        MemberReport report = new MemberReport(
                3,
                2,
                memberEpoch,
                1,
                13,
                10,
                0,
                false,
                null,
                NODE_IDS,
                false,
                false,
                false,
                false,
                new MemberReport.RaftState(1, true, 0, false));
        return new RecoveryPlan(source, List.of(report), Set.of(2), null, List.of());
    }
}
