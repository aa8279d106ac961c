package io.livemirror.workload.verify;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.NodeStatus;
import io.livemirror.workload.driver.ManagedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;

/** Operations on the processes, disks and network of a local cluster's nodes. */
public record NodeFaults(ManagedCluster cluster, PeerNetwork network) {
    LocalCluster getNodes() {
        return cluster.getLocalCluster();
    }

    void sendSignal(int nodeId, String signalName) throws IOException, InterruptedException {
        runCommand(
                "sh",
                "-c",
                "kill -%s %s".formatted(signalName, getStatus(nodeId).pid()));
    }

    void deleteDisk(int nodeId) throws IOException {
        IoUtil.delete(getStatus(nodeId).dataDirectory().toFile(), false);
    }

    /** Copies the data directory of a stopped node. */
    void backUpDisk(int nodeId) throws IOException, InterruptedException {
        runCommand(
                "cp",
                "-R",
                getStatus(nodeId).dataDirectory().toString(),
                getBackupDirectory().toString());
    }

    void restoreDisk(int nodeId) throws IOException {
        deleteDisk(nodeId);
        Files.move(getBackupDirectory(), getStatus(nodeId).dataDirectory());
    }

    /** Throws if a node has exited by itself. */
    void checkAllRunning() throws IOException {
        for (NodeStatus node : getNodes().getStatus()) {
            if (!node.running()) {
                throw new LivemirrorException(
                        SqlState.SYSTEM_ERROR, "node %d exited without being killed".formatted(node.id()));
            }
        }
    }

    private Path getBackupDirectory() {
        return cluster.getDirectory().resolve("disk-backup");
    }

    private NodeStatus getStatus(int nodeId) throws IOException {
        return getNodes().getStatus().get(nodeId - 1);
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException("command failed: " + String.join(" ", command));
        }
    }
}
