package io.livemirror.server.node;

import io.livemirror.core.io.DiskSpace;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the node's {@link DiskSpace} current, and logs when it starts and stops refusing changes. */
final class DiskMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long INTERVAL_MILLIS = 100;

    private final DiskSpace space;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-monitor").daemon().factory());
    private volatile long logBytes;
    private boolean acceptedChanges = true;

    DiskMonitor(Path directory) {
        space = DiskSpace.measureDirectory(directory);
        var _ = timer.scheduleWithFixedDelay(this::refreshSpace, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    DiskSpace getSpace() {
        return space;
    }

    boolean hasRoomForChanges(long liveLogBytes) {
        logBytes = liveLogBytes;
        return space.hasRoomForChanges(liveLogBytes);
    }

    private void refreshSpace() {
        space.refreshFreeBytes();
        if (space.hasRoomForChanges(logBytes) != acceptedChanges) {
            acceptedChanges = !acceptedChanges;
            LOGGER.warn(
                    "The disk has {} MiB free and must store {} MiB of log, so senders {}",
                    space.getFreeBytes() >> 20,
                    logBytes >> 20,
                    acceptedChanges ? "continue" : "wait");
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
