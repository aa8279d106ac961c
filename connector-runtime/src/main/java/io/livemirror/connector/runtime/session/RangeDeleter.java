package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.schema.RemovedRange;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Deletes the rows of each {@link RemovedRange} in small transactions between the stream's, so the watermark advances. */
final class RangeDeleter {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final SessionScope scope;

    RangeDeleter(ConnectorContext context, FollowedTables tables, SessionScope scope) {
        this.context = context;
        this.tables = tables;
        this.scope = scope;
    }

    /** Runs until the session ends. */
    void deleteRanges() throws InterruptedException {
        while (true) {
            scope.sleepNanos(POLL_NANOS);
            for (Job job : tables.getRangeJobs()) {
                if (tables.log.getPosition().offset() >= job.removed.lsn()) {
                    deleteRange(job);
                }
            }
        }
    }

    record Job(FollowedTable table, TableSchema schema, RemovedRange removed) {}

    private void deleteRange(Job job) {
        TableSchema schema = job.schema;
        try {
            context.mirror()
                    .readRows(
                            schema,
                            context.sourceName(),
                            MirrorReader.formatKey(schema),
                            "WHERE " + job.removed.condition(),
                            job.removed.fromMicros(),
                            (types, batch) -> {
                                // Keys are small in the log but slow to replay, so the pace is that of replay.
                                context.mirror()
                                        .readRows(
                                                schema,
                                                context.sourceName(),
                                                "1",
                                                "LIMIT 1",
                                                tables.getHeartbeatMicros() + 1,
                                                (_, _) -> {});
                                runIfPending(
                                        job,
                                        () -> MirrorReader.convertRows(
                                                types,
                                                batch,
                                                Objects.requireNonNull(job.table.schema),
                                                schema.keyColumnIds(),
                                                tables.log.getTransaction()::delete));
                            });
            runIfPending(job, () -> tables.finishRange(job.table, job.removed));
        } catch (LivemirrorException exception) {
            // The rows stay hidden, and the next attempt finds those that remain.
            LoggerFactory.getLogger(RangeDeleter.class)
                    .debug(
                            "Cannot read a removed partition of source {}: {}",
                            context.sourceName(),
                            exception.getSqlState());
        }
    }

    private void runIfPending(Job job, Runnable action) {
        try {
            tables.runLocked(scope, () -> {
                if (tables.getRangeJobs().stream()
                        .anyMatch(other -> other.table.equals(job.table) && other.removed.equals(job.removed))) {
                    action.run();
                }
            });
        } catch (IOException | SQLException _) {
            throw new CancellationException("the session has ended with this failure");
        }
    }
}
