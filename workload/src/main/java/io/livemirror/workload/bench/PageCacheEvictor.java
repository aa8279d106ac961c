package io.livemirror.workload.bench;

import io.livemirror.core.libc.FileCalls;
import io.livemirror.workload.driver.ManagedCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a local cluster's files out of the page cache, which then holds only what was read or written since the last
 * pass. Unlike a memory cgroup, this needs no privileges.
 */
final class PageCacheEvictor implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 200;

    private final ManagedCluster cluster;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("page-cache-evictor").daemon().factory());
    private final ScheduledFuture<?> task;

    PageCacheEvictor(ManagedCluster cluster) {
        this.cluster = cluster;
        task = executor.scheduleWithFixedDelay(this::evictAllFiles, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Throws if eviction has stopped, because the run's figures are then invalid. */
    @Override
    public void close() {
        Throwable failure = task.isDone() ? task.exceptionNow() : null;
        executor.shutdownNow();
        if (failure != null) {
            throw new IllegalStateException("cannot evict the files in " + cluster.getDirectory(), failure);
        }
    }

    private void evictAllFiles() {
        evictRecursively(cluster.getDirectory().toFile());
        for (ProcessHandle process : cluster.listProcesses()) {
            File[] descriptors = new File("/proc/" + process.pid() + "/fd").listFiles();
            for (File descriptor : Objects.requireNonNullElse(descriptors, new File[0])) {
                if (isUnlinkedClusterFile(descriptor)) {
                    FileCalls.evictFile(descriptor.toPath());
                }
            }
        }
    }

    private boolean isUnlinkedClusterFile(File descriptor) {
        try {
            String target = Files.readSymbolicLink(descriptor.toPath()).toString();
            return target.endsWith(" (deleted)")
                    && target.contains("/" + cluster.getDirectory().getFileName() + "/");
        } catch (IOException exception) {
            // The node has closed the descriptor.
            return false;
        }
    }

    /** Uses {@link File}, which ignores the files that the nodes delete meanwhile. */
    private static void evictRecursively(File file) {
        File[] children = file.listFiles();
        if (children == null) {
            FileCalls.evictFile(file.toPath());
            return;
        }
        for (File child : children) {
            evictRecursively(child);
        }
    }
}
