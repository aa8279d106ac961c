package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.scan.Stripes;
import java.util.List;
import org.junit.jupiter.api.Test;

class StripeAnalysisTest {
    private static final PlanNode PROBE = QueryTestBase.SCAN;
    private static final PlanNode BUILD = new PlanNode.TableScan(
            new TableSchema(101, 1, "public", "other", TestQueryCluster.TABLE.columns(), List.of(0)),
            List.of(0),
            1,
            null);

    @Test
    void onlyAPartialAggregateIsStriped() {
        assertThat(StripeAnalysis.findStripedTableId(
                        new PlanNode.Aggregate(PROBE, PlanNode.Aggregate.Step.PARTIAL, List.of(0), List.of())))
                .isEqualTo(Stripes.ALL_TABLES);
        assertThat(StripeAnalysis.findStripedTableId(
                        new PlanNode.Aggregate(PROBE, PlanNode.Aggregate.Step.SINGLE, List.of(0), List.of())))
                .isEqualTo(StripeAnalysis.NO_TABLE);
    }

    @Test
    void probeTableIsStripedOnlyIfEachNodeCanRepeatTheBuild() {
        assertThat(analyzeJoin(JoinType.ANTI, BUILD)).isEqualTo(TestQueryCluster.TABLE.id());
        assertThat(analyzeJoin(JoinType.FULL, BUILD)).isEqualTo(StripeAnalysis.NO_TABLE);
        assertThat(analyzeJoin(JoinType.INNER, PROBE)).isEqualTo(StripeAnalysis.NO_TABLE);
        assertThat(analyzeJoin(JoinType.SEMI, new PlanNode.Window(BUILD, List.of(), List.of(), List.of())))
                .isEqualTo(StripeAnalysis.NO_TABLE);
    }

    private static int analyzeJoin(JoinType type, PlanNode build) {
        return StripeAnalysis.findStripedTableId(new PlanNode.Join(PROBE, build, type, List.of(), null, null, true));
    }
}
