package io.livemirror.connector.kafka;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingState;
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
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the sessions of one source. A session either loads a snapshot from its start or resumes after one. When it meets a later
 * snapshot, it ends, and the next one loads that. After a failure it looks for one, because a new snapshot is the remedy of most.
 */
final class KafkaDatabase implements SourceDatabase {
    private static final long MAX_CLOCK_SKEW_MILLIS = 5_000;

    private final KafkaCluster cluster;

    /** The start of the run whose snapshot the next session loads, or 0. */
    private volatile long requestedRunMillis;

    /** The tables of that snapshot, if it is the source's first. */
    private volatile List<RecordShape> requestedShapes = List.of();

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
        private volatile @Nullable TopicTables topicTables;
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
            TopicTables current = topicTables;
            return current == null ? null : current.findProblem();
        }

        @Override
        public @Nullable String findLoadProgress() {
            TransactionMerger current = merger;
            return current != null
                    ? current.findLoadProgress()
                    : isAwaitingSnapshot ? "reading the topics up to the end of Debezium's snapshot" : null;
        }

        @Override
        public void applyChanges() throws IOException, InterruptedException {
            FollowedTables followed = Objects.requireNonNull(tables);
            followed.lock.lock();
            try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer()) {
                followTopics(followed, consumer);
            } catch (TransactionMerger.SnapshotException exception) {
                requestedRunMillis = exception.runStartMillis;
                scope.endScope(null);
            } catch (KafkaException exception) {
                throw cluster.convertFailure(exception);
            } finally {
                followed.lock.unlock();
            }
        }

        /** A table with a reported problem can have no records. The topics cannot show one that Debezium's own filters omit. */
        @Override
        public void guardBatch() {
            TopicTables current = topicTables;
            CatalogReport report = current == null ? checkpoint.report() : current.getReport();
            Objects.requireNonNull(pendingTables)
                    .recordNames(
                            report == null ? Set.of() : report.problemsByName().keySet());
        }

        /** The records describe their tables. */
        @Override
        public void describeTables() {}

        @Override
        public int getFingerprint(long offset) {
            return Objects.requireNonNull(merger).getFingerprint();
        }

        private void followTopics(FollowedTables followed, KafkaConsumer<byte[], byte[]> consumer)
                throws IOException, InterruptedException {
            PartitionQueues queues = new PartitionQueues(cluster, consumer);
            SnapshotFinder snapshots = new SnapshotFinder(cluster, consumer, queues, scope);
            KafkaCheckpoint start = requestedRunMillis != 0 && requestedRunMillis >= checkpoint.runStartMillis()
                    ? KafkaCheckpoint.createUnloaded(context.generation(), requestedRunMillis)
                    : checkpoint;
            List<RecordShape> shapes = requestedShapes;
            requestedRunMillis = 0;
            requestedShapes = List.of();
            String problem = start.runStartMillis() == 0
                    ? "the topics have no snapshot of all tables"
                    : start.offsets().isEmpty() ? cluster.findRetentionProblem(consumer, start.runStartMillis()) : null;
            List<String> problems = new ArrayList<>(
                    problem == null ? List.of() : List.of(problem + "; " + TopicTables.SNAPSHOT_REMEDY));
            if (problem == null) {
                TopicTables current = new TopicTables(context, followed, start.report(), shapes);
                topicTables = current;
                try {
                    merger = new TransactionMerger(cluster, scope, followed, current, queues, snapshots, start);
                    merger.applyTransactions();
                } catch (OffsetOutOfRangeException exception) {
                    problems.add("the partitions " + exception.partitions()
                            + " no longer have the records after the mirror's position; "
                            + TopicTables.SNAPSHOT_REMEDY);
                } catch (LivemirrorException exception) {
                    problems.add(exception.getMessage());
                }
            }
            // A later snapshot follows the last applied transaction, unless none is loaded yet.
            queues.seekToTime(
                    problem != null
                            ? start.runStartMillis()
                            : Math.max(
                                    start.runStartMillis(),
                                    followed.getHeartbeatMicros() / 1000 - MAX_CLOCK_SKEW_MILLIS));
            Consumer<String> listener = message -> problems.set(0, message + "; then " + TopicTables.SNAPSHOT_REMEDY);
            isAwaitingSnapshot = start.runStartMillis() == 0;
            long runStartMillis =
                    isAwaitingSnapshot ? snapshots.awaitLastSnapshot(listener) : snapshots.findLastSnapshot(listener);
            requestedShapes = isAwaitingSnapshot ? snapshots.listSnapshotShapes() : List.of();
            isAwaitingSnapshot = false;
            if (runStartMillis > start.runStartMillis()) {
                throw new TransactionMerger.SnapshotException(runStartMillis);
            }
            throw new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, problems.getFirst());
        }

        private static int getGeneration(MappingState state) {
            return ((KafkaCheckpoint) state.identity()).generation();
        }
    }
}
