package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.schema.ColumnFill;
import io.livemirror.connector.runtime.schema.DefinitionChange;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MemberSizes;
import io.livemirror.connector.runtime.schema.PublicationReconciler;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.connector.runtime.schema.RemovedRange;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.schema.UnprovenColumns;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a session's tables, and the log that it must agree with. Callers hold {@link #lock}, and leave no
 * transaction open when they release it. A change of state is saved with the transaction that causes it.
 */
public final class FollowedTables {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowedTables.class);

    /** A new source's leader can move at once, which is no reason for the slower load in chunks. */
    private static final int MAX_INTERRUPTION_COUNT = 3;

    /** The state has each incomplete key, and is written for each transaction that changes one. Above these, a load without chunks is cheaper. */
    private static final int MAX_INCOMPLETE_KEY_COUNT = 16384;

    private static final int MAX_STATE_COUNT_PER_CHUNK = 128;

    /** With more tables than this waiting for a load, several loads end with one write of the state, which has all tables. */
    private static final int MIN_GROUPED_LOAD_COUNT = 16;

    private static final long MAX_GROUP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Work that needs the lock. */
    @FunctionalInterface
    public interface LockedAction {
        void run() throws IOException, SQLException;
    }

    /** Fair, so that a load and a busy stream take turns. */
    public final ReentrantLock lock = new ReentrantLock(true);

    public final LogWriter log;
    public final RowPurger purger;
    public final RevertibleDdl revertibleDdl;
    public final ColumnRetention columnRetention;

    /** Whether the stream is a {@link LoadingStream}. */
    boolean hasTableLoads;

    private final ConnectorContext context;
    private SourceCheckpoint checkpoint;
    private final Map<String, FollowedTable> tablesByName = new TreeMap<>();
    private final Map<Integer, List<FollowedTable>> tablesByOid = new HashMap<>();
    private @Nullable Catalog reconciledCatalog;
    private final SnapshotGuard guard;

    /** Whether the server was promoted after the saved state was written. */
    private final boolean isPromoted;

    /** Whether the server has started after the saved watermark, as it does from a restored copy. */
    private final boolean hasRestarted;

    private boolean hasCheckedProvisionalTables;

    /** See {@link PublicationReconciler.Input}. It stays empty for a database whose log has the DDL. */
    private final Set<Integer> vanishedOids = new HashSet<>();

    /** The reading that the mappings come from, or null before the session's first. */
    private @Nullable PublishedTables reconciledPublication;

    /** A later reading, whose altered tables refuse the snapshots before {@link #guardedMicros}. */
    private @Nullable PublishedTables guardedPublication;

    /** Whether {@link #guardedPublication} can have DDL that the mappings lack. */
    private boolean hasPendingReading;

    private long guardedMicros;

    /** The input of the next reconciliation; see {@link PublicationReconciler.Input}. */
    private Map<Integer, Map<Integer, String>> transientNames = Map.of();

    /** See {@link MappingState}. */
    private int interruptionCount;

    /** The loaded tables that the log and the saved state still have as loading. */
    private final Set<FollowedTable> groupedLoads = new LinkedHashSet<>();

    private long groupStartNanos;
    private boolean hasUnwrittenState;
    private long revision;
    private long heartbeatRevision;
    private volatile long heartbeatMicros;
    private long streamOffset;
    private long heartbeatOffset = -1;
    private long latestMicros;
    /** No lower than the timestamp of any committed transaction. */
    private long committedMicros;

    private long nextPurgeOffset = Long.MAX_VALUE;
    private final AtomicLong requestedOffset = new AtomicLong();
    private volatile @Nullable String error;
    private volatile int unloadedCount;
    private volatile List<RangeDeleter.Job> rangeJobs = List.of();

    FollowedTables(ConnectorContext context, LogWriter log, DatabaseSession.Start start) {
        this.context = context;
        this.log = log;
        checkpoint = start.checkpoint();
        MappingState savedState = start.state();
        purger = new RowPurger(context, this);
        revertibleDdl = new RevertibleDdl(context);
        columnRetention = new ColumnRetention(context, this);
        guard = new SnapshotGuard(context);
        isPromoted = start.isPromoted();
        heartbeatMicros = log.getTimestamp();
        hasRestarted = start.serverStartMicros() > heartbeatMicros;
        // The watermark is just before a transaction that no heartbeat has followed.
        committedMicros = heartbeatMicros + 1;
        hasUnwrittenState = !savedState.identity().equals(checkpoint);
        savedState.tables().forEach((name, mapping) -> tablesByName.put(name, new FollowedTable(mapping)));
        for (FollowedTable table : tablesByName.values()) {
            List<String> lastKey = savedState.loadedKeys().get(table.mapping.tableId());
            table.prefix = lastKey == null ? null : new LoadedPrefix(lastKey);
            table.incompleteKeys.addAll(savedState.incompleteKeys().getOrDefault(table.mapping.tableId(), List.of()));
        }
        interruptionCount = savedState.interruptionCount();
        boolean wasLoading = savedState.tables().values().stream()
                .anyMatch(mapping -> mapping.tableId() != 0 && !mapping.isLoaded() && mapping.problem() == null);
        if (wasLoading && !isResumingLoad() && log.getSavedPosition().offset() != SourceReload.NO_OFFSET) {

            interruptionCount++;
            hasUnwrittenState = true;
        }
    }

    /** Returns a number that changes whenever a mapping or a mirrored table's definition does. */
    public long getRevision() {
        return revision;
    }

    /** Returns the tables that have failed and why, or null. It needs no lock. */
    @Nullable
    String getError() {
        return error;
    }

    /** Returns the number of tables that are waiting for a load or being loaded. It needs no lock. */
    int getUnloadedCount() {
        return unloadedCount;
    }

    /** Returns the position of the transaction or the heartbeat that the stream has reached. */
    public long getStreamOffset() {
        return streamOffset;
    }

    /** Records that a load waits until the stream has passed {@code offset}. It needs no lock. */
    public void requestOffset(long offset) {
        requestedOffset.accumulateAndGet(offset, Math::max);
    }

    /** Returns whether a load or a removal of rows waits for the stream to advance, even if it has no change. */
    public boolean awaitsOffset() {
        return log.getPosition().offset() < requestedOffset.get()
                || nextPurgeOffset != Long.MAX_VALUE
                || !rangeJobs.isEmpty();
    }

    /** Returns the ranges whose rows remain to be deleted. It needs no lock. */
    List<RangeDeleter.Job> getRangeJobs() {
        return rangeJobs;
    }

    /** Returns whether the catalog must follow a change of the mappings. */
    public boolean needsReconciliation() {
        return reconciledCatalog == null;
    }

    public void recordTransientNames(Map<Integer, Map<Integer, String>> namesByOid) {
        transientNames = namesByOid;
        reconciledCatalog = null;
    }

    void finishRange(FollowedTable table, RemovedRange removed) {
        setMapping(
                table,
                table.mapping.withPurges(
                        table.mapping.purges(),
                        table.mapping.removedRanges().stream()
                                .filter(other -> !other.equals(removed))
                                .toList()));
        updateStatus();
    }

    boolean isResumingLoad() {
        return interruptionCount >= MAX_INTERRUPTION_COUNT;
    }

    public long getHeartbeatMicros() {
        return heartbeatMicros;
    }

    /** Returns the mirrored tables that receive the changes which the stream sends for the relation {@code oid}. */
    public List<FollowedTable> findTables(int oid) {
        return tablesByOid.getOrDefault(oid, List.of());
    }

    @Nullable
    FollowedTable findMirroredTable(int tableId) {
        return tablesByName.values().stream()
                .filter(table -> table.mapping.tableId() == tableId)
                .findFirst()
                .orElse(null);
    }

    public Map<Integer, PublishedTable> getSourceTablesByOid() {
        Map<Integer, PublishedTable> sourceTables = new HashMap<>();
        TableMapping.mapByOid(getMappings().values())
                .forEach((oid, mapping) -> sourceTables.put(oid, mapping.source()));
        return sourceTables;
    }

    /** Prepares for the transaction or the heartbeat at {@code offset} with the timestamp {@code micros}. */
    public void advanceTo(long offset, long micros) {
        streamOffset = offset;
        if (offset >= nextPurgeOffset) {
            tablesByName.values().stream()
                    .filter(table -> !table.mapping.purges().isEmpty())
                    .forEach(this::exposeChanges);
            tablesByName.values().forEach(table -> purger.completePurges(table, offset));
            updateStatus();
        }
        log.setTimestamp(micros);
        latestMicros = Math.max(latestMicros, micros);
    }

    public void sendHeartbeat(long sourceMicros) {
        // A commit can overtake a heartbeat. The effects of DDL then have its timestamp, and must become visible too.
        advanceWatermark(revision == heartbeatRevision ? sourceMicros : Math.max(sourceMicros, getNextMicros()));
        heartbeatRevision = revision;
        heartbeatOffset = streamOffset;
    }

    /** A change between two of the stream's transactions must count as later than the first. */
    public void recordChange(FollowedTable table) {
        recordChange(table, null);
    }

    /** {@code decoder} is null unless the change is a streamed row. */
    void recordChange(FollowedTable table, @Nullable ChangeDecoder decoder) {
        table.changeOffset = streamOffset + 1;
        columnRetention.recordChange(table.mapping.tableId(), decoder);
    }

    /** Lets queries see all changes to {@code table} so far, or returns false if that is not possible now. */
    public boolean exposeChanges(FollowedTable table) {
        if (table.changeOffset <= heartbeatOffset) {
            return true;
        }
        if (log.isInTransaction()) {
            if (table.changeOffset > streamOffset
                    || (committedMicros > heartbeatMicros && !log.advanceWatermarkInTransaction(committedMicros))) {
                return false;
            }
            heartbeatMicros = Math.max(heartbeatMicros, committedMicros);
        } else if (committedMicros > heartbeatMicros) {
            advanceWatermark(committedMicros);
            log.setTimestamp(getNextMicros());
        }
        return true;
    }

    @Nullable
    FollowedTable findTableToLoad() {
        return tablesByName.values().stream()
                .filter(FollowedTable::canStartLoad)
                .findFirst()
                .orElse(null);
    }

    /** Follows the differences between the source's tables, the mirrored tables and the mappings. {@code isAhead} is whether the stream precedes all of them. */
    public void reconcileTables(
            PublishedTables publication, MemberSizes sizes, boolean isStreamCurrent, boolean isAhead) {
        invalidateProvisionalTables(publication, sizes);
        ColumnFiller filler = new ColumnFiller(context, this);
        PublicationReconciler.Input input = createInput(publication, sizes, isStreamCurrent, filler);
        Catalog catalog = context.catalogs().getCatalog();
        reconciledCatalog = catalog;
        CatalogEditor trial = new CatalogEditor(catalog);
        Map<String, Result> results = reconcileCatalog(input, trial, isAhead);
        if (!trial.getCatalog().equals(catalog)) {
            catalog = context.catalogs().update(editor -> {
                guard.requireUnfinished(editor.getCatalog());
                reconciledCatalog = editor.getCatalog();
                results.clear();
                results.putAll(reconcileCatalog(input, editor, isAhead));
            });
        }
        reconciledPublication = publication;
        transientNames = Map.of();
        if (!keepsRows(results)) {
            revertibleDdl.recordEffect();
        }
        applyResults(results, catalog, filler);
        updateStatus();
    }

    /**
     * Returns whether the mappings can follow {@code part} before {@code whole}. Each table that has an earlier definition in {@code part}
     * must be loaded, and the catalog must have none of its later DDL, which would be undone.
     */
    public boolean canRetainTables(PublishedTables part, PublishedTables whole, MemberSizes sizes) {
        Set<PublishedTable> currentTables =
                new HashSet<>(AffectedTables.mapTablesByOid(whole).values());
        Set<Integer> retainedOids = part.tables().stream()
                .filter(table -> !currentTables.contains(table))
                .map(PublishedTable::oid)
                .collect(Collectors.toSet());
        List<TableMapping> mappings = getMappings().values().stream()
                .filter(mapping -> mapping.tableId() != 0
                        && retainedOids.contains(mapping.source().oid()))
                .toList();
        if (mappings.stream().anyMatch(mapping -> !mapping.isLoaded())) {
            return false;
        }
        Catalog catalog = context.catalogs().getCatalog();
        CatalogEditor trial = new CatalogEditor(catalog);
        PublicationReconciler.reconcileTables(createInput(part, sizes, false, (_, _) -> false), trial);
        Catalog after = trial.getCatalog();
        return catalog.bindings().origins().entrySet().stream().allMatch(entry -> {
            int tableId = entry.getKey();
            TableBinding oldBinding = entry.getValue().findBinding(context.sourceId());
            TableBinding binding = after.bindings().getOrigin(tableId).findBinding(context.sourceId());
            return mappings.stream().anyMatch(mapping -> mapping.tableId() == tableId)
                    ? Objects.equals(binding, oldBinding)
                            && Objects.equals(
                                    after.tables().get(tableId),
                                    catalog.tables().get(tableId))
                    : oldBinding == null || binding != null;
        });
    }

    private PublicationReconciler.Input createInput(
            PublishedTables publication, MemberSizes sizes, boolean isStreamCurrent, ColumnFill.Preparer filler) {
        Map<Integer, Boolean> irreplaceable = new HashMap<>();
        Map<List<Object>, Map<Integer, Long>> valueCounts = new HashMap<>();
        return new PublicationReconciler.Input(
                context.sourceId(),
                publication,
                sizes,
                getMappings(),
                reconciledCatalog,
                transientNames,
                context::getReloadCount,
                tableId -> irreplaceable.computeIfAbsent(tableId, context.mirror()::hasIrreplaceableRows),
                (table, sourceName, columnId) -> valueCounts.computeIfAbsent(
                        List.of(table, sourceName, columnId),
                        _ -> context.mirror().countValues(table, sourceName, columnId)),
                context.mirror()::hasOnlyValidValues,
                new ColumnCopyFinder(context, this),
                filler,
                isStreamCurrent,
                vanishedOids,
                this::getNextMicros);
    }

    /** Like {@link #reconcileTables}, for definitions that hold exactly at the stream's position and time. */
    public void reconcileAtStreamPosition(PublishedTables publication) {
        reconcileTables(
                publication,
                new MemberSizes(Set.of(), Set.of(), streamOffset, getNextMicros(), Map.of(), Set.of()),
                true,
                false);
    }

    /** See {@link AffectedTables#listDiscardedMappings}. */
    public boolean mayDiscardValues(PublishedTables publication) {
        return !createAffectedTables(context.catalogs().getCatalog())
                .listDiscardedMappings(publication)
                .isEmpty();
    }

    /** Returns whether {@code publication} can discard the stored values of the relation {@code oid}. */
    public boolean mayDiscardValues(PublishedTables publication, int oid) {
        List<TableMapping> discarded =
                createAffectedTables(context.catalogs().getCatalog()).listDiscardedMappings(publication);
        return findTables(oid).stream().anyMatch(table -> discarded.contains(table.mapping));
    }

    /** The catalog must not lose values to {@code publication} while the log can still lose the transactions before that DDL. */
    public void saveChangesBefore(PublishedTables publication) {
        if (mayDiscardValues(publication)) {
            // Once a part of the open transaction is emitted, exposeChanges can no longer do this.
            if (log.isInTransaction()
                    && committedMicros > heartbeatMicros
                    && log.advanceWatermarkInTransaction(committedMicros)) {
                heartbeatMicros = committedMicros;
            }
            log.flushAndWait();
        }
    }

    /** See {@link AffectedTables#listRetainingTables}. */
    public List<PublishedTable> listRetainingTables(PublishedTables publication, Map<String, TableMapping> mappings) {
        return new AffectedTables(context.catalogs().getCatalog(), context.sourceId(), mappings)
                .listRetainingTables(publication);
    }

    /** Returns whether the watermark may pass the transactions so far, if {@code publication} has all DDL up to them. */
    public boolean isGuardedAgainst(PublishedTables publication) {
        return (reconciledPublication != null && reconciledPublication.hasSameTables(publication))
                || (guardedPublication != null
                        && guardedPublication.hasSameTables(publication)
                        && getNextMicros() < guardedMicros);
    }

    /** Makes the tables that {@code publication} alters refuse the snapshots so far, without changing a mapping. */
    public void guardTables(PublishedTables publication, MemberSizes sizes) {
        guardedPublication = publication;
        hasPendingReading = true;
        guardedMicros = getMicrosAfter(sizes.micros());
        Catalog catalog = context.catalogs().getCatalog();
        Set<Integer> affectedIds = findAffectedIds(catalog, publication, sizes);
        List<DefinitionChange> changes = listDefinitionChanges(catalog, publication, sizes);
        if (affectedIds.stream().anyMatch(tableId -> guard.isValidBefore(catalog, tableId, guardedMicros))) {
            context.catalogs()
                    .update(editor -> guard.guardChanges(
                            editor,
                            editor.getCatalog(),
                            affectedIds,
                            changes,
                            guardedMicros,
                            DefinitionChange.State.PENDING));
        }
    }

    /** Records that the reading which is reconciled next is no older than the one of {@link #guardTables}. */
    public void clearPendingReading() {
        hasPendingReading = false;
    }

    /** Handles the changes of a relation that was gone at {@code micros}, and that a table can have included until then. */
    public void guardAgainstRelation(
            String schemaName, String name, RowShape shape, Set<Long> parentOids, long micros) {
        revertibleDdl.recordEffect();
        guard.raiseValidFrom(
                createAffectedTables(context.catalogs().getCatalog())
                        .findIncludingIds(schemaName, name, shape, parentOids),
                getMicrosAfter(micros));
    }

    /** Makes the tables that are or include one of the relations {@code oids} refuse the snapshots up to {@code micros}. */
    public void guardParents(Set<Long> oids, long micros) {
        revertibleDdl.recordEffect();
        guard.raiseValidFrom(
                tablesByName.values().stream()
                        .filter(table -> Arrays.stream(table.mapping.source().listRelationOids())
                                .anyMatch(oids::contains))
                        .map(table -> table.mapping.tableId())
                        .toList(),
                micros + 1);
    }

    /** Discards the table's rows, so that queries on it fail until it is loaded again. */
    public void invalidateTable(FollowedTable table, String cause) {
        revertibleDdl.recordEffect();
        if (table.mapping.isLoaded()) {
            guard.announceReloads(List.of(table.mapping.tableId()));
        }
        table.cancelLoad();
        setPrefix(table, null);
        table.invalidationCount++;
        groupedLoads.remove(table);
        LOGGER.info(
                "Table {} of source {} must be loaded: {}",
                table.mapping.source().formatName(),
                context.sourceName(),
                cause);
        if (table.schema != null) {
            log.getTransaction().beginLoad(table.schema);
        }
        setMapping(table, table.mapping.withLoaded(false));
        updateStatus();
    }

    /** The message can quote a row's values, so it goes to {@code system.sources} and not to the log. */
    public void failTable(FollowedTable table, String message) {
        table.recordFailure(message);
        invalidateTable(table, "it failed, and system.sources has the cause");
    }

    /** Ends a load whose saved chunks, if it has any, stay right. */
    void failLoad(FollowedTable table, String message) {
        if (table.prefix == null) {
            failTable(table, message);
        } else {
            table.cancelLoad();
            table.recordFailure(message);
            updateStatus();
        }
    }

    /** Records that the open transaction completes the table's rows up to {@code lastKey}. */
    void extendPrefix(FollowedTable table, List<String> lastKey) {
        setPrefix(table, new LoadedPrefix(lastKey));
        table.clearFailure();
        updateStatus();
    }

    /** Records that the open transaction changes the table's incomplete keys. */
    void recordIncompleteKeys(FollowedTable table, LoadedPrefix prefix) {
        hasUnwrittenState = true;
        prefix.incompleteChangeOffsets.add(streamOffset);
        if (table.incompleteKeys.size() > MAX_INCOMPLETE_KEY_COUNT
                || prefix.incompleteChangeOffsets.size() > MAX_STATE_COUNT_PER_CHUNK) {
            throw ChangeDecoder.createIncompleteRowError();
        }
    }

    private void setPrefix(FollowedTable table, @Nullable LoadedPrefix prefix) {
        hasUnwrittenState |= !Objects.equals(table.prefix, prefix);
        table.prefix = prefix;
        if (prefix == null) {
            table.incompleteKeys.clear();
        }
    }

    /** Keeps queries on {@code table} off the snapshots up to {@code micros}, which can have values of later transactions. */
    public void refuseEarlierSnapshots(FollowedTable table, long micros) {
        revertibleDdl.recordEffect();
        if (table.load != null && !table.load.isChunked()) {
            table.loadLookupMicros = micros;
        } else {
            guard.raiseValidFrom(List.of(table.mapping.tableId()), getMicrosAfter(micros));
        }
    }

    public void completeLoad(FollowedTable table, TableSchema schema) {
        if (table.loadLookupMicros != 0) {
            guard.raiseValidFrom(List.of(schema.id()), getMicrosAfter(table.loadLookupMicros));
            table.loadLookupMicros = 0;
        }
        boolean isGrouped =
                hasTableLoads && !hasUnwrittenState && table.prefix == null && unloadedCount > MIN_GROUPED_LOAD_COUNT;
        groupStartNanos = groupedLoads.isEmpty() ? System.nanoTime() : groupStartNanos;
        groupedLoads.add(table);
        table.load = null;
        table.isInterrupted = false;
        table.requiresWholeLoad = false;
        interruptionCount = 0;
        setPrefix(table, null);
        table.clearFailure();
        setMapping(table, table.mapping.withLoaded(true));
        updateStatus();
        if (isGrouped) {
            hasUnwrittenState = false;
        } else {
            endGroupedLoads();
        }
    }

    private void endGroupedLoads() {
        for (FollowedTable table : groupedLoads) {
            recordChange(table);
            if (table.schema != null) {
                log.getTransaction().endLoad(table.schema);
            }
        }
        groupedLoads.clear();
    }

    /** Runs {@code action} as one transaction between the source's own. If it fails, the session ends. */
    public void runLocked(SessionScope scope, LockedAction action) throws IOException, SQLException {
        lock.lock();
        try {
            scope.requireActive();
            action.run();
            commit(log.getPosition().offset());
        } catch (IOException | SQLException | RuntimeException | Error failure) {
            scope.endScope(failure);
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    public SourceCheckpoint getCheckpoint() {
        return checkpoint;
    }

    /** Makes the next commit save {@code next} atomically with its offset. A new value costs a write to the object store. */
    public void setCheckpoint(SourceCheckpoint next) {
        hasUnwrittenState |= !next.equals(checkpoint);
        checkpoint = next;
    }

    /** Commits any open transaction, and records that the stream continues after {@code offset}. */
    public void commit(long offset) throws IOException {
        if (!groupedLoads.isEmpty() && (hasUnwrittenState || System.nanoTime() - groupStartNanos > MAX_GROUP_NANOS)) {
            endGroupedLoads();
            hasUnwrittenState = true;
        }
        long stateId = log.getPosition().stateId();
        if (hasUnwrittenState) {
            stateId = writeState();
            hasUnwrittenState = false;
        }
        if (log.isInTransaction()) {
            committedMicros = getNextMicros();
        }
        columnRetention.recordCommit();
        log.commit(new SenderPosition(offset, stateId));
    }

    /** Lets the next session find the definitions that the catalog has, even if the open transaction never ends. */
    public void storeUnsavedState() throws IOException {
        if (hasUnwrittenState) {
            writeState();
        }
    }

    private long writeState() throws IOException {
        return context.store()
                .writeState(
                        new MappingState(
                                checkpoint, getMappings(), getLoadedKeys(), getIncompleteKeys(), interruptionCount),
                        log.getPosition().stateId());
    }

    /** The DDL has committed at an unknown time before the reading, so an altered table refuses the snapshots up to it. */
    private Map<String, Result> reconcileCatalog(
            PublicationReconciler.Input input, CatalogEditor editor, boolean isAhead) {
        Catalog before = editor.getCatalog();
        Set<Integer> affectedIds = findAffectedIds(before, input.publication(), input.sizes());
        Map<String, Result> results = PublicationReconciler.reconcileTables(input, editor);
        List<DefinitionChange> changes = listDefinitionChanges(before, input.publication(), input.sizes());
        changes.removeIf(change -> !change.keepsRows(results));
        guard.guardChanges(
                editor,
                before,
                affectedIds,
                changes,
                getMicrosAfter(input.sizes().micros()),
                hasPendingReading ? DefinitionChange.State.APPLIED_BEFORE_PENDING_DDL : DefinitionChange.State.APPLIED);
        revertibleDdl.updateEntries(editor, before, isAhead, heartbeatMicros);
        columnRetention.retainColumns(editor, before);
        return results;
    }

    /** Returns whether applying {@code results} adds nothing to the log. */
    private boolean keepsRows(Map<String, Result> results) {
        return results.size() == tablesByName.size()
                && results.entrySet().stream().allMatch(entry -> {
                    FollowedTable table = tablesByName.get(entry.getKey());
                    TableMapping mapping = entry.getValue().mapping();
                    return table != null
                            && mapping.tableId() == table.mapping.tableId()
                            && mapping.isLoaded() == table.mapping.isLoaded()
                            && !mapping.source().skipsChanges()
                            && mapping.purges().equals(table.mapping.purges())
                            && entry.getValue().fills().isEmpty();
                });
    }

    /**
     * An effect of DDL is provisional until the stream has passed its reading, because the saved position proves only the
     * history before it. After a promotion or a restore, the server can lack that DDL. Only the session's first call has an effect.
     */
    public void invalidateProvisionalTables(PublishedTables publication, MemberSizes sizes) {
        if (hasCheckedProvisionalTables) {
            return;
        }
        hasCheckedProvisionalTables = true;
        if (publication.findDatabaseOids() != null) {
            vanishedOids.addAll(getSourceTablesByOid().keySet());
            vanishedOids.removeAll(AffectedTables.mapTablesByOid(publication).keySet());
        }
        Catalog catalog = context.catalogs().getCatalog();
        AffectedTables affected = createAffectedTables(catalog);
        Set<Integer> alteredIds = affected.findAlteredIds(publication, sizes);
        // A missing table or column cannot be the reversal of lost DDL unless the table is provisional.
        alteredIds.removeAll(affected.findDroppingIds(publication, sizes));
        for (FollowedTable table : tablesByName.values()) {
            int tableId = table.mapping.tableId();
            boolean isProvisional = guard.getLatestChangeMicros(catalog, tableId) > heartbeatMicros + 1;
            boolean isInDoubt = isProvisional ? isPromoted || hasRestarted : isPromoted && alteredIds.contains(tableId);
            if ((table.mapping.isLoaded() || table.prefix != null) && isInDoubt) {
                table.schema = findSchema(catalog, tableId);
                invalidateTable(table, "the server may lack DDL that the mirror has applied");
            }
        }
    }

    private Set<Integer> findAffectedIds(Catalog catalog, PublishedTables publication, MemberSizes sizes) {
        AffectedTables affected = createAffectedTables(catalog);
        Set<Integer> tableIds = affected.findAlteredIds(publication, sizes);
        tableIds.addAll(affected.findUnmappedIds(publication));
        return tableIds;
    }

    /** Omits a table that another table of the source can fill from now on. */
    private List<DefinitionChange> listDefinitionChanges(
            Catalog catalog, PublishedTables publication, MemberSizes sizes) {
        AffectedTables affected = createAffectedTables(catalog);
        List<DefinitionChange> changes = affected.listDefinitionChanges(publication, sizes);
        Set<Integer> unmappedIds = changes.isEmpty() ? Set.of() : affected.findUnmappedIds(publication);
        changes.removeIf(change -> unmappedIds.contains(change.mapping().tableId()));
        return changes;
    }

    private AffectedTables createAffectedTables(Catalog catalog) {
        return new AffectedTables(catalog, context.sourceId(), getMappings());
    }

    /** Returns the first snapshot after both {@code sourceMicros} and the open transaction. */
    private long getMicrosAfter(long sourceMicros) {
        return Math.max(sourceMicros, getNextMicros()) + 1;
    }

    private void advanceWatermark(long micros) {
        log.sendHeartbeat(micros);
        heartbeatMicros = Math.max(heartbeatMicros, micros);
    }

    public Map<String, TableMapping> getMappings() {
        Map<String, TableMapping> mappings = new TreeMap<>();
        tablesByName.forEach((name, table) -> mappings.put(name, table.mapping));
        return mappings;
    }

    private Map<Integer, List<String>> getLoadedKeys() {
        Map<Integer, List<String>> keys = new TreeMap<>();
        for (FollowedTable table : tablesByName.values()) {
            if (table.prefix != null) {
                keys.put(table.mapping.tableId(), table.prefix.lastKey);
            }
        }
        return keys;
    }

    private Map<Integer, List<List<String>>> getIncompleteKeys() {
        return tablesByName.values().stream()
                .filter(table -> !table.incompleteKeys.isEmpty())
                .collect(
                        Collectors.toMap(table -> table.mapping.tableId(), table -> List.copyOf(table.incompleteKeys)));
    }

    /** Returns an upper bound of the timestamp that the log gives the open transaction, or one that begins now. */
    long getNextMicros() {
        return Math.max(latestMicros, heartbeatMicros + 1);
    }

    private void applyResults(Map<String, Result> results, Catalog catalog, ColumnFiller filler) {
        Map<Integer, FollowedTable> unmapped = new HashMap<>();
        tablesByName.values().forEach(table -> unmapped.put(table.mapping.tableId(), table));
        Map<String, TableMapping> oldMappings = getMappings();
        tablesByName.clear();
        tablesByOid.clear();
        revision++;
        results.forEach((name, result) -> {
            TableMapping mapping = result.mapping();
            FollowedTable previous = unmapped.remove(mapping.tableId());
            FollowedTable table = previous == null ? new FollowedTable(mapping) : previous;
            boolean keepsState =
                    previous != null && result.reloadCause() == null && canContinueLoad(table.mapping, mapping);
            table.mapping = mapping;
            table.schema = findSchema(catalog, mapping.tableId());
            table.columnProblem = findColumnProblem(catalog, mapping.tableId());
            tablesByName.put(name, table);
            if (mapping.source().skipsChanges()) {
                // An earlier guard can have refused only the scans of single columns.
                guardedPublication = null;
            } else if (table.schema != null && mapping.problem() == null) {
                mapping.source()
                        .getStreamedOids()
                        .forEach(oid -> tablesByOid
                                .computeIfAbsent(oid.intValue(), _ -> new ArrayList<>())
                                .add(table));
            }
            if (table.schema != null && !result.fills().isEmpty()) {
                try {
                    recordChange(table);
                    filler.applyFills(table.schema, result.fills());
                } catch (LivemirrorException exception) {
                    failTable(table, exception.getMessage());
                }
            }
            if (table.schema != null && !mapping.isLoaded() && !keepsState) {
                table.clearFailure();
                invalidateTable(
                        table,
                        Objects.requireNonNullElse(
                                mapping.problem(),
                                Objects.requireNonNullElse(result.reloadCause(), "its definition changed")));
            }
        });
        unmapped.forEach((tableId, table) -> {
            groupedLoads.remove(table);
            table.cancelLoad();
            TableSchema schema = findSchema(catalog, tableId);
            if (schema != null) {
                log.getTransaction().beginLoad(schema);
                log.getTransaction().endLoad(schema);
            }
        });
        hasUnwrittenState |= !oldMappings.equals(getMappings());
        Set<Long> oldPurgeOffsets = oldMappings.values().stream()
                .flatMap(mapping -> mapping.purges().stream())
                .map(Purge::lsn)
                .collect(Collectors.toSet());
        for (FollowedTable table : tablesByName.values()) {
            table.mapping.purges().stream()
                    .filter(purge -> !oldPurgeOffsets.contains(purge.lsn()))
                    .forEach(purge -> purger.deleteRows(table, purge.condition()));
        }
    }

    /** A {@link TableLoad} reads the columns that the table had at its start, but a stream that carries the rows follows each change. */
    private boolean canContinueLoad(TableMapping old, TableMapping mapping) {
        return !old.isLoaded()
                && (!hasTableLoads
                        || (old.layouts().equals(mapping.layouts())
                                && old.source()
                                        .listKeyColumns()
                                        .equals(mapping.source().listKeyColumns())
                                && old.staleColumnIds().equals(mapping.staleColumnIds())))
                && Objects.equals(old.problem(), mapping.problem());
    }

    void setMapping(FollowedTable table, TableMapping mapping) {
        hasUnwrittenState |= !mapping.equals(table.mapping);
        if (!mapping.removedRanges().equals(table.mapping.removedRanges())) {
            reconciledCatalog = null;
        }
        table.mapping = mapping;
        revision++;
    }

    private @Nullable String findColumnProblem(Catalog catalog, int tableId) {
        TableOrigin origin = catalog.bindings().getOrigin(tableId);
        return Objects.requireNonNullElse(origin.findBinding(context.sourceId()), TableBinding.NONE).columns().stream()
                .filter(column ->
                        column.problem() != null && origin.sourceColumnNames().containsValue(column.name()))
                // A staged source that lacks a column can still replace the sources that have it.
                .filter(column -> !UnprovenColumns.isMissing(column))
                .map(column -> "column \"" + column.name() + "\" " + column.problem())
                .findFirst()
                .orElse(null);
    }

    private static @Nullable TableSchema findSchema(Catalog catalog, int tableId) {
        TableDefinition definition = catalog.tables().get(tableId);
        return definition == null ? null : definition.schema();
    }

    private void updateStatus() {
        StringBuilder errors = new StringBuilder();
        int count = 0;
        List<RangeDeleter.Job> jobs = new ArrayList<>();
        nextPurgeOffset = Long.MAX_VALUE;
        for (FollowedTable table : tablesByName.values()) {
            String message = table.mapping.problem() != null
                    ? table.mapping.problem()
                    : table.failure != null ? table.failure : table.columnProblem;
            table.mapping.purges().forEach(purge -> nextPurgeOffset = Math.min(nextPurgeOffset, purge.lsn()));
            for (RemovedRange removed : table.mapping.removedRanges()) {
                jobs.add(new RangeDeleter.Job(table, Objects.requireNonNull(table.schema), removed));
            }
            if (message != null) {
                errors.append(errors.isEmpty() ? "table " : "; table ")
                        .append(table.mapping.source().formatName())
                        .append(": ")
                        .append(message);
            }
            count += table.schema != null && !table.mapping.isLoaded() ? 1 : 0;
        }
        error = errors.isEmpty() ? null : errors.toString();
        unloadedCount = count;
        rangeJobs = jobs;
    }
}
