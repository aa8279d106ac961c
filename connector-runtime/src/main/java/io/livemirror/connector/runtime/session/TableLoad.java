package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to load one table while the stream continues (journal/decisions/postgres-connector.md).
 *
 * <ol>
 *   <li>The table's changes start to go to a spool file.
 *   <li>Once every transaction that was running then has ended, a snapshot is taken. Each transaction is now either in
 *       the snapshot, or still to arrive in the spool.
 *   <li>The snapshot's rows are copied.
 *   <li>The spooled transactions that the snapshot does not include are applied.
 *   <li>The load ends when the spool is empty and the stream has passed every transaction of the snapshot.
 * </ol>
 *
 * <p>After an interruption, steps 2 to 5 run for each chunk of a {@link ChunkCopier}, so that the next one loses only a chunk.
 */
final class TableLoad {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int DRAIN_CHANGE_COUNT = 2000;

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final SessionScope sessionScope;
    private final FollowedTable table;
    private final PublishedTable source;
    private final TableMapping mapping;
    private volatile boolean isChunked;
    private final @Nullable LoadedPrefix savedPrefix;
    private final AtomicLong chunkRowCount = new AtomicLong();
    private final LoadingStream stream;
    private final TableSchema schema;
    private final SessionScope scope = new SessionScope();
    private final ChangeSpool spool;
    private final TableCopier copier;
    private volatile String phase = "waiting for the source's running transactions";
    private long drainedWrittenCount;
    private boolean isComplete;
    private List<List<String>> repeatedKeys;

    /** The caller holds the lock, and makes this the table's load. */
    TableLoad(
            ConnectorContext context,
            FollowedTables tables,
            SessionScope sessionScope,
            FollowedTable table,
            LoadingStream stream)
            throws IOException {
        this.context = context;
        this.tables = tables;
        this.sessionScope = sessionScope;
        this.table = table;
        this.stream = stream;
        source = table.mapping.source();
        mapping = table.mapping;
        savedPrefix = table.prefix;
        repeatedKeys = RowCompleter.listNextKeys(table.incompleteKeys);
        isChunked =
                table.prefix != null || ((table.isInterrupted || tables.isResumingLoad()) && !table.requiresWholeLoad);
        schema = Objects.requireNonNull(table.schema);
        spool = new ChangeSpool(context.spoolDirectory());
        copier = new TableCopier(context, schema, scope, rows -> {
            tables.log.waitForLoadCapacity();
            runLocked(() -> rows.forEach(tables.log.getTransaction()::insert));
        });
    }

    String describeProgress() {
        return source.formatName() + ": " + phase
                + (isChunked ? ", %d rows in this attempt".formatted(chunkRowCount.get()) : copier.describeProgress());
    }

    boolean isChunked() {
        return isChunked;
    }

    void deferChange(ChangeSpool.Change change) throws IOException {
        spool.writeChange(change);
    }

    void cancelLoad() {
        scope.endScope(null);
    }

    /** Blocks until the load has completed, failed or been canceled. */
    void runLoad() throws InterruptedException, IOException, SQLException {
        sessionScope.addResource(scope);
        try (spool;
                scope) {
            scope.startThread(context.formatThreadName("load"), this::loadTable);
            Throwable failure = scope.waitForEnd();
            tables.runLocked(sessionScope, () -> {
                if (failure != null && equals(table.load)) {
                    table.isInterrupted |= failure instanceof SQLException;
                    tables.failLoad(table, context.describeFailure(failure));
                }
            });
        } finally {
            sessionScope.removeResource(scope);
        }
    }

    private void loadTable() throws SQLException, IOException, InterruptedException {
        LongPredicate snapshot;
        long snapshotOffset;
        try (TableReader reader = stream.openTableReader(mapping, schema, scope)) {
            isChunked = isChunked && (savedPrefix != null || reader.supportsChunks());
            reader.waitForTransactions();
            if (isChunked) {
                copyChunks(reader);
                scope.endScope(null);
                return;
            }
            snapshot = reader.beginSnapshot();
            phase = "copying";
            copier.copyRows(reader);
            snapshotOffset = reader.getSnapshotOffset();
            reader.endSnapshot();
        }
        phase = "applying the changes made during the copy";
        while (!isComplete) {
            tables.log.waitForLoadCapacity();
            runLocked(() -> drainSpool(snapshot, snapshotOffset));
            if (!isComplete && tables.log.getPosition().offset() < snapshotOffset) {
                scope.sleepNanos(POLL_NANOS);
            }
        }
        scope.endScope(null);
    }

    private void copyChunks(TableReader reader) throws SQLException, IOException, InterruptedException {
        phase = "copying in chunks";
        ChunkCopier chunks = new ChunkCopier(context, mapping, schema, reader, savedPrefix, table.incompleteKeys);
        long startNanos = System.nanoTime();
        while (!isComplete) {
            scope.sleepNanos(startNanos + context.options().computeLoadNanos(chunkRowCount.get()) - System.nanoTime());
            while (!chunks.includesDiscardedChanges(reader.readVisibleTransactions())) {
                scope.sleepNanos(POLL_NANOS);
            }
            LongPredicate snapshot = reader.beginSnapshot();
            chunkRowCount.addAndGet(chunks.readChunk(repeatedKeys));
            long snapshotOffset = reader.getSnapshotOffset();
            reader.endSnapshot();
            while (tables.log.getPosition().offset() < snapshotOffset) {
                scope.sleepNanos(POLL_NANOS);
            }
            tables.log.waitForLoadCapacity();
            runLocked(() -> {
                chunks.applyChunk(snapshot, spool, tables.log.getTransaction());
                repeatedKeys = RowCompleter.listNextKeys(table.incompleteKeys);
                if (chunks.getLastKey().isEmpty() && repeatedKeys.isEmpty()) {
                    tables.completeLoad(table, schema);
                    isComplete = true;
                } else {
                    tables.extendPrefix(table, chunks.getLastKey());
                }
            });
        }
    }

    /** Applies more changes than have arrived since the previous call, so that the load ends at any change rate. */
    private void drainSpool(LongPredicate snapshot, long snapshotOffset) throws IOException {
        long arrivedCount = drainedWrittenCount == 0 ? 0 : spool.getWrittenCount() - drainedWrittenCount;
        drainedWrittenCount = spool.getWrittenCount();
        for (long count = DRAIN_CHANGE_COUNT + arrivedCount; count > 0 && !spool.isEmpty(); count--) {
            ChangeSpool.Change change = spool.readChange();
            if (snapshot.test(change.transactionId())) {
                continue;
            }
            ChangeDecoder decoder = change.decoder();
            if (decoder == null) {
                tables.invalidateTable(table, "its definition changed during a load");
                return;
            }
            decoder.decodeChange(change.type(), change.body(), tables.log.getTransaction());
        }
        if (spool.isEmpty() && tables.log.getPosition().offset() >= snapshotOffset) {
            tables.completeLoad(table, schema);
            isComplete = true;
        }
    }

    /** Runs {@code action} as one transaction, unless the load has been canceled. An invalid row fails only this table. */
    private void runLocked(FollowedTables.LockedAction action) throws IOException, SQLException {
        tables.runLocked(sessionScope, () -> {
            if (equals(table.load)) {
                try {
                    action.run();
                } catch (LivemirrorException exception) {
                    tables.failTable(table, exception.getMessage());
                }
            }
        });
        if (!isComplete) {
            scope.requireActive();
        }
    }
}
