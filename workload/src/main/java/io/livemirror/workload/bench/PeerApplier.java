package io.livemirror.workload.bench;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.workload.driver.ChangeDestination;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.peer.NetChanges;
import io.livemirror.workload.peer.Peer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of some sources to a peer in a two-stage pipeline. One thread stages everything that has arrived
 * while another applies the previous batch, together with its watermark, in one transaction.
 */
final class PeerApplier implements AutoCloseable {
    static final String WATERMARK_TABLE = "mirror_watermark";

    private static final int MAX_PENDING_CHANGE_COUNT = 500_000;

    private final Peer peer;
    private final int applierIndex;
    private final Map<Integer, Long> heartbeatBySource = new HashMap<>();
    private final ExecutorService applyThread = Executors.newSingleThreadExecutor();
    private final Thread stageThread =
            Thread.ofPlatform().name("peer-applier").daemon().unstarted(this::runPipeline);
    private NetChanges pendingChanges = new NetChanges();
    private long stagedMicros;
    private boolean closed;
    private volatile long watermarkMicros;
    private volatile @Nullable RuntimeException failure;

    PeerApplier(Peer peer, int applierIndex) {
        this.peer = peer;
        this.applierIndex = applierIndex;
    }

    /** Returns a destination that ignores the preload, which ends at {@code epochMicros} and is bulk-loaded instead. */
    synchronized ChangeDestination openDestination(int sourceIndex, long epochMicros) {
        heartbeatBySource.put(sourceIndex, epochMicros);
        stagedMicros = epochMicros;
        return new Destination(sourceIndex, epochMicros);
    }

    void startApplying() {
        stageThread.start();
    }

    @Override
    public void close() throws InterruptedException {
        synchronized (this) {
            closed = true;
            notifyAll();
        }
        stageThread.join();
        applyThread.close();
    }

    private synchronized void addChanges(int sourceIndex, NetChanges changes, long heartbeatMicros) {
        pendingChanges.drainChanges(changes);
        heartbeatBySource.put(sourceIndex, heartbeatMicros);
        if (Collections.min(heartbeatBySource.values()) > stagedMicros) {
            notifyAll();
        }
    }

    private synchronized @Nullable NetChanges takeChanges() throws InterruptedException {
        while (!closed && Collections.min(heartbeatBySource.values()) <= stagedMicros) {
            wait();
        }
        NetChanges changes = pendingChanges;
        pendingChanges = new NetChanges();
        stagedMicros = Collections.min(heartbeatBySource.values());
        return closed ? null : changes;
    }

    private void runPipeline() {
        try (Connection connection = peer.openConnection()) {
            connection.setAutoCommit(false);
            Future<Long> previous = CompletableFuture.completedFuture(0L);
            long stageNanos = 0;
            for (NetChanges changes = takeChanges(); changes != null; changes = takeChanges()) {
                long timestampMicros = stagedMicros;
                long startNanos = System.nanoTime();
                Peer.StagedChanges staged = peer.stageChanges(changes);
                stageNanos = System.nanoTime() - startNanos;
                long applyNanos = previous.get();
                previous = applyThread.submit(() -> applyBatch(connection, staged, timestampMicros));
                // A batch that is staged earlier than necessary would only age while it waits for this one.
                LockSupport.parkNanos(Math.min(applyNanos - stageNanos, TimeUnit.SECONDS.toNanos(1)) * 3 / 4);
            }
            previous.get();
        } catch (SQLException | ExecutionException | InterruptedException exception) {
            failure = new LivemirrorException(
                    SqlState.CONNECTION_FAILURE, "the peer failed: " + exception.getMessage(), exception);
        }
    }

    /** Returns the nanoseconds that the batch took. */
    private long applyBatch(Connection connection, Peer.StagedChanges staged, long timestampMicros)
            throws SQLException {
        long startNanos = System.nanoTime();
        staged.applyChanges(connection);
        ResultReader.executeStatements(
                connection,
                List.of("UPDATE %s SET watermark = %d WHERE applier_index = %d"
                        .formatted(WATERMARK_TABLE, timestampMicros, applierIndex)));
        connection.commit();
        watermarkMicros = timestampMicros;
        return System.nanoTime() - startNanos;
    }

    private final class Destination implements ChangeDestination {
        private final int sourceIndex;
        private final long epochMicros;
        private final NetChanges changes = new NetChanges();
        private boolean isPreload;

        Destination(int sourceIndex, long epochMicros) {
            this.sourceIndex = sourceIndex;
            this.epochMicros = epochMicros;
        }

        @Override
        public void beginTransaction(long sequence, long commitMicros) {
            isPreload = commitMicros <= epochMicros;
        }

        @Override
        public void addChange(ChangeType type, Table table, long[] row) {
            if (!isPreload) {
                changes.addChange(sourceIndex, type, table, row);
            }
        }

        @Override
        public void commitTransaction() {}

        @Override
        public void sendHeartbeat(long timestampMicros) {
            addChanges(sourceIndex, changes, timestampMicros);
        }

        @Override
        public boolean isWritable() {
            RuntimeException exception = failure;
            if (exception != null) {
                throw exception;
            }
            synchronized (PeerApplier.this) {
                // A source that holds back the watermark must be able to send, or no batch could ever be staged.
                return pendingChanges.getChangeCount() < MAX_PENDING_CHANGE_COUNT
                        || heartbeatBySource.getOrDefault(sourceIndex, 0L) <= stagedMicros;
            }
        }

        /** A peer records only watermarks. */
        @Override
        public long getSavedSequence() {
            return 0;
        }

        @Override
        public long getWatermark() {
            return watermarkMicros;
        }

        @Override
        public void close() {}
    }
}
