package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.CatalogVersion;
import io.livemirror.connector.postgres.source.ColumnHistory;
import io.livemirror.connector.postgres.source.DdlLocks;
import io.livemirror.connector.postgres.source.DefaultSampler;
import io.livemirror.connector.postgres.source.EnumLabels;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.ObjectNames;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.TableLocks;
import io.livemirror.connector.postgres.source.TransientMemberDetector;
import io.livemirror.connector.postgres.source.XidSnapshot;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MemberSizes;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.RevertibleDdl;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.UnpublishedTableRecorder;
import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the source's catalog, which shows only that DDL has committed between two readings, and not where. So no batch
 * reaches the log before a reading that follows all of it, and a table that such a reading finds altered refuses the
 * snapshots up to that reading (journal/bugs/b5-ddl-position.md).
 */
final class SchemaWatcher {
    private static final long VISIBILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int MAX_DEFERRED_READING_COUNT = 16;
    private static final int MAX_UNPUBLISHED_READING_COUNT = 8;

    private final PostgresContext context;
    private final FollowedTables tables;
    private final SessionScope scope;
    /** Reads are serialized on this connection's monitor and numbered, so that an older one never undoes a newer one. */
    private final SourceConnection connection;

    private final PublicationReader reader;
    private final TransientMemberDetector memberDetector;
    private final UnpublishedTableRecorder unpublishedTables;

    /** What the readings have detected since the log's last batch. */
    private final Queue<TransientMemberDetector.Detection> detections = new ConcurrentLinkedQueue<>();

    /** The tables of the last reading that the stream has passed. */
    private List<PublishedTable> passedTables = List.of();

    private volatile long retainedBytes;
    private volatile int awaitedXid;
    /** A position after the last reading that differed from the one before it. */
    private long changeLsn = Long.MAX_VALUE;

    private long readCount;
    private long appliedCatalogVersion;
    private @Nullable Reading latest;
    private @Nullable Reading applied;

    /**
     * The readings, from one that can discard stored values on, which the stream has not passed. It can end before their DDL, and
     * FINISH FORCE could not restore those values. So each waits until the stream has passed it; see {@link #tryPrecedeReading}.
     */
    private final Deque<Reading> deferredReadings = new ArrayDeque<>();

    /** The transient names in the skipped changes, for the first deferred reading. */
    private final Map<Integer, Map<Integer, String>> deferredNames = new HashMap<>();

    /** The number of deferred readings that were applied since the last published heartbeat. */
    private int unpublishedReadingCount;

    /** The stream's messages while its own thread applies readings, and otherwise null. */
    private @Nullable MessageQueue streamMessages;

    private int streamXid;
    private long boundaryLsn;
    private long boundaryMicros;

    /** The newest reading that the log's batches rely on. It is applied at the next heartbeat. */
    private @Nullable Reading checked;

    /** Whether the stream has passed {@link #checked}. */
    private boolean isCheckDue;

    /** The streamed transactions that {@link #checked} does not include. */
    private final Set<Integer> uncheckedXids = new HashSet<>();

    /** Whether the last check met a commit that was not visible yet, as most do under synchronous replication. */
    private boolean hasSlowCommits;

    /** A partial reading has earlier definitions of some tables, so it has no position. */
    private record Reading(long number, Publication publication, boolean isPartial)
            implements RevertibleDdl.ReadingPosition {
        @Override
        public boolean includesTransaction(long xid) {
            return !isPartial && publication.version().snapshot().includesTransaction((int) xid);
        }

        @Override
        public boolean followsBoundary(long lsn, long micros) {
            return !isPartial && publication.version().followsBoundary(lsn, micros);
        }
    }

    SchemaWatcher(
            PostgresContext context,
            FollowedTables tables,
            SessionScope scope,
            SourceConnection connection,
            PublicationReader reader) {
        this.context = context;
        this.tables = tables;
        this.scope = scope;
        this.connection = connection;
        this.reader = reader;
        unpublishedTables = new UnpublishedTableRecorder(context.source(), new TableLookup(connection));
        memberDetector = new TransientMemberDetector(context.slot().name());
    }

