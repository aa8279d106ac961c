package io.livemirror.workload.bench;

import io.livemirror.server.local.NodeStatus;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the ways to run the analysts' scans, in consecutive phases under the same change load. With scan workers, many clients measure the
 * throughput of the replicas, of all workers and of one. Without, one client measures the latency with and without stripes.
 */
record ScanScaling(LoadRun run, int clientCount, Report report) {
    private static final double WARM_UP_FRACTION = 0.4;
    private static final QuerySession.Settings SETTINGS =
            new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, Duration.ZERO, false);
    private static final List<String> UNSTRIPED_SETUP = List.of("SET scan_stripe_rows = 0");

    private record Phase(double scansPerSecond, double replicaCores, double workerCores) {}

    void runPhases(TimeWindow window, ManagedCluster cluster) throws IOException {
        List<NodeStatus> workers = cluster.getLocalCluster().getStatus().stream()
                .filter(NodeStatus::scanWorker)
                .toList();
        if (workers.isEmpty()) {
            Phase striped = runPhase("striped", window.selectPart(0, 0.5), 1, List.of(), cluster);
            Phase whole = runPhase("unstriped", window.selectPart(0.5, 1), 1, UNSTRIPED_SETUP, cluster);
            report.putFigure("stripe_speedup", striped.scansPerSecond / whole.scansPerSecond);
            return;
        }
        // The phase without scans is not the first, in which the nodes still compile code.
        Phase replicas = runPhase("replicas", window.selectPart(0, 0.25), clientCount, UNSTRIPED_SETUP, cluster);
        Phase baseline = runPhase("no_scans", window.selectPart(0.25, 0.35), 0, List.of(), cluster);
        Phase all = runPhase("all_workers", window.selectPart(0.35, 0.75), clientCount, List.of(), cluster);
        for (NodeStatus worker : workers.subList(1, workers.size())) {
            cluster.getLocalCluster().killNode(worker.id());
        }
        Phase one = runPhase("one_worker", window.selectPart(0.75, 1), clientCount, List.of(), cluster);
        report.putFigure("worker_speedup", all.scansPerSecond / one.scansPerSecond);
        report.putFigure(
                "worker_over_replica_speed_per_core",
                all.scansPerSecond
                        / all.workerCores
                        * (replicas.replicaCores - baseline.replicaCores)
                        / replicas.scansPerSecond);
        report.putFigure("replica_cores_per_worker_core", (all.replicaCores - baseline.replicaCores) / all.workerCores);
    }

    private Phase runPhase(
            String name, TimeWindow window, int phaseClientCount, List<String> setupStatements, ManagedCluster cluster)
            throws IOException {
        ConcurrentScans scans = new ConcurrentScans(run, window, phaseClientCount, report);
        CompletableFuture<List<Observation>> observations = CompletableFuture.supplyAsync(
                () -> scans.runClients(QueryRole.ANALYST, SETTINGS, setupStatements), Thread::startVirtualThread);
        TimeWindow measured = window.selectPart(WARM_UP_FRACTION, 1);
        Timestamps.sleepUntil(measured.startMicros());
        double replicaSeconds = -sumCpuSeconds(cluster, false);
        double workerSeconds = -sumCpuSeconds(cluster, true);
        Timestamps.sleepUntil(measured.endMicros());
        replicaSeconds += sumCpuSeconds(cluster, false);
        workerSeconds += sumCpuSeconds(cluster, true);
        double seconds = (measured.endMicros() - measured.startMicros()) / 1e6;
        Map<String, Double> meanMillisByTemplate = observations.join().stream()
                .filter(scan -> scan.answer() != null && measured.containsTime(scan.receivedMicros()))
                .collect(Collectors.groupingBy(
                        scan -> scan.template().getName(),
                        TreeMap::new,
                        Collectors.averagingDouble(scan -> (scan.receivedMicros() - scan.scheduledMicros()) / 1e3)));
        report.putQuotients(name + "_ms_by_template", meanMillisByTemplate, 1);
        Phase phase = new Phase(
                ConcurrentScans.computeAnswerRate(observations.join(), measured),
                replicaSeconds / seconds,
                workerSeconds / seconds);
        report.putFigure(name + "_scans_per_second", phase.scansPerSecond);
        report.putFigure(name + "_replica_cores", phase.replicaCores);
        report.putFigure(name + "_worker_cores", phase.workerCores);
        return phase;
    }

    private static double sumCpuSeconds(ManagedCluster cluster, boolean isScanWorker) throws IOException {
        return cluster.getLocalCluster().getStatus().stream()
                .filter(node -> node.scanWorker() == isScanWorker)
                .flatMap(node -> Stream.ofNullable(node.pid()))
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .mapToDouble(ResourceMonitor::readCpuSeconds)
                .sum();
    }
}
