package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender begins a load after FINISH has checked the source's tables. */
class FinishRaceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final int sourceId = cluster.createSource();
    private SimulatedClient client;
    private ChangeBatchBuilder builder;

    @BeforeEach
    void openEpoch() {
        cluster.raiseFeatureLevel();
        cluster.moveSource(sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        startSender(0);
        sendTransaction(1, () -> builder.insert(cluster.createRow(1, 0)));
        cluster.waitUntil("the row is saved", () -> client.savedSequence == 1);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 10, 20, 200})
    void loadIsEitherRefusedOrCompleted(int delayMillis) {
        cluster.finishSource(sourceId);
        scheduler.runFor(delayMillis * Scheduler.MILLISECOND);
        sendTransaction(2, () -> builder.beginLoad(cluster.getSchema()));
        scheduler.runFor(3 * Scheduler.SECOND);
        if (client.error == null) {
            sendTransaction(3, () -> builder.endLoad(cluster.getSchema()));
        }

        checkFinishedWithCompleteTables();
    }

    @Test
    void laterSenderCompletesALoadThatTheLeaderHadNotReplayed() {
        cluster.getNode(1).maximumReplayNanos = Scheduler.SECOND;
        sendTransaction(2, () -> builder.beginLoad(cluster.getSchema()));
        cluster.finishSource(sourceId);
        scheduler.runFor(5 * Scheduler.SECOND);
        client.kill(true);
        cluster.getNode(1).kill();
        scheduler.runFor(3 * Scheduler.SECOND);
        assertThat(isFinished()).isFalse();

        startSender(2);
        sendTransaction(3, () -> builder.endLoad(cluster.getSchema()));
        checkFinishedWithCompleteTables();
    }

    private void startSender(long savedSequence) {
        client = new SimulatedClient(cluster, sourceId);
        cluster.waitUntil("the epoch opens", () -> client.opened != null);
        builder = client.createBuilder(savedSequence, 0);
    }

    private void sendTransaction(long sequence, Runnable changes) {
        builder.beginTransaction(sequence, sequence);
        changes.run();
        builder.commit();
        builder.flush();
    }

    private boolean isFinished() {
        SourceWatermark watermark = cluster.getNode(2)
                .process
                .sourceNode
                .getWatermarks()
                .getCurrentView()
                .findSource(sourceId);
        return watermark != null && watermark.finished();
    }

    private void checkFinishedWithCompleteTables() {
        cluster.waitUntil("the source is finished", this::isFinished);
        scheduler.runFor(Scheduler.SECOND);
        assertThat(cluster.getNode(2).process.sourceNode.findStore(sourceId).getTableStatistics())
                .extracting(TableStatistics::state)
                .containsOnly(TableState.READY);
    }
}