    /** Follows or defers any DDL so far, in a transaction of its own. The stream continues while the catalog is read. */
    void pollCatalog() throws SQLException, IOException {
        Reading reading = readPublication();
        tables.runLocked(scope, () -> {
            if (applied == null) {
                resumeSavedDefinitions(reading);
            }
            followReading(reading, isAheadOfStream());
        });
    }

    /** Defers the session's {@code first} reading if it can discard stored values, and keeps the last definitions of their tables. */
    private void resumeSavedDefinitions(Reading first) throws SQLException, IOException {
        if (!tables.mayDiscardValues(first.publication)) {
            return;
        }
        tables.invalidateProvisionalTables(first.publication, measureMembers(first.publication));
        boolean isResumed = tryApplyPart(first, tables.getMappings(), true);
        // The catalog can have DDL that the log lacks. The session that applied it has stored its definitions.
        Iterator<MappingState> states = isResumed
                ? Collections.emptyIterator()
                : context.source()
                        .store()
                        .listStatesAfter(tables.log.getSavedPosition().stateId())
                        .reversed()
                        .iterator();
        while (!isResumed && states.hasNext()) {
            isResumed = tryApplyPart(first, states.next().tables(), true);
        }
        if (isResumed) {
            checked = first;
            deferredReadings.add(first);
        }
    }

    /** Applies {@code reading} with the definitions of {@code mappings} for the tables whose values it can discard, if that is possible. */
    private boolean tryApplyPart(Reading reading, Map<String, TableMapping> mappings, boolean isAhead)
            throws SQLException {
        return tryApplyPart(reading, mappings, Map.of(), isAhead);
    }

    /** {@code replacements} has, by OID, the definitions that replace some of the retained ones. */
    private boolean tryApplyPart(
            Reading reading,
            Map<String, TableMapping> mappings,
            Map<Integer, PublishedTable> replacements,
            boolean isAhead)
            throws SQLException {
        Publication whole = reading.publication;
        List<PublishedTable> retained = tables.listRetainingTables(whole, mappings);
        Set<Integer> oids = retained.stream().map(PublishedTable::oid).collect(Collectors.toSet());
        Publication part = new Publication(
                retained,
                whole.partitions().stream()
                        .filter(table -> !oids.contains(table.oid()))
                        .toList(),
                whole.defaultsByOid(),
                whole.version(),
                whole.databaseOids());
        if (!tables.canRetainTables(part, whole, measureMembers(part))) {
            return false;
        }
        Publication replaced = new Publication(
                retained.stream()
                        .map(table -> replacements.getOrDefault(table.oid(), table))
                        .toList(),
                part.partitions(),
                part.defaultsByOid(),
                part.version(),
                part.databaseOids());
        applyReading(new Reading(applied == null ? 0 : applied.number, replaced, true), isAhead);
        return true;
    }

    /**
     * Returns whether the log may have the heartbeat that the stream has reached. A client that waits for it expects the earlier DDL,
     * which can be deferred. Continual drops must not stop the watermark, so {@link #guardBatch} alone covers some of them.
     */
    boolean admitHeartbeat() {
        if (!deferredReadings.isEmpty()
                && !Objects.requireNonNull(applied).followsBoundary(boundaryLsn, boundaryMicros)
                && unpublishedReadingCount < MAX_UNPUBLISHED_READING_COUNT) {
            return false;
        }
        unpublishedReadingCount = 0;
        return true;
    }

    /** Applies {@code reading}, or only the changes to the mirrored tables if it must wait. */
    private void followReading(Reading reading, boolean isAhead) throws SQLException {
        applyReading(applied != null && deferReading(reading) ? applied : reading, isAhead);
    }

