package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Freshness and the limit on future timestamps. Node 1 leads the source. */
class ClusterClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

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

    @Test
    void leaderWithAFastClockAdmitsNoFutureTimestamp() {
        SimulatedClient client = openClient();
        cluster.getNode(1).wallOffsetMicros = HOUR_MICROS;
        scheduler.runFor(Scheduler.SECOND);
        client.createBuilder(0, 0).heartbeat(scheduler.getWallMicros() + HOUR_MICROS);
        cluster.waitUntil(
                "the heartbeat is refused or saved", () -> client.error != null || client.watermarkMicros > 0);

        assertThat(client.watermarkMicros).isEqualTo(Long.MIN_VALUE);
        assertThat(client.error).hasMessageContaining("more than 5 s ahead");
    }

    /** The sender ends a batch before a timestamp that this clock would refuse, so that the earlier transactions are saved. */
    @Test
    void leaderWithAFastClockReportsTheClusterClock() {
        cluster.getNode(1).wallOffsetMicros = HOUR_MICROS;
        scheduler.runFor(Scheduler.SECOND);

        SimulatedClient client = openClient();

        assertThat(client.opened.memberIds()).startsWith(1);
        assertThat(client.opened.wallMicros() - scheduler.getWallMicros()).isBetween(-2_000_000L, 2_000_000L);
    }

    @Test
    void leaderWithAFastClockRefusesItsOwnConnector() {
        cluster.getNode(3).kill();
        cluster.getNode(1).wallOffsetMicros = HOUR_MICROS;
        scheduler.runFor(2 * Scheduler.SECOND);
        ScriptedStream stream = new ScriptedStream(cluster, sourceId, 0);
        stream.addHeartbeat(scheduler.getWallMicros() + HOUR_MICROS).send();

        assertThat(stream.error).hasMessageContaining("more than 5 s ahead");
    }

    @Test
    void leaderWithASlowClockAdmitsCurrentTimestamps() {
        cluster.getNode(1).wallOffsetMicros = -HOUR_MICROS;
        scheduler.runFor(Scheduler.SECOND);
        ScriptedStream stream = new ScriptedStream(cluster, sourceId, 0);
        long nowMicros = scheduler.getWallMicros();
        stream.addHeartbeat(nowMicros).send();

        assertThat(stream.error).isNull();
        assertThat(stream.watermarkMicros).isEqualTo(nowMicros);
    }

    @Test
    void refusalByOneMemberDoesNotEndTheSender() {
        SimulatedClient client = openClient();
        client.sendFilter = (_, message) -> !(message instanceof StreamMessage.Item);
        long nowMicros = scheduler.getWallMicros();
        client.createBuilder(0, 0).heartbeat(nowMicros);
        scheduler.runFor(10 * Scheduler.MILLISECOND);
        LivemirrorException refusal = new LivemirrorException(SqlState.DATETIME_FIELD_OVERFLOW, "a member's own error");
        client.receiveInjectedMessage(
                3,
                new StreamMessage.Refused(
                        client.opened.epochId(), 1, false, IngestMessage.Failure.fromException(refusal)));
        cluster.getNode(1).findGroup(sourceId).sealTerm();
        cluster.waitUntil("the next epoch opens", () -> client.epochCount == 2);
        client.sendFilter = (_, _) -> true;
        cluster.waitUntil(
                "the heartbeat is refused or saved", () -> client.error != null || client.watermarkMicros > 0);

        assertThat(client.error).isNull();
    }

    private SimulatedClient openClient() {
        SimulatedClient client = new SimulatedClient(cluster, sourceId);
        cluster.waitUntil("the epoch opens", () -> client.opened != null);
        scheduler.runFor(Scheduler.SECOND / 10);
        return client;
    }
}
