package io.livemirror.workload.bench;

import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.model.Timestamps;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Objects;

/** Lets the last node of a local cluster run for only 10 of every 40 ms, as CPU steal does. */
final class SlowNode {
    private static final long PERIOD_MICROS = 40 * Timestamps.MICROS_PER_MILLI;
    private static final long PAUSE_MICROS = 30 * Timestamps.MICROS_PER_MILLI;

    private SlowNode() {}

    /** Returns {@code endpoints} without the slow node's SQL address. */
    static ClusterEndpoints selectOtherGateways(ClusterEndpoints endpoints) {
        List<String> addresses = endpoints.sqlAddresses();
        return new ClusterEndpoints(
                addresses.subList(0, addresses.size() - 1),
                endpoints.ingestAddresses(),
                endpoints.httpAddresses(),
                endpoints.credentials());
    }

    static void pauseRepeatedly(ManagedCluster cluster, TimeWindow window) throws IOException {
        int nodeIndex = cluster.getEndpoints().sqlAddresses().size() - 1;
        long pid = Objects.requireNonNull(
                cluster.getLocalCluster().getStatus().get(nodeIndex).pid());
        // One shell sends all signals, because starting a process takes a large part of a period.
        Process shell = new ProcessBuilder("sh")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (Writer commands = shell.outputWriter()) {
            commands.write("trap 'kill -CONT %d' EXIT%n".formatted(pid));
            for (long micros = window.startMicros(); micros < window.endMicros(); micros += PERIOD_MICROS) {
                sendSignal(commands, "STOP", pid, micros);
                sendSignal(commands, "CONT", pid, micros + PAUSE_MICROS);
            }
        }
    }

    private static void sendSignal(Writer commands, String signalName, long pid, long micros) throws IOException {
        Timestamps.sleepUntil(micros);
        commands.write("kill -%s %d%n".formatted(signalName, pid));
        commands.flush();
    }
}
