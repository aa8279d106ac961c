package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.ddl.CatalogChange;
import io.livemirror.definition.ddl.RowChange;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Settings;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction. What it commits or rolls back are settings, portals, DDL and row changes.
 *
 * <p>The first statement starts an IMPLICIT transaction, which ends with the script or at Sync. BEGIN makes it EXPLICIT.
 * An error rolls an implicit transaction back and makes an explicit one FAILED.
 */
final class Transaction {
    private static final int MAX_SAVEPOINT_COUNT = 2000;

    enum Status {
        NONE,
        IMPLICIT,
        EXPLICIT,
        FAILED
    }

    /** Learns which statements' changes of definitions and rows take effect. */
    interface ChangeListener {
        default int getStatementIndex() {
            return 0;
        }

        /** The current statement has made an uncommitted change. */
        default void onChangeAdded() {}

        default void onChangesCommitted() {}

        default void onChangesRolledBack(int firstStatementIndex) {}
    }

    private record Savepoint(
            String name,
            SessionSettings.State settings,
            long portalSequence,
            boolean isReadOnly,
            @Nullable PendingDefinitions definitions,
            int statementIndex) {}

    final SessionTables tables;

    final TableReads reads = new TableReads();

    private final SqlService service;
    private final SessionSettings settings;
    private final SessionObjects objects;
    private final IndexBuildWait indexBuilds;
    private final BiConsumer<SqlState, String> warnings;
    /** The first element is the start of the transaction, and has the empty name. */
    private final List<Savepoint> savepoints = new ArrayList<>();

    private ChangeListener listener = new ChangeListener() {};
    private Status status = Status.NONE;
    private long startMicros;
    private String isolationLevel = "";
    private boolean isReadOnly;
    private boolean hasRunQuery;
    private boolean hasCompletedStatement;

    /** Whether a query has run, or the client has had a turn, since the first uncommitted DDL statement. */
    private boolean areDefinitionsInterrupted;

    private @Nullable TransactionSnapshot snapshot;

    /** The catalog of the first query, if all queries share one snapshot. */
    private @Nullable Catalog firstCatalog;

    /** Whether a later query has found no snapshot of the sources that suits {@link #firstCatalog}. */
    private boolean needsNewerDefinitions;

    private long completionCount;
    private @Nullable PendingDefinitions definitions;
    /** Follows {@link #definitions} and the last savepoint. */
    private @Nullable InsertBuffer insertBuffer;

    Transaction(
            SqlService service,
            SessionSettings settings,
            SessionObjects objects,
            SessionActivity activity,
            SessionMemory memory,
            BiConsumer<SqlState, String> warnings) {
        this.indexBuilds = new IndexBuildWait(service, activity);
        this.service = service;
        this.tables = new SessionTables(service.environment, memory);
        this.settings = settings;
        this.objects = objects;
        this.warnings = warnings;
    }

    void setChangeListener(ChangeListener newListener) {
        listener = newListener;
    }

    Status getStatus() {
        return status;
    }

    boolean isExplicit() {
        return status == Status.EXPLICIT || status == Status.FAILED;
    }

    long getStartMicros() {
        return startMicros;
    }

    /** Returns {@code statement_timestamp()} of a statement that began at {@code statementMicros}. The first one has that of the transaction. */
    long getStatementTimestampMicros(long statementMicros) {
        return hasCompletedStatement ? Math.max(startMicros, statementMicros) : startMicros;
    }

    void recordCompletedStatement() {
        hasCompletedStatement = true;
    }

    /** Calls {@code action}, in which {@code now()} is the time of this call. */
    <T> T callAtCurrentTime(Supplier<T> action) {
        long savedMicros = startMicros;
        startMicros = service.environment.clock().getWallMicros();
        try {
            return action.get();
        } finally {
            startMicros = savedMicros;
        }
    }

    /** Gives up the table files that only finished queries have read. */
    void releaseUnusedFiles() {
        if (definitions == null && !objects.mayHoldQuery()) {
            tables.releaseFiles();
        }
    }

    String getIsolationLevel() {
        return isolationLevel;
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    void setIsolationLevel(String level) {
        if (hasRunQuery && !level.equals(isolationLevel)) {
            throw new LivemirrorException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "SET TRANSACTION ISOLATION LEVEL must be called before any query");
        }
        isolationLevel = level;
    }

