package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyComparisonTest {
    @Test
    void onlyAPushedSourceComparesKeysByValue() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            int pushedId = cluster.createSource();
            int followedId = cluster.getCatalog().nextId();
            cluster.updateCatalog(editor -> editor.createSource(
                    "followed", false, new SourceOrigin("postgres", "", Map.of(), Map.of(), null, 0)));
            cluster.logChecker.addSource(followedId);
            int tableId = cluster.getCatalog().nextId();
            ColumnSchema key = new ColumnSchema(1, "email", DataType.of(TypeKind.CITEXT), false, null);
            cluster.updateCatalog(editor -> editor.putTable(new TableDefinition(
                    new TableSchema(editor.allocateId(), 1, "public", "person", List.of(key), List.of(1)),
                    List.of(),
                    2)));

            cluster.scheduler.runFor(5 * Scheduler.SECOND);

            assertThat(comparesKeysByValue(cluster, pushedId, tableId)).isTrue();
            assertThat(comparesKeysByValue(cluster, followedId, tableId)).isFalse();
            cluster.getNode(1).kill();
            cluster.getNode(1).start();
            cluster.scheduler.runFor(3 * Scheduler.SECOND);
            assertThat(comparesKeysByValue(cluster, pushedId, tableId)).isTrue();
        }
    }

    private static boolean comparesKeysByValue(SimulatedCluster cluster, int sourceId, int tableId) {
        return cluster.getNode(1)
                .process
                .sourceNode
                .findStore(sourceId)
                .findSchema(tableId)
                .comparesKeysByValue();
    }
}
