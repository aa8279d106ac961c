package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Freshness and the limit on future timestamps. Node 1 leads the source. */
class ClusterClockTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final int sourceId = cluster.createSource();

    @BeforeEach
    void placeSource() {
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void finishedSourceIsFreshOnlyFromItsLastCommit() {
        long commitMicros = scheduler.getWallMicros();
        new ScriptedStream(cluster, sourceId, 0).addTransaction(1, commitMicros).send();
        cluster.finishSource(sourceId);
        scheduler.runFor(5 * Scheduler.SECOND);
        WatermarkTable watermarks = cluster.getNode(1).process.sourceNode.getWatermarks();
        WatermarkView view = watermarks.getCurrentView();
        int[] sourceIds = {sourceId};

        assertThat(view.findSource(sourceId).finished()).isTrue();
        assertThat(view.computeLag(sourceIds, commitMicros).lagMicros()).isZero();
        assertThat(view.computeLag(sourceIds, commitMicros - 1).lagMicros()).isGreaterThan(5_000_000);
        assertThat(view.computeLag(sourceIds, commitMicros - 1).slowestSourceId())
                .isEqualTo(sourceId);
        assertThat(watermarks.getLocalStatuses(1).getFirst().lagMicros()).isZero();
    }
}