    void setReadOnly(boolean readOnly) {
        if (isReadOnly && !readOnly && (hasRunQuery || savepoints.size() > 1)) {
            throw new LivemirrorException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "SET TRANSACTION READ WRITE must be called before any query or savepoint");
        }
        isReadOnly = readOnly;
    }

    /** Returns the newest catalog that the session can see, which includes its uncommitted DDL. */
    Catalog getNewestCatalog() {
        return definitions != null ? definitions.catalog() : tables.addTemporaryTables(service.getCatalog());
    }

    /** Returns the catalog in which a query's names are resolved. */
    Catalog getQueryCatalog() {
        return definitions == null ? getCommittedCatalog() : definitions.catalog();
    }

    /** Returns the committed catalog whose sources a query reads. */
    Catalog getCommittedCatalog() {
        Catalog snapshotCatalog = snapshot == null ? null : snapshot.findCatalog();
        if (snapshotCatalog != null) {
            return tables.applySnapshot(snapshotCatalog);
        }
        Catalog newest = service.getCatalog();
        Catalog first = needsNewerDefinitions ? null : firstCatalog;
        return tables.applySnapshot(first != null && newest.definitionVersion() > first.version() ? first : newest);
    }

    /** Fails if a query on {@code committed} would combine the rows of the first query's snapshot with a later view. */
    void requireFirstDefinitions(List<RelationRead> queryReads, Catalog committed) {
        Catalog first = firstCatalog;
        if (first == null || !needsNewerDefinitions) {
            return;
        }
        for (RelationRead read : queryReads) {
            Relation relation = read.relation();
            if (!Objects.equals(
                    first.findView(relation.schemaName(), relation.name()),
                    committed.findView(relation.schemaName(), relation.name()))) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "view \"%s\" has changed since the transaction's first query; repeat the transaction"
                                .formatted(relation.name()));
            }
        }
    }

    @Nullable
    PendingDefinitions getDefinitions() {
        return definitions;
    }

    /** Returns the uncommitted DDL on top of {@code committed}, or fails if it conflicts with that. */
    PendingDefinitions rebaseDefinitions(Catalog committed) {
        PendingDefinitions current = Objects.requireNonNull(definitions);
        PendingDefinitions rebased = current.rebaseChanges(committed);
        definitions =
                !tables.hasSnapshot() && committed.version() > current.base().version() ? rebased : current;
        return rebased;
    }

    /** Returns the catalog that a query would be planned in now. */
    Catalog loadCatalog() {
        Catalog committed = getCommittedCatalog();
        return definitions == null ? committed : rebaseDefinitions(committed).catalog();
    }

    @Nullable
    InsertBuffer getInsertBuffer() {
        return insertBuffer;
    }

    /** Writes the rows of the current buffer, and replaces it. */
    void replaceInsertBuffer(@Nullable InsertBuffer next) {
        InsertBuffer previous = insertBuffer;
        insertBuffer = null;
        if (previous != null) {
            // The rows belong to earlier statements, which the listener already knows.
            ChangeListener statementListener = listener;
            listener = new ChangeListener() {};
            try {
                previous.writeRows(loadCatalog());
            } finally {
                listener = statementListener;
            }
        }
        insertBuffer = next;
    }

    /** Records that the current statement has appended rows to the insert buffer. */
    void recordBufferedInsert() {
        listener.onChangeAdded();
    }

    void flushInserts() {
        replaceInsertBuffer(null);
    }

    /** Records the start of a query on {@code committed}, and returns the snapshot that it must share, if any. */
    @Nullable
    TransactionSnapshot acquireSnapshot(Catalog committed) {
        areDefinitionsInterrupted = true;
        hasRunQuery = true;
        // A serializable transaction writes no shared rows, so one snapshot suffices.
        if (snapshot == null && usesOneSnapshot()) {
            snapshot = service.environment.gateway().createTransactionSnapshot();
            firstCatalog = Objects.requireNonNullElse(firstCatalog, committed);
            tables.setSnapshot(firstCatalog.getWorkspaces());
        }
        return snapshot;
    }

    boolean usesOneSnapshot() {
        return !isolationLevel.startsWith("read ");
    }

    void startIfNone() {
        if (status == Status.NONE) {
            status = Status.IMPLICIT;
            hasCompletedStatement = false;
            startMicros = service.environment.clock().getWallMicros();
            isolationLevel = settings.getValue(Settings.DEFAULT_TRANSACTION_ISOLATION);
            isReadOnly = settings.getValue(Settings.DEFAULT_TRANSACTION_READ_ONLY);
            createSavepoint("");
        }
    }

    /** Fails unless a statement that cannot be rolled back may run. */
    void requireNoBlock(String statementName) {
        if (isExplicit() || definitions != null) {
            throw new LivemirrorException(
                    SqlState.ACTIVE_SQL_TRANSACTION, statementName + " cannot run inside a transaction block");
        }
    }

    void makeExplicit() {
        startIfNone();
        status = Status.EXPLICIT;
    }

    /** Loads the newest catalog before a DDL statement, which must see the DDL of all other nodes. */
    Catalog prepareDefinition() {
        PendingDefinitions current = definitions;
        if (current != null && isUninterrupted()) {
            return current.catalog();
        }
        Catalog newest =
                tables.addTemporaryTables(service.environment.catalogService().refresh());
        if (current == null) {
            return newest;
        }
        PendingDefinitions rebased = Objects.requireNonNullElse(current.tryRebaseChanges(newest), current);
        definitions = rebased;
        return rebased.catalog();
    }

    /** Returns whether the commit may apply the uncommitted statements as if they had run after all others. */
    private boolean isUninterrupted() {
        return !areDefinitionsInterrupted && !isExplicit() && reads.isEmpty();
    }

    /** Records that the client can wait before it sends the next message. */
    void interruptDefinitions() {
        areDefinitionsInterrupted = true;
    }

    /** Lets the next {@link #prepareDefinition} move the uncommitted DDL to the newest catalog. */
    void repeatDefinitionChecks() {
        if (definitions != null) {
            definitions.repeatChecks();
            interruptDefinitions();
        }
    }

    /** Returns the catalog that {@code change} was applied to. */
    Catalog addDefinition(CatalogChange change, Consumer<String> notices) {
        areDefinitionsInterrupted &= definitions != null;
        PendingDefinitions previous =
                definitions != null ? definitions : PendingDefinitions.createEmpty(getNewestCatalog());
        if (tables.hasSnapshot() && change.edit() instanceof RowChange) {
            // The statement has read the snapshot, so only the newest catalog shows its conflict before the commit
            // does.
            previous = previous.rebaseChanges(tables.addTemporaryTables(service.getCatalog()));
        }
        definitions = previous.addChange(change, notices);
        listener.onChangeAdded();
        return previous.catalog();
    }

    /** Counts the text of the current DDL statement, which is retained until the commit repeats it. */
    void recordDefinitionText(String text) {
        if (definitions != null) {
            definitions = definitions.withAddedTextLength(text.length());
        }
    }

    /** Stores the transaction's DDL as one catalog version. */
    void commitDefinitions() {
        flushInserts();
        PendingDefinitions committed = definitions;
        definitions = null;
        completionCount++;
        if (committed == null) {
            return;
        }
        if (committed.tryCommitLocally(service, tables)) {
            listener.onChangesCommitted();
            return;
        }
        Consumer<String> warningSink = message -> warnings.accept(SqlState.WARNING, message);
        long baseVersion;
        try {
            baseVersion = committed.commit(service, tables, reads, isUninterrupted(), warningSink);
        } catch (LivemirrorException error) {
            if (error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
                // The changes can be in effect, so they must not be reported as rolled back.
                listener.onChangesCommitted();
            }
            throw error;
        }
        reads.clear();
        listener.onChangesCommitted();
        committed.requireVisibility(service, baseVersion);
        indexBuilds.waitForIndexes(committed, warningSink);
    }

    /** Returns a number that each commit and rollback raises. */
    long getCompletionCount() {
        return completionCount;
    }

    void commit() {
        try {
            commitDefinitions();
        } catch (RuntimeException exception) {
            rollBack();
            throw exception;
        }
        settings.commitTransaction();
        objects.closePortals(portal -> !portal.isHeld);
        reset();
    }

    /** Keeps the current settings even if the implicit transaction is rolled back. */
    void commitSettings() {
        settings.commitTransaction();
        Savepoint start = savepoints.getFirst();
        savepoints.set(
                0,
                new Savepoint(
                        start.name,
                        settings.getState(),
                        start.portalSequence,
                        start.isReadOnly,
                        start.definitions,
                        start.statementIndex));
    }

    void rollBack() {
        if (status != Status.NONE) {
            restoreSavepoint(0);
            reset();
        }
    }

    void handleError() {
        if (isExplicit()) {
            status = Status.FAILED;
        } else {
            rollBack();
        }
    }

    void createSavepoint(String name) {
        if (savepoints.size() > MAX_SAVEPOINT_COUNT) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can have at most " + MAX_SAVEPOINT_COUNT + " savepoints");
        }
        savepoints.add(new Savepoint(
                name,
                settings.getState(),
                objects.allocateSequence(),
                isReadOnly,
                definitions,
                listener.getStatementIndex()));
    }

    /** Returns the bytes of the settings that only savepoints refer to, and of the table files in memory. */
    @SuppressWarnings("ReferenceEquality")
    long estimateRetainedBytes() {
        long byteCount = SessionTables.measureStagedBytes(
                definitions == null
                        ? tables.getTemporaryTables()
                        : definitions.catalog().getWorkspaces().tables());
        byteCount += insertBuffer == null ? 0 : insertBuffer.getByteCount();
        for (int index = 1; index < savepoints.size(); index++) {
            SessionSettings.State saved = savepoints.get(index).settings;
            byteCount += saved == savepoints.get(index - 1).settings ? 0 : saved.estimateBytes();
        }
        return byteCount;
    }

    void releaseSavepoint(String name) {
        int index = findSavepointIndex(name);
        // As in PostgreSQL, the access mode ends with its subtransaction.
        isReadOnly = savepoints.get(index).isReadOnly;
        savepoints.subList(index, savepoints.size()).clear();
    }

    void rollBackToSavepoint(String name) {
        int index = findSavepointIndex(name);
        restoreSavepoint(index);
        isReadOnly = savepoints.get(index).isReadOnly;
        status = Status.EXPLICIT;
    }

    private int findSavepointIndex(String name) {
        for (int index = savepoints.size() - 1; index > 0; index--) {
            if (savepoints.get(index).name.equals(name)) {
                return index;
            }
        }
        throw new LivemirrorException(
                SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }

    private void restoreSavepoint(int index) {
        Savepoint savepoint = savepoints.get(index);
        savepoints.subList(index + 1, savepoints.size()).clear();
        settings.restoreState(savepoint.settings);
        objects.closePortals(portal -> portal.sequence > savepoint.portalSequence);
        definitions = savepoint.definitions;
        listener.onChangesRolledBack(savepoint.statementIndex);
        insertBuffer = null;
    }

    boolean hasChosenSnapshot() {
        return snapshot != null && snapshot.findCatalog() != null;
    }

    /** Returns the action that lets a query start again on newer definitions. What earlier queries have chosen stays. */
    Runnable prepareRestart() {
        Catalog earlierCatalog = firstCatalog;
        return () -> {
            if (earlierCatalog == null) {
                discardSnapshot();
            } else {
                closeSourceSnapshot();
                needsNewerDefinitions = true;
            }
        };
    }

    /** Lets the next query choose the transaction's snapshot and catalog. */
    void discardSnapshot() {
        closeSourceSnapshot();
        if (tables.hasSnapshot()) {
            tables.setSnapshot(null);
        }
        firstCatalog = null;
        needsNewerDefinitions = false;
    }

    private void closeSourceSnapshot() {
        if (snapshot != null) {
            snapshot.close();
        }
        snapshot = null;
    }

    private void reset() {
        discardSnapshot();
        tables.dropTransactionTables();
        if (!objects.hasPortals()) {
            tables.releaseFiles();
        }
        hasRunQuery = false;
        reads.clear();
        completionCount++;
        savepoints.clear();
        status = Status.NONE;
    }
}