    /** Returns whether {@code reading} must wait. */
    private boolean deferReading(Reading reading) {
        Reading previous = Objects.requireNonNullElse(deferredReadings.peekLast(), applied);
        // The stream's own reading includes the DDL of those above the limit.
        if (reading.number > previous.number
                && deferredReadings.size() < MAX_DEFERRED_READING_COUNT
                && !previous.publication.hasSameTables(reading.publication)
                && (!deferredReadings.isEmpty()
                        || tables.mayDiscardValues(reading.publication)
                        || (streamMessages == null && hasNewMembers(reading.publication)))) {
            deferredReadings.add(reading);
        }
        return !deferredReadings.isEmpty();
    }

    /** Only the stream can prove that such a member has brought no rows, which spares its table a reload. */
    private boolean hasNewMembers(Publication publication) {
        Map<Integer, PublishedTable> knownTables = tables.getSourceTablesByOid();
        return publication.tables().stream()
                .anyMatch(table ->
                        !NewMemberVerifier.listNewMembers(knownTables, table).isEmpty());
    }

    /** Waits until a reading has the DDL of transaction {@code xid} and all earlier ones. The caller holds the lock. */
    void waitForReading(int xid) throws SQLException, InterruptedException {
        checkCatalog(xid);
    }

    /**
     * Follows the DDL that the mappings need for the changes of {@code relation} from transaction {@code xid} on, and for {@code
     * condition}. {@code messages} follow the change. The caller holds the lock.
     */
    void includeRelation(StreamedRelation relation, int xid, BooleanSupplier condition, MessageQueue messages)
            throws SQLException, IOException, InterruptedException {
        long revision = tables.getRevision();
        streamMessages = messages;
        while (!includesTransaction(applied, xid)) {
            if (deferredReadings.isEmpty()) {
                Reading reading = readPrecedingDdl(xid);
                if (!deferReading(reading)) {
                    applyReading(reading, false);
                    break;
                }
            }
            Reading next = deferredReadings.getFirst();
            if (next.includesTransaction(xid) && tryPrecedeReading(next, relation, xid, condition, messages)) {
                break;
            }
            applyReading(next, false);
        }
        streamMessages = null;
        if (tables.getRevision() != revision) {
            tables.storeUnsavedState();
        }
    }

    /**
     * Prepares the mappings for a change that precedes the deferred reading {@code next}, without discarding a value for DDL that the
     * connector has not received. Returns false if it has received all such DDL of {@code next}, which must then be applied.
     */
    private boolean tryPrecedeReading(
            Reading next, StreamedRelation relation, int xid, BooleanSupplier condition, MessageQueue messages)
            throws SQLException {
        if (canPrecede(relation, condition, next)) {
            return true;
        }
        boolean discardsValues = tables.mayDiscardValues(next.publication, relation.oid);
        Map<Integer, PublishedTable> intermediateTables =
                discardsValues ? relation.deriveIntermediateTables(tables, next.publication, messages) : Map.of();
        if ((!discardsValues || !intermediateTables.isEmpty())
                && tryApplyPart(next, tables.getMappings(), intermediateTables, false)
                && canPrecede(relation, condition, next)) {
            return true;
        }
        if (!tables.mayDiscardValues(next.publication)
                || messages.prefetchThrough(next.publication.version().lsn())) {
            return false;
        }
        Map<String, TableMapping> retained = tables.getMappings();
        boolean hasReceivedDdl = false;
        for (FollowedTable table : tables.findTables(relation.oid)) {
            if (hasReceivedDdl(table.getMapping(), next, relation, xid, messages)) {
                hasReceivedDdl |= retained.values().remove(table.getMapping());
            }
        }
        if (!hasReceivedDdl || !tryApplyPart(next, retained, false) || !canPrecede(relation, condition, next)) {
            skipChanges(relation, xid, next.publication);
        }
        return true;
    }

