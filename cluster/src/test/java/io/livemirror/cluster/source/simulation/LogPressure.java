package io.livemirror.cluster.source.simulation;

import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds to a random run what can fill the log: transactions up to and above its budget from remote senders and connectors,
 * many bulk sources, small disks, sources that never get a watermark, and an object store that one node or all have lost.
 */
final class LogPressure {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final long budgetBytes;
    private final List<BulkSender> senders = new ArrayList<>();
    private final boolean hasSmallDisks;

    LogPressure(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        budgetBytes = cluster.options.log().budgetBytes();
        hasSmallDisks = scheduler.drawChance(0.4);
        if (hasSmallDisks) {
            cluster.nodes.forEach(node -> node.maxLogBytes = scheduler.random.nextLong(budgetBytes, 3 * budgetBytes));
        }
        if (scheduler.drawChance(0.5)) {
            cluster.raiseFeatureLevel();
        }
        if (scheduler.drawChance(0.2)) {
            addManySources();
        }
        for (int remaining = 1 + scheduler.random.nextInt(3); remaining > 0; remaining--) {
            BulkSender sender = new BulkSender(cluster, scheduler.drawChance(0.5));
            sender.addTransaction(scheduler.random.nextLong(budgetBytes / 4, budgetBytes * 5 / 4));
            if (scheduler.drawChance(0.3)) {
                // Its first transaction is abandoned, so the source never gets a watermark.
                sender.maxSentRowCount = (int) (budgetBytes / 5 / BulkSender.ROW_BYTES);
                scheduler.schedule(scheduler.random.nextLong(10 * Scheduler.SECOND), sender::stop);
            } else {
                senders.add(sender);
            }
        }
    }

    /** After the faults have ended, checks that every source saves, even while one node has no object store. */
    void checkProgress() {
        cluster.waitUntil("the cluster recovers", cluster::isRecovered);
        SimulatedNode node = scheduler.drawElement(cluster.nodes);
        node.objectStore.isUnreachable = cluster.nodes.size() > 1 && scheduler.drawChance(0.3);
        if (node.objectStore.isUnreachable) {
            senders.add(addBulkSource(2 * budgetBytes));
        }
        senders.forEach(BulkSender::waitForResult);
        node.objectStore.isUnreachable = false;
        for (BulkSender sender : senders) {
            if (!hasSmallDisks || sender.error == null || sender.error.getSqlState() != SqlState.DISK_FULL) {
                sender.checkSaved();
            }
        }
    }

    private void addManySources() {
        cluster.objectStore.failureProbability = 1;
        for (int count = 0; count < 16; count++) {
            senders.add(addBulkSource(budgetBytes / 8));
        }
        scheduler.runFor(10 * Scheduler.SECOND);
        long savedCount = countSaved();
        ReplicatedLog log = cluster.getNode(1).process.sourceNode.getLog();
        long writtenBytes = log.getWrittenBytes();
        scheduler.runFor(2 * Scheduler.SECOND);
        Invariant.FULL_LOG_IS_IDLE.check(
                countSaved() > savedCount || log.getWrittenBytes() - writtenBytes < budgetBytes / 4,
                () -> "writtenBytes=%d".formatted(log.getWrittenBytes() - writtenBytes));
        cluster.objectStore.failureProbability = 0;
    }

    private long countSaved() {
        return senders.stream().mapToLong(sender -> sender.savedSequence).sum();
    }

    private BulkSender addBulkSource(long byteCount) {
        BulkSender sender = new BulkSender(cluster, scheduler.drawChance(0.5));
        sender.rowBytes = 4 * BulkSender.ROW_BYTES;
        for (long remaining = byteCount; remaining > 0; remaining -= sender.rowBytes) {
            sender.addTransaction(sender.rowBytes);
        }
        return sender;
    }
}
