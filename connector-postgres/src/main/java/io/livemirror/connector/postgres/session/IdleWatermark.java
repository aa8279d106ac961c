package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.HeartbeatEmitter.StreamState;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.SessionScope;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Advances the watermark of a server that has written no WAL for this source since the last heartbeat, without writing any. */
final class IdleWatermark implements HeartbeatEmitter.IdleStream {
    /** Only a written heartbeat advances the slot. While it retains more WAL than this, any new WAL needs one. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** The WAL can be another source's heartbeat, so the two would keep answering each other without this interval. */
    private static final long MIN_ADVANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record IdleTime(StreamState state, long micros, boolean hasSameSnapshot) {}

    private final FollowedTables tables;
    private final SchemaWatcher watcher;
    private final ReplicationStream stream;
    private final BlockingQueue<IdleTime> idleTimes = new ArrayBlockingQueue<>(1);

    /** The position and the tables' revision after the last written heartbeat. The tables' lock guards both. */
    private long heartbeatLsn = -1;

    private long heartbeatRevision;
    private long heartbeatNanos;

    IdleWatermark(FollowedTables tables, SchemaWatcher watcher, ReplicationStream stream) {
        this.stream = stream;
        this.tables = tables;
        this.watcher = watcher;
    }

    void recordHeartbeat(long lsn) {
        heartbeatLsn = lsn;
        heartbeatNanos = System.nanoTime();
        heartbeatRevision = tables.getRevision();
    }

    /** The stream holds the lock until the next written heartbeat, so its emitter must not wait for that. */
    @Override
    public @Nullable StreamState findState() {
        if (!tables.lock.tryLock()) {
            return null;
        }
        try {
            String snapshotText = watcher.findSettledSnapshot();
            boolean mustAdvance = tables.awaitsOffset()
                    || (watcher.getRetainedBytes() > MAX_RETAINED_BYTES
                            && System.nanoTime() - heartbeatNanos > MIN_ADVANCE_INTERVAL_NANOS);
            return snapshotText != null
                            && tables.log.getPosition().offset() == heartbeatLsn
                            && tables.getRevision() == heartbeatRevision
                    ? new StreamState(mustAdvance ? heartbeatLsn : stream.getEmptyEndLsn(heartbeatLsn), snapshotText)
                    : null;
        } finally {
            tables.lock.unlock();
        }
    }

    @Override
    public void recordIdleTime(StreamState state, long micros, boolean hasSameSnapshot) {
        idleTimes.offer(new IdleTime(state, micros, hasSameSnapshot));
    }

    /** Runs until the session ends, and calls {@code listener} after each idle time. */
    void advanceWatermarks(SessionScope scope, SessionScope.Task listener) throws Exception {
        while (true) {
            scope.requireActive();
            IdleTime idle = idleTimes.poll(1, TimeUnit.SECONDS);
            if (idle != null) {
                if (!idle.hasSameSnapshot) {
                    watcher.pollCatalog();
                }
                tables.runLocked(scope, () -> {
                    StreamState state = findState();
                    // With another snapshot, the poll has read all DDL up to the idle time, and any that matters leaves
                    // no state.
                    if (idle.hasSameSnapshot
                            ? idle.state.equals(state)
                            : state != null && idle.micros > tables.getHeartbeatMicros()) {
                        tables.advanceTo(tables.getStreamOffset(), idle.micros);
                        tables.sendHeartbeat(idle.micros);
                    }
                });
                listener.run();
            }
        }
    }
}