    /** Returns whether the connector has received the commit of the DDL that {@code next} has for the columns of {@code mapping}. */
    private boolean hasReceivedDdl(
            TableMapping mapping, Reading next, StreamedRelation relation, int xid, MessageQueue messages)
            throws SQLException {
        PublishedTable later = AffectedTables.mapTablesByOid(next.publication)
                .get(mapping.source().oid());
        if (later == null || !relation.describesLaterTable(mapping, later)) {
            return false;
        }
        ColumnHistory history = readColumnHistory(later.oid());
        return messages.prefetchCommit()
                || mapping.source().columns().stream()
                        .allMatch(column -> later.findColumn(column.number()) != null
                                || history.isDroppedByOlderTransaction(column.number(), xid));
    }

    /** Stops the changes to the tables that include {@code relation} now or in {@code later}. They keep their rows until it reloads them. */
    private void skipChanges(StreamedRelation relation, int xid, Publication later) throws SQLException {
        deferredNames.putAll(relation.findTransientNames(tables, this, xid, later));
        Publication current = getAppliedPublication();
        Set<Integer> oids = Stream.of(current, later)
                .flatMap(publication -> publication.tables().stream())
                .filter(table -> table.hasRelation(relation.oid))
                .map(PublishedTable::oid)
                .collect(Collectors.toSet());
        UnaryOperator<PublishedTable> marker =
                table -> table.oid() == relation.oid || oids.contains(table.oid()) ? table.withSkippedChanges() : table;
        Publication part = new Publication(
                current.tables().stream().map(marker).toList(),
                current.partitions().stream().map(marker).toList(),
                current.defaultsByOid(),
                current.version(),
                current.databaseOids());
        applyReading(new Reading(Objects.requireNonNull(applied).number, part, true), false);
    }

    private boolean canPrecede(StreamedRelation relation, BooleanSupplier condition, Reading next) throws SQLException {
        return condition.getAsBoolean() && relation.suitsMappings(tables, this, next.publication);
    }

    /** Returns a reading with the DDL up to transaction {@code xid}. It waits until that is visible only if some DDL can be invisible too. */
    private Reading readPrecedingDdl(int xid) throws SQLException, InterruptedException {
        if (includesTransaction(checkCatalog(0), xid) || !readLockingXids().isEmpty()) {
            return checkCatalog(xid);
        }
        // Only a reading after that of the locks has the DDL that has just released its own.
        isCheckDue = true;
        return checkCatalog(0);
    }

    /** Returns the first reading with all DDL before transaction {@code xid}, after {@link #includeRelation}. */
    Publication getCoveringPublication(int xid) {
        return includesTransaction(applied, xid) || deferredReadings.isEmpty()
                ? getAppliedPublication()
                : deferredReadings.getFirst().publication;
    }

    /** Returns the reading that the mappings come from. The caller holds the lock. */
    Publication getAppliedPublication() {
        return Objects.requireNonNull(applied).publication;
    }

    /** Returns whether the column {@code number} was gone at a reading that the stream has passed. The caller holds the lock. */
    boolean hasPassedDrop(int tableOid, int number) {
        return passedTables.stream()
                .anyMatch(table -> table.oid() == tableOid
                        && number <= table.maxColumnNumber()
                        && table.findColumn(number) == null
                        && table.unpublishedNames().isEmpty());
    }

    Set<Long> readPossibleParents() throws SQLException {
        synchronized (connection) {
            return memberDetector.readPossibleParents(connection, getAppliedPublication());
        }
    }

    /** Returns whether no enum value of {@code known} was renamed. A later change could otherwise make a column look like a copy. */
    boolean hasKeptLabels(PublishedTable known, PublishedTable later) throws SQLException {
        Set<String> labels = new HashSet<>(PublishedTable.listEnumLabels(List.of(later)));
        synchronized (connection) {
            labels.addAll(EnumLabels.readKeptLabels(connection, List.of(known), List.of(later)));
        }
        return labels.containsAll(PublishedTable.listEnumLabels(List.of(known)));
    }

