package io.livemirror.workload.bench;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.local.ClusterMaintenance;
import io.livemirror.server.local.NodeStatus;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** An operator's procedure, during which every limit of the benchmark holds. The report gives the lag of each of its steps. */
final class MaintenanceEvent {
    /** The balancer leaves smaller differences alone, and sources differ in weight. */
    private static final double MIN_LEADER_SHARE = 0.75;

    private static final int MAX_REPORTED_SECOND_COUNT = 40;

    private record Step(String name, long startMicros) {}

    private final Scenario scenario;
    private final TimeWindow measurement;
    private final Report report;
    private final PrintStream progress;
    private final List<Step> steps = new CopyOnWriteArrayList<>();

    MaintenanceEvent(Scenario scenario, TimeWindow measurement, Report report, PrintStream progress) {
        this.scenario = scenario;
        this.measurement = measurement;
        this.report = report;
        this.progress = progress;
        steps.add(new Step("before", measurement.startMicros()));
    }

    void runEvent(ManagedCluster cluster) throws IOException, InterruptedException, SQLException {
        long startMicros = measurement.startMicros() + ScenarioEvent.START_DELAY_MICROS;
        Timestamps.sleepUntil(startMicros);
        ClusterMaintenance maintenance = new ClusterMaintenance(cluster.getLocalCluster(), this::startStep);
        if (scenario == Scenario.ROLLING_RESTART) {
            maintenance.restartNodes();
        } else {
            startStep("start");
            NodeStatus node = cluster.addNode();
            startStep("balance");
            waitForLeaderShare(cluster.getEndpoints(), node.id());
            maintenance.waitUntilWarm(node);
            maintenance.drainNode(node);
            startStep("stop " + node.id());
            cluster.getLocalCluster().stopNode(node.id());
        }
        startStep("after");
        report.putFigure("event_seconds", (Timestamps.getCurrentMicros() - startMicros) / 1e6);
    }

    void reportSteps(List<Observation> observations) {
        List<String> lines = new ArrayList<>();
        List<String> lateSeconds = new ArrayList<>();
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            TimeWindow window = new TimeWindow(
                    step.startMicros,
                    index + 1 < steps.size() ? steps.get(index + 1).startMicros : measurement.endMicros());
            List<Observation> probes = window.selectObservations(observations, QueryRole.PROBE);
            List<Observation> dashboards = window.selectObservations(observations, QueryRole.DASHBOARD);
            lines.add("%d s, %s: lag p99 %.0f ms, %d of %d dashboards unanswered"
                    .formatted(
                            computeSecond(step.startMicros),
                            step.name,
                            Distribution.ofLag(probes).getPercentile(99),
                            dashboards.stream()
                                    .filter(query -> query.answer() == null)
                                    .count(),
                            dashboards.size()));
            probes.stream()
                    .filter(probe ->
                            Distribution.ofLag(List.of(probe)).getPercentile(100) >= PassCriteria.MAX_LAG_MILLIS)
                    .collect(Collectors.groupingBy(
                            probe -> computeSecond(probe.scheduledMicros()), TreeMap::new, Collectors.toList()))
                    .forEach((second, late) -> lateSeconds.add("%d s, %s: %d up to %.0f ms on nodes %s"
                            .formatted(
                                    second,
                                    step.name,
                                    late.size(),
                                    Distribution.ofLag(late).getPercentile(100),
                                    late.stream()
                                            .map(probe -> probe.nodeIndex() + 1)
                                            .distinct()
                                            .sorted()
                                            .toList())));
        }
        report.putFigure("steps", lines);
        report.putFigure(
                "late_probes",
                lateSeconds.stream().limit(MAX_REPORTED_SECOND_COUNT).toList());
    }

    private long computeSecond(long micros) {
        return (micros - measurement.startMicros()) / Timestamps.MICROS_PER_SECOND;
    }

    private void startStep(String name) {
        checkMeasurementIsRunning();
        steps.add(new Step(name, Timestamps.getCurrentMicros()));
        progress.println("Step: " + name);
    }

    private void checkMeasurementIsRunning() {
        if (!measurement.containsTime(Timestamps.getCurrentMicros())) {
            throw new LivemirrorException(
                    SqlState.QUERY_CANCELED,
                    "the measurement ended in step \"%s\"; use a longer --duration".formatted(steps.getLast().name));
        }
    }

    /** The added node has the highest id, and leads only sources of which it has a warm replica. */
    private void waitForLeaderShare(ClusterEndpoints endpoints, int nodeId) throws SQLException, InterruptedException {
        String sql =
                "SELECT count(*) FILTER (WHERE leader_node_id = %d), count(*) FROM system.sources".formatted(nodeId);
        try (Connection connection = endpoints.openConnection(0, LoadRun.DRAIN_TIMEOUT)) {
            while (true) {
                List<List<String>> counts = ResultReader.queryRows(connection, sql);
                if (WorkloadQuery.sumColumn(counts, 0)
                        >= Math.max(1, Math.floor(MIN_LEADER_SHARE * WorkloadQuery.sumColumn(counts, 1) / nodeId))) {
                    return;
                }
                checkMeasurementIsRunning();
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }
}
