package io.livemirror.workload.verify;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.driver.Waiting;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Injects one fault at a time into a running load, repairs it, and waits until service is restored. */
final class FaultInjector {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    /** Service counts as restored once every node's snapshot has been this fresh for {@link #STABLE_PERIOD}. */
    private static final long RECOVERED_LAG_MICROS = 500 * Timestamps.MICROS_PER_MILLI;

    private static final Duration REBALANCE_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration STABLE_PERIOD = Duration.ofSeconds(2);
    private static final long BULK_KILL_DELAY_MICROS = 50 * Timestamps.MICROS_PER_MILLI;
    private static final int REDELIVERED_SOURCE_COUNT = 6;

    private final LoadRun run;
    private final @Nullable NodeFaults nodeFaults;
    private final Duration interval;
    private final Duration outage;
    private int victimNodeId;
    private long injectedMicros;
    private long repairedMicros;
    private long restartMicros;

    /** Without {@code nodeFaults}, only faults that concern no node can be injected. */
    FaultInjector(LoadRun run, @Nullable NodeFaults nodeFaults, Duration interval, Duration outage) {
        this.outage = outage;
        this.interval = interval;
        this.run = run;
        this.nodeFaults = nodeFaults;
        this.victimNodeId = Math.floorMod(run.getWorkload().seed(), ManagedCluster.NODE_COUNT);
    }

    FaultWindow injectFault(Fault fault) throws IOException, SQLException, InterruptedException {
        victimNodeId = victimNodeId % ManagedCluster.NODE_COUNT + 1;
        restartMicros = 0;
        injectedMicros = Timestamps.getCurrentMicros();
        repairedMicros = injectedMicros;
        if (fault == Fault.REDELIVERY) {
            Redelivery redelivery = new Redelivery(
                    run,
                    run.getChanges().getFeeds().stream()
                            .limit(REDELIVERED_SOURCE_COUNT)
                            .toList());
            redelivery.disconnectSources();
            redelivery.reconnectSources();
            redelivery.redeliverLogs();
        } else if (fault == Fault.BACKLOG) {
            run.getChanges().getFeeds().forEach(feed -> feed.setPaused(true));
            awaitOutageEnd();
            run.getChanges().getFeeds().forEach(feed -> feed.setPaused(false));
        } else {
            injectNodeFault(fault, Objects.requireNonNull(nodeFaults));
        }
        awaitRecovery();
        return new FaultWindow(
                fault.toString(), injectedMicros, repairedMicros, restartMicros, Timestamps.getCurrentMicros());
    }

    /** Waits until every node has answered with fresh snapshots for a while. */
    void awaitRecovery() throws IOException, InterruptedException {
        List<QuerySession> sessions = IntStream.range(
                        0, run.getEndpoints().sqlAddresses().size())
                .mapToObj(this::openSession)
                .toList();
        try {
            AtomicLong lastStaleMicros = new AtomicLong(Timestamps.getCurrentMicros());
            Waiting.waitUntil("every node answers with a fresh snapshot", RECOVERY_TIMEOUT, () -> {
                run.getChanges().checkFailure();
                if (!sessions.stream().allMatch(session -> probeLagMicros(session) < RECOVERED_LAG_MICROS)) {
                    lastStaleMicros.set(Timestamps.getCurrentMicros());
                }
                return Timestamps.getCurrentMicros() - lastStaleMicros.get() > Timestamps.toMicros(STABLE_PERIOD);
            });
        } finally {
            sessions.forEach(QuerySession::close);
            if (nodeFaults != null) {
                nodeFaults.checkAllRunning();
            }
        }
    }

    private void injectNodeFault(Fault fault, NodeFaults faults)
            throws IOException, SQLException, InterruptedException {
        LocalCluster nodes = faults.getNodes();
        switch (fault) {
            case KILL -> {
                killAndRestart(nodes);
                awaitLeaderships(victimNodeId);
            }
            case PAUSE -> {
                faults.sendSignal(victimNodeId, "STOP");
                awaitOutageEnd();
                faults.sendSignal(victimNodeId, "CONT");
            }
            case PARTITION -> {
                faults.network().isolateNode(victimNodeId);
                awaitOutageEnd();
                faults.network().healPartition();
            }
            case EMPTY_DISK -> {
                nodes.killNode(victimNodeId);
                faults.deleteDisk(victimNodeId);
                awaitOutageEnd();
                restartVictim(nodes);
            }
            case OLD_DISK -> {
                nodes.killNode(victimNodeId);
                faults.backUpDisk(victimNodeId);
                awaitOutageEnd();
                restartVictim(nodes);
                awaitRecovery();
                Thread.sleep(interval);
                nodes.killNode(victimNodeId);
                faults.restoreDisk(victimNodeId);
                awaitOutageEnd();
                restartVictim(nodes);
            }
            case KILL_ALL -> killAllNodes(nodes);
            case KILL_DURING_LARGE_TRANSACTION -> {
                victimNodeId = findLeaderNodeId(0);
                long bulkMicros = run.getStartMicros() + ChangeMix.FIRST_BULK_MICROS;
                if (Timestamps.getCurrentMicros() > bulkMicros) {
                    throw new LivemirrorException(
                            SqlState.SYSTEM_ERROR,
                            "the cluster was not healthy before the bulk transaction; use a lower --rate");
                }
                Timestamps.sleepUntil(bulkMicros + BULK_KILL_DELAY_MICROS);
                killAndRestart(nodes);
            }
            case KILL_DURING_REWRITE, KILL_DURING_CHECKPOINT -> {
                victimNodeId = findLeaderNodeId(0);
                new UploadWatcher(faults.cluster().getDirectory(), RECOVERY_TIMEOUT)
                        .awaitUpload(fault == Fault.KILL_DURING_REWRITE ? "rewrite" : "checkpoint");
                killAndRestart(nodes);
            }
            case ROLLING_RESTART -> {
                for (victimNodeId = 1; victimNodeId <= ManagedCluster.NODE_COUNT; victimNodeId++) {
                    nodes.stopNode(victimNodeId);
                    restartVictim(nodes);
                    awaitRecovery();
                    Thread.sleep(interval);
                }
                awaitLeaderships(ManagedCluster.NODE_COUNT);
            }
            case REDELIVERY, BACKLOG -> throw new IllegalArgumentException("fault=" + fault + " concerns no node");
        }
    }