    ColumnHistory readColumnHistory(int tableOid) throws SQLException {
        synchronized (connection) {
            return ColumnHistory.read(connection, tableOid);
        }
    }

    /** Records that the stream has reached transaction {@code xid}. The caller holds the lock. */
    void recordTransaction(int xid, long lsn, long micros) {
        recordBoundary(lsn, micros);
        streamXid = xid;
        tables.revertibleDdl.recordTransaction(xid);
        if (!includesTransaction(checked, xid)) {
            uncheckedXids.add(xid);
            isCheckDue = true;
        }
    }

    /** Records that the stream has reached a commit or a heartbeat. The caller holds the lock. */
    void recordBoundary(long lsn, long micros) {
        tables.revertibleDdl.recordBoundary(lsn, micros);
        boundaryLsn = lsn;
        boundaryMicros = micros;
        isCheckDue |= checked == null || !checked.followsBoundary(lsn, micros);
    }

    /**
     * Makes the tables with unapplied DDL refuse the snapshots that the log's next batch allows. A batch can end in the
     * middle of a change, where no reading can be applied. The caller holds the lock. A failure ends the session.
     */
    void guardBatch() {
        try {
            Publication publication = checkCatalog(0).publication;
            if (!tables.isGuardedAgainst(publication)) {
                tables.guardTables(publication, measureMembers(publication));
            }
            synchronized (connection) {
                unpublishedTables.recordTables(
                        publication.tables(), publication.version().snapshotText());
            }
            while (!detections.isEmpty()) {
                TransientMemberDetector.Detection detection = detections.remove();
                tables.guardParents(detection.parentOids(), detection.untilMicros());
            }
            tables.revertibleDdl.prepareBatch();
            tables.columnRetention.prepareBatch();
        } catch (SQLException | InterruptedException | RuntimeException failure) {
            scope.endScope(failure);
            throw new CancellationException("the session has ended with the failure of a catalog reading");
        }
    }

    /** Waits until new snapshots of {@code reader} include the committed transactions {@code xids}. */
    void waitUntilVisible(Set<Integer> xids, SourceConnection session) throws SQLException, InterruptedException {
        XidSnapshot snapshot = XidSnapshot.read(session);
        for (int xid : xids) {
            while (!snapshot.includesTransaction(xid)) {
                awaitedXid = xid;
                scope.sleepNanos(VISIBILITY_POLL_NANOS);
                snapshot = XidSnapshot.read(session);
            }
        }
        awaitedXid = 0;
    }

    /** Returns the committed transaction whose visibility the stream is waiting for, or 0. Any thread may call it. */
    int getAwaitedXid() {
        return awaitedXid;
    }

    /** Follows any change to the mirrored tables, and all DDL up to the stream's position. The caller holds the lock. */
    void followDefinitions(MessageQueue messages) throws SQLException, InterruptedException {
        streamMessages = messages;
        while (!deferredReadings.isEmpty()
                && !deferredReadings.getFirst().followsBoundary(boundaryLsn, boundaryMicros)) {
            applyReading(deferredReadings.getFirst(), false);
        }
        followReading(deferredReadings.isEmpty() ? checkCatalog(0) : deferredReadings.getLast(), false);
        streamMessages = null;
    }

    /** Follows any change to the mirrored tables or to the mappings. The caller holds the lock. */
    void followMirroredTables() throws SQLException {
        if (applied != null && needsReconciliation()) {
            guardBatch();
            applyReading(applied, false);
        }
    }

    /** Returns the snapshot of the applied reading, or null if a heartbeat would find work even without new DDL. The caller holds the lock. */
    @Nullable
    String findSettledSnapshot() {
        return applied != null
                        && deferredReadings.isEmpty()
                        && isAheadOfStream()
                        && !needsReconciliation()
                        && getChangeLsn() <= tables.log.getPosition().offset()
                ? applied.publication.version().snapshotText()
                : null;
    }

    /** Returns a position after all DDL that the mappings have. The caller holds the lock. */
    long getChangeLsn() {
        return changeLsn;
    }

