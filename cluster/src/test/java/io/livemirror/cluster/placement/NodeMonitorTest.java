package io.livemirror.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeMonitorTest {
    private Catalog catalog = createCatalog();
    private final NodeMonitor monitor = new NodeMonitor();
    private final LoadReport emptyReport = new LoadReport(List.of(), List.of());

    @Test
    void preparedNodeIsOverdueOnlyIfItKeepsRunning() {
        assertThat(addRounds(NodeMonitor.OVERDUE_ROUND_COUNT, Map.of(1, emptyReport))
                        .overdueNodeIds())
                .isEmpty();
        CatalogEditor editor = new CatalogEditor(catalog);
        editor.putNode(catalog.nodes().get(1).withRestarting(true));
        catalog = editor.build();
        assertThat(addRounds(NodeMonitor.OVERDUE_ROUND_COUNT - 1, Map.of(1, emptyReport))
                        .overdueNodeIds())
                .isEmpty();
        assertThat(addRounds(1, Map.of(1, emptyReport)).overdueNodeIds()).containsExactly(1);
        NodeStates states = addRounds(NodeMonitor.LOST_ROUND_COUNT - 1, Map.of());
        assertThat(states.overdueNodeIds()).isEmpty();
        assertThat(states.lostNodeIds()).isEmpty();
    }

    @Test
    void silenceCountsOnlyWhileThisNodeIsTheBalancer() {
        addRounds(1, Map.of());
        monitor.clearRounds();
        assertThat(addRounds(NodeMonitor.LOST_ROUND_COUNT - 1, Map.of()).lostNodeIds())
                .isEmpty();
        assertThat(addRounds(1, Map.of()).lostNodeIds()).containsExactly(1);
    }

    private NodeStates addRounds(int roundCount, Map<Integer, LoadReport> reports) {
        for (int round = 1; round < roundCount; round++) {
            monitor.addRound(catalog, reports);
        }
        return monitor.addRound(catalog, reports);
    }

    private static Catalog createCatalog() {
        CatalogEditor editor = new CatalogEditor(Catalog.createInitial("test"));
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "", false));
        return editor.build();
    }
}