    private void awaitOutageEnd() throws InterruptedException {
        Thread.sleep(outage);
        repairedMicros = Timestamps.getCurrentMicros();
    }

    private void killAndRestart(LocalCluster nodes) throws IOException, InterruptedException {
        injectedMicros = Timestamps.getCurrentMicros();
        nodes.killNode(victimNodeId);
        awaitOutageEnd();
        restartVictim(nodes);
    }

    private void restartVictim(LocalCluster nodes) throws IOException, InterruptedException {
        long startMicros = Timestamps.getCurrentMicros();
        nodes.startNode(victimNodeId);
        awaitFirstAnswer(startMicros);
    }

    private void killAllNodes(LocalCluster nodes) throws IOException, SQLException, InterruptedException {
        nodes.kill();
        Redelivery redelivery = new Redelivery(run, run.getChanges().getFeeds());
        long savedMicros = redelivery.disconnectSources();
        awaitOutageEnd();
        long startMicros = Timestamps.getCurrentMicros();
        nodes.start(Objects.requireNonNull(nodes.findOptions()));
        awaitFirstAnswer(startMicros);
        redelivery.reconnectSources();
        for (Table table : run.getWorkload().kind().getTables()) {
            if (!run.auditTable(table, table.ordinal(), savedMicros)) {
                throw new LivemirrorException(
                        SqlState.SYSTEM_ERROR,
                        "after the restart, %s was not readable at the saved watermark %s"
                                .formatted(table.getName(), Timestamps.toInstant(savedMicros)));
            }
        }
        redelivery.redeliverLogs();
    }

    private void awaitFirstAnswer(long startMicros) throws InterruptedException {
        try (QuerySession session = openSession(victimNodeId - 1)) {
            Waiting.waitUntil(
                    "node %d answers a query".formatted(victimNodeId),
                    RECOVERY_TIMEOUT,
                    () -> probeLagMicros(session) < Long.MAX_VALUE);
        }
        restartMicros = Math.max(restartMicros, Timestamps.getCurrentMicros() - startMicros);
    }

    /** Returns a session that connects only to the node with {@code nodeIndex}. */
    private QuerySession openSession(int nodeIndex) {
        ClusterEndpoints node = run.getEndpoints().selectNode(nodeIndex);
        return new QuerySession(node, 0, new QuerySession.Settings(Duration.ofSeconds(5), Duration.ZERO, true));
    }

    /** Returns the lag of one probe, or {@link Long#MAX_VALUE} if it failed. Its answer joins the history. */
    private long probeLagMicros(QuerySession session) {
        Observation probe = session.executeQuery(QueryTemplate.PROBE, 0, Timestamps.getCurrentMicros(), false);
        if (probe.answer() == null) {
            return Long.MAX_VALUE;
        }
        run.recordObservation(probe);
        return probe.sentMicros() - probe.answer().snapshotMicros();
    }

    /** Extends the fault's window over the return of the leaderships. A node that stays slow does not get them back. */
    private void awaitLeaderships(int nodeId) throws SQLException, InterruptedException {
        long deadlineMicros = Timestamps.getCurrentMicros() + Timestamps.toMicros(REBALANCE_TIMEOUT);
        long previousCount = 0;
        long count = countLeaderships(nodeId);
        while ((count == 0 || count > previousCount) && Timestamps.getCurrentMicros() < deadlineMicros) {
            Thread.sleep(STABLE_PERIOD);
            previousCount = count;
            count = countLeaderships(nodeId);
        }
    }

    private long countLeaderships(int nodeId) throws SQLException {
        return queryNumber("SELECT count(*) FROM system.sources WHERE leader_node_id = " + nodeId);
    }

    private int findLeaderNodeId(int sourceIndex) throws SQLException {
        return (int) queryNumber("SELECT leader_node_id FROM system.sources WHERE name = '%s'"
                .formatted(Workload.formatSourceName(sourceIndex)));
    }

    private long queryNumber(String sql) throws SQLException {
        try (Connection connection = run.getEndpoints().openConnection(0, RECOVERY_TIMEOUT)) {
            return WorkloadQuery.sumColumn(ResultReader.queryRows(connection, sql), 0);
        }
    }
}