    long measureRetainedBytes() throws SQLException {
        synchronized (connection) {
            retainedBytes = context.slot().measureRetainedBytes(connection);
            ReplicationSlot.shortenRestart(connection, retainedBytes);
            return retainedBytes;
        }
    }

    /** Returns the last result of {@link #measureRetainedBytes}. Any thread may call it. */
    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns a reading with all DDL that the stream has passed, and with transaction {@code visibleXid} unless that is 0. */
    private Reading checkCatalog(int visibleXid) throws SQLException, InterruptedException {
        while (checked == null || isCheckDue || (visibleXid != 0 && !includesTransaction(checked, visibleXid))) {
            // A commit is in the WAL before other sessions see it. If the reading misses it, it had all its locks here.
            Set<Integer> lockingXids = hasSlowCommits ? readLockingXids() : null;
            Reading reading = readPublication();
            uncheckedXids.removeIf(xid -> includesTransaction(reading, xid));
            hasSlowCommits = !uncheckedXids.isEmpty();
            if (lockingXids != null) {
                uncheckedXids.retainAll(lockingXids);
            }
            if (visibleXid != 0 && !includesTransaction(reading, visibleXid)) {
                waitForCommit(visibleXid);
            } else if (uncheckedXids.isEmpty()) {
                checked = reading;
                isCheckDue = false;
                awaitedXid = 0;
            } else if (lockingXids != null) {
                waitForCommit(uncheckedXids.iterator().next());
            }
        }
        return checked;
    }

    private void waitForCommit(int xid) throws SQLException, InterruptedException {
        awaitedXid = xid;
        do {
            scope.sleepNanos(VISIBILITY_POLL_NANOS);
        } while (!readSnapshot().includesTransaction(xid));
    }

    private static boolean includesTransaction(@Nullable Reading reading, int xid) {
        return reading != null && reading.includesTransaction(xid);
    }

    private XidSnapshot readSnapshot() throws SQLException {
        synchronized (connection) {
            return XidSnapshot.read(connection);
        }
    }

    private Set<Integer> readLockingXids() throws SQLException {
        synchronized (connection) {
            return DdlLocks.readLockingXids(connection);
        }
    }

    private Reading readPublication() throws SQLException {
        synchronized (connection) {
            memberDetector.prefetchQueries(connection);
            latest = new Reading(++readCount, reader.readPublication(), false);
            detections.addAll(memberDetector.detectMembers(connection, latest.publication));
            return latest;
        }
    }

    private long readLsn() throws SQLException {
        synchronized (connection) {
            return ReplicationSlot.parseLsn(connection.queryText("SELECT pg_current_wal_insert_lsn()"));
        }
    }

    private boolean needsReconciliation() {
        return tables.needsReconciliation()
                || context.source().catalogs().getCatalog().definitionVersion() != appliedCatalogVersion;
    }

    /** Returns whether the mappings include all DDL that the session has streamed. */
    private boolean isAheadOfStream() {
        return applied == null || (checked != null && applied.number == checked.number && !isCheckDue);
    }

