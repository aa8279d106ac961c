package io.livemirror.connector.kafka;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ChangeStream;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.DatabaseSession;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LogWriter;
import io.livemirror.connector.runtime.session.PendingTableRecorder;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.SourceDatabase;
import io.livemirror.connector.runtime.session.SourceReload;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the sessions of one source. A session either loads a snapshot from its start or resumes after one. When it meets a later
 * snapshot, it ends, and the next one loads that.
 */
final class KafkaDatabase implements SourceDatabase {
    private static final long SNAPSHOT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long the records that follow a completed snapshot can take, before their absence is an error. */
    private static final long RECORD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final KafkaCluster cluster;

    KafkaDatabase(KafkaCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public String getProductName() {
        return "Kafka";
    }

    @Override
    public DatabaseSession createSession(ConnectorContext context, SessionScope scope) {
        return new Session(context, scope);
    }

    @Override
    public void probeConnection() throws IOException {
        try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer()) {
            consumer.listTopics();
        } catch (KafkaException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public String describeFailure(SQLException failure) {
        return String.valueOf(failure.getMessage());
    }

    /** Its one thread owns the consumer, and holds the lock throughout. */
    private final class Session implements DatabaseSession, ChangeStream {
        private final ConnectorContext context;
        private final SessionScope scope;
        private KafkaCheckpoint checkpoint;
        private @Nullable FollowedTables tables;
        private volatile @Nullable TransactionMerger merger;
        private @Nullable PendingTableRecorder pendingTables;
        private volatile boolean isAwaitingSnapshot;

        Session(ConnectorContext context, SessionScope scope) {
            this.context = context;
            this.scope = scope;
            checkpoint = KafkaCheckpoint.createUnloaded(context.generation(), 0);
        }

        @Override
        public Start openStream(LogWriter log) throws IOException {
            SenderPosition position = log.getSavedPosition();
            MappingState state =
                    position.stateId() == 0 ? null : context.store().findState(position.stateId());
            if (state == null
                    || getGeneration(state) != context.generation()
                    || position.offset() == SourceReload.NO_OFFSET) {
                // A reload cannot use a snapshot that an earlier session has rejected either.
                if (state != null
                        && state.identity() instanceof KafkaCheckpoint old
                        && old.offsets().isEmpty()) {
                    checkpoint = KafkaCheckpoint.createUnloaded(context.generation(), old.runStartMillis())
                            .withUnsafeRuns(old.hasUnsafeRuns());
                }
                state = new MappingState(
                        checkpoint, new SourceReload(context, scope, log).discardTables(state, Session::getGeneration));
                position = new SenderPosition(1, context.store().writeState(state, position.stateId()));
            }
            checkpoint = (KafkaCheckpoint) state.identity();
            return new Start(position, state, checkpoint, false, 0, followed -> {
                tables = followed;
                pendingTables = new PendingTableRecorder(context, scope, followed);
                return this;
            });
        }

        @Override
        public @Nullable String findTableProblem() {
            TransactionMerger current = merger;
            return current == null ? null : current.findProblem();
        }

        @Override
        public @Nullable String findLoadProgress() {
            TransactionMerger current = merger;
            return current != null
                    ? current.findLoadProgress()
                    : isAwaitingSnapshot ? "waiting for the end of Debezium's snapshot" : null;
        }

        @Override
        public void applyChanges() throws IOException, InterruptedException {
            FollowedTables followed = Objects.requireNonNull(tables);
            followed.lock.lock();
            try {
                followTopics(followed);
            } catch (TransactionMerger.RestartException _) {
                scope.endScope(null);
            } catch (KafkaException exception) {
                throw cluster.convertFailure(exception);
            } finally {
                followed.lock.unlock();
            }
        }

        /** A table with a reported problem can have no records. */
        @Override
        public void guardBatch() {
            TransactionMerger current = merger;
            StreamTracker.State history = checkpoint.history();
            if (current != null || history != null) {
                Objects.requireNonNull(pendingTables)
                        .recordNames(
                                current != null
                                        ? current.getTables().getFailedNames()
                                        : Objects.requireNonNull(history)
                                                .listProblemsByName()
                                                .keySet());
            }
        }

        /** The records describe their tables. */
        @Override
        public void describeTables() {}

        @Override
        public int getFingerprint(long offset) {
            return Objects.requireNonNull(merger).getFingerprint();
        }

        private void followTopics(FollowedTables followed) throws IOException, InterruptedException {
            DebeziumSettings settings;
            Snapshot snapshot;
            try (SnapshotFinder snapshots = new SnapshotFinder(cluster, scope, checkpoint.runStartMillis())) {
                settings = verifySettings(followed, snapshots);
                snapshot = snapshots.findSnapshot();
                if (snapshot == null && checkpoint.history() == null) {
                    waitForSnapshot(followed, snapshots);
                    throw new TransactionMerger.RestartException();
                }
            }
            KafkaCheckpoint start = snapshot == null
                    ? checkpoint
                    : new KafkaCheckpoint(
                            context.generation(), snapshot.scan().startMillis(), Map.of(), snapshot.history(), false);
            try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer();
                    SnapshotFinder snapshots = new SnapshotFinder(cluster, scope, start.runStartMillis());
                    StreamTracker tracker = Objects.requireNonNull(start.history())
                            .openTracker(cluster, settings, new TopicPosition(snapshot, start.offsets()))) {
                PartitionQueues queues = new PartitionQueues(cluster, consumer, cluster::isStreamTopic);
                try {
                    merger = new TransactionMerger(
                            context, cluster, scope, followed, queues, snapshots, settings, tracker, start, snapshot);
                    merger.applyTransactions();
                } catch (OffsetOutOfRangeException exception) {
                    throw explainFailure(
                            Remedies.createSnapshotError("the partitions " + exception.partitions()
                                    + " no longer have the records after the mirror's position"),
                            snapshots);
                } catch (LivemirrorException exception) {
                    throw explainFailure(exception, snapshots);
                }
            }
        }

        /** The runs so far can have had an unsafe setting, so only a later snapshot ends the failure. */
        private DebeziumSettings verifySettings(FollowedTables followed, SnapshotFinder snapshots)
                throws IOException, InterruptedException {
            DebeziumSettings settings = cluster.fetchSettings();
            List<String> problems = settings.listProblems();
            if (problems.isEmpty()) {
                if (checkpoint.hasUnsafeRuns()) {
                    rejectEarlierRuns(followed, snapshots, settings);
                    throw new TransactionMerger.RestartException();
                }
                return settings;
            }
            KafkaCheckpoint rejection = KafkaCheckpoint.createUnloaded(
                            context.generation(), Math.max(checkpoint.runStartMillis(), snapshots.readLatestMillis()))
                    .withUnsafeRuns(true);
            if (!rejection.equals(checkpoint)) {
                TransactionMerger.saveCheckpoint(followed, rejection);
            }
            throw Remedies.createError(String.join("; ", problems) + "; then " + Remedies.NEW_SNAPSHOT);
        }

        /** The correction can have come at any time since the last reading, so it holds only for a run that writes after this one. */
        private void rejectEarlierRuns(FollowedTables followed, SnapshotFinder snapshots, DebeziumSettings settings)
                throws IOException, InterruptedException {
            ConnectClient connect = cluster.findConnectClient();
            long endOffset = Long.MAX_VALUE;
            for (long runningNanos = System.nanoTime(); connect != null; scope.sleepNanos(SNAPSHOT_POLL_NANOS)) {
                snapshots.readLatestMillis();
                if (endOffset == Long.MAX_VALUE && connect.hasSafeTask(settings.getValue("name"))) {
                    endOffset = snapshots.fetchTransactionEndOffset();
                }
                if (snapshots.fetchTransactionEndOffset() > endOffset) {
                    break;
                }
                if (snapshots.isSnapshotRunning()) {
                    isAwaitingSnapshot = true;
                    runningNanos = System.nanoTime();
                } else if (System.nanoTime() - runningNanos > RECORD_TIMEOUT_NANOS) {
                    throw Remedies.createError(TransactionMerger.IDLE_MESSAGE);
                }
            }
            long rejectedMillis = connect == null ? 0 : snapshots.readEarlierRunMillis();
            TransactionMerger.saveCheckpoint(
                    followed,
                    KafkaCheckpoint.createUnloaded(
                            context.generation(), Math.max(checkpoint.runStartMillis(), rejectedMillis)));
        }

        private void waitForSnapshot(FollowedTables followed, SnapshotFinder snapshots) throws InterruptedException {
            for (long runningNanos = System.nanoTime(); snapshots.findSnapshot() == null; ) {
                if (snapshots.isSnapshotRunning()) {
                    runningNanos = System.nanoTime();
                } else if (!snapshots.isAwaitingRecords() || System.nanoTime() - runningNanos > RECORD_TIMEOUT_NANOS) {
                    throw Remedies.createError(
                            Objects.requireNonNullElse(snapshots.findProblem(), describeMissingSnapshot(followed)));
                }
                isAwaitingSnapshot = true;
                scope.sleepNanos(SNAPSHOT_POLL_NANOS);
            }
        }

        private static String describeMissingSnapshot(FollowedTables followed) {
            return TableMapping.mapPublishedByOid(followed.getMappings().values()).values().stream()
                    .map(mapping -> mapping.source().keyProblem())
                    .filter(problem -> problem != null && problem.startsWith(TransactionMerger.GAP_PREFIX))
                    .map(problem -> "each table " + problem)
                    .findFirst()
                    .orElse(
                            "the topics have no complete snapshot, with its notifications and heartbeat, from which the source can continue; use the settings of docs/kafka.md, and "
                                    + Remedies.NEW_SNAPSHOT);
        }

        /** A new snapshot is the remedy of most failures, and the cause of some. */
        private RuntimeException explainFailure(LivemirrorException failure, SnapshotFinder snapshots) {
            if (snapshots.findSnapshot() != null) {
                return new TransactionMerger.RestartException();
            }
            String problem = snapshots.isSnapshotRunning()
                    ? "no transaction arrives until Debezium has finished its snapshot"
                    : snapshots.findProblem();
            return problem == null ? failure : Remedies.createError(problem);
        }

        private static int getGeneration(MappingState state) {
            return ((KafkaCheckpoint) state.identity()).generation();
        }
    }
}