    private void applyReading(Reading reading, boolean isAhead) throws SQLException {
        if (applied != null && applied.number > reading.number) {
            return;
        }
        while (!deferredReadings.isEmpty() && deferredReadings.getFirst().number < reading.number) {
            applyReading(deferredReadings.getFirst(), false);
        }
        boolean wasDeferred = deferredReadings.removeIf(deferred -> deferred.number == reading.number);
        if (wasDeferred) {
            unpublishedReadingCount++;
            tables.saveChangesBefore(reading.publication);
        }
        long catalogVersion = context.source().catalogs().getCatalog().definitionVersion();
        boolean isUnchanged = applied != null
                && applied.publication.hasSameTables(reading.publication)
                && !tables.needsReconciliation()
                && catalogVersion == appliedCatalogVersion;
        boolean isStreamCurrent = tables.getStreamOffset() >= changeLsn;
        if (isStreamCurrent && applied != null) {
            passedTables = applied.publication.tables();
        }
        if (applied == null || !applied.publication.tables().equals(reading.publication.tables())) {
            changeLsn = readLsn();
        }
        if (isAhead && applied != null && !isUnchanged) {
            tables.revertibleDdl.beginDdl(applied);
        }
        applied = reading;
        if (!reading.isPartial && (checked == null || checked.number <= reading.number)) {
            checked = reading;
            tables.clearPendingReading();
        }
        appliedCatalogVersion = catalogVersion;
        if (isUnchanged) {
            return;
        }
        Publication verified;
        synchronized (connection) {
            verified = DefaultSampler.verifyDefaults(connection, reading.publication, tables.getSourceTablesByOid());
        }
        MemberSizes sizes = measureMembers(reading.publication);
        if (streamMessages != null) {
            sizes = sizes.withStreamedOids(new NewMemberVerifier(tables, connection, streamMessages)
                    .verifyMembers(reading.publication, sizes.emptyOids(), streamXid));
        }
        CatalogVersion version = reading.publication.version();
        tables.columnRetention.setUntilOffset(version.followsBoundary(boundaryLsn, boundaryMicros) ? version.lsn() : 0);
        tables.reconcileTables(verified, sizes, isStreamCurrent, isAhead);
        if (wasDeferred && !deferredNames.isEmpty()) {
            tables.recordTransientNames(Map.copyOf(deferredNames));
            deferredNames.clear();
        }
    }

    /** ATTACH PARTITION adds rows without sending them, and TRUNCATE can remove them so. A file without a page has none. */
    private MemberSizes measureMembers(Publication publication) throws SQLException {
        Map<Integer, PublishedTable> knownTables = tables.getSourceTablesByOid();
        Set<Integer> outdatedNameOids = new HashSet<>();
        Set<Long> emptyOids = new HashSet<>();
        Map<Integer, List<PublishedColumn>> renamedColumns = new HashMap<>();
        synchronized (connection) {
            for (PublishedTable table : publication.tables()) {
                long[] oids = NameVersions.listChangedOids(knownTables.getOrDefault(table.oid(), table), table);
                // A change finds no mirrored row by a key whose text has changed, so the source's rows prove nothing
                // then.
                if (oids.length > 0
                        && (table.listKeyColumns().stream().anyMatch(key -> NameVersions.hasNames(table, key.number()))
                                || ObjectNames.mayNameObjects(connection, table, oids))) {
                    outdatedNameOids.add(table.oid());
                }
            }
            for (PublishedTable table : publication.tables()) {
                renamedColumns.put(
                        table.oid(),
                        ColumnHistory.readRenamedColumns(
                                connection, knownTables.getOrDefault(table.oid(), table), table));
            }
            Set<String> keptLabels = EnumLabels.readKeptLabels(connection, knownTables.values(), publication.tables());
            long lsn = readLsn();
            long micros = HeartbeatEmitter.readClockMicros(connection);
            connection.execute("BEGIN; SET LOCAL lock_timeout = '100ms'");
            try {
                for (PublishedTable table : publication.tables()) {
                    Map<Long, Long> known =
                            knownTables.getOrDefault(table.oid(), table).fileNodes();
                    for (long oid : table.hierarchy().members().keySet()) {
                        if (!Objects.equals(known.get(oid), table.fileNodes().get(oid))
                                && connection
                                        .queryText("SELECT pg_relation_size(?::int8::oid)", oid)
                                        .equals("0")) {
                            emptyOids.add(oid);
                        }
                    }
                }
            } catch (SQLException exception) {
                if (!TableLocks.isLockTimeout(exception)) {
                    throw exception;
                }
            }
            connection.execute("ROLLBACK");
            return new MemberSizes(emptyOids, outdatedNameOids, lsn, micros, renamedColumns, keptLabels);
        }
    }
}
