package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads PostgreSQL's heartbeats ahead of the transactions. A transaction is applied only after a heartbeat has read the catalog with its
 * effects, and the tables that differ there refuse queries until the stream reaches that heartbeat, where the difference is judged.
 */
final class PostgresTracker implements StreamTracker {
    private static final String STALL_MESSAGE =
            "no heartbeat has read PostgreSQL's catalog after the next transaction; if Debezium runs and has no backlog, "
                    + Remedies.HEARTBEAT;

    /** The last heartbeat that the applied transactions have passed. The checkpoint's offsets can be past later ones that prove nothing. */
    record Link(String partitionName, long offset, String token, long lsn, XidSnapshot snapshot) {}

    /**
     * @param link null before the snapshot's own heartbeat
     * @param commitLsn that of the last applied transaction, or the snapshot's position
     * @param recentXids the applied transactions that the snapshot of {@code link} lacks
     * @param deferrals see {@link CountVerifier#captureDeferrals}
     */
    record Position(
            @Nullable Link link,
            long commitLsn,
            Set<Integer> recentXids,
            RowCounter.State rows,
            Map<Long, Set<String>> deferrals,
            CatalogReport report)
            implements State {
        @Override
        public StreamTracker openTracker(KafkaCluster cluster, DebeziumSettings settings, TopicPosition position) {
            return new PostgresTracker(cluster, settings, position, this);
        }

        @Override
        public Map<String, String> listProblemsByName() {
            return report.problemsByName();
        }
    }

    private final KafkaCluster cluster;
    private final DebeziumSettings settings;
    private final TopicPosition start;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final PartitionQueues queues;
    private final HeartbeatChain chain;
    private final Deque<Heartbeat> pendingHeartbeats = new ArrayDeque<>();
    private final Map<String, Long> pendingMicrosByName = new HashMap<>();
    private final Set<Integer> recentXids;
    private final RowCounter rows;
    private final CountVerifier verifier;
    private @Nullable Link link;
    private CatalogReport report;
    private long commitLsn;
    private boolean hasLostEnd;
    private long revision;

    private PostgresTracker(KafkaCluster cluster, DebeziumSettings settings, TopicPosition start, Position position) {
        this.cluster = cluster;
        this.settings = settings;
        link = position.link;
        this.start = link == null ? start : start.withOffset(link.partitionName, link.offset + 1);
        commitLsn = position.commitLsn;
        recentXids = new HashSet<>(position.recentXids);
        rows = new RowCounter(position.rows);
        verifier = new CountVerifier(rows, position.deferrals);
        report = new ReportComparison(position.report, position.report, Map.of(), Set.of(), null, Set.of())
                .mergeReports(settings);
        chain = link == null ? new HeartbeatChain(null, commitLsn) : new HeartbeatChain(link.token, link.lsn);
        consumer = cluster.openConsumer();
        queues = new PartitionQueues(cluster, consumer, cluster.getMessageTopic()::equals);
    }

    /**
     * Returns the state after the snapshot {@code scan}, which has {@code rows} and ends with {@code heartbeat}. Debezium reads at the
     * stream's exact position only with a new slot. Otherwise a commit before that position can be invisible, unless none was running.
     */
    static Position createPosition(SnapshotScan scan, List<TopicRecord> rows, Heartbeat heartbeat) {
        Heartbeat.Start start = Objects.requireNonNull(heartbeat.start());
        CatalogReport report = Objects.requireNonNull(heartbeat.report());
        JsonNode source = rows.isEmpty() ? null : rows.getFirst().payload().path("source");
        int xid =
                source == null ? heartbeat.xid() - 1 : (int) source.path("txId").asLong();
        long lsn = source == null ? start.slotLsn() : source.path("lsn").asLong();
        // On an idle server, an existing slot has the snapshot's position too.
        boolean hasNewSlot =
                source != null && lsn == start.slotLsn() && start.newSlotXids().contains(xid);
        if (!hasNewSlot && !Objects.equals(start.oldestXid(), xid)) {
            throw Remedies.createSnapshotError(
                    source == null
                            ? "Debezium's last snapshot has no row that shows its position; insert one"
                            : "Debezium took its last snapshot with an existing slot during other transactions, so it can lack a commit");
        }
        Map<String, String> problemsByName = new TreeMap<>();
        Map<String, Long> countsByName = new TreeMap<>();
        report.tablesByName().forEach((name, table) -> {
            if (table.publication() == null || table.isSilent()) {
                return;
            }
            Long rowCount = scan.rowCountsById().get(table.formatId());
            countsByName.put(name, Objects.requireNonNullElse(rowCount, 0L));
            if (rowCount == null) {
                problemsByName.put(name, ReportComparison.FILTERED);
            } else if (table.hasRowSecurity()) {
                problemsByName.put(
                        name,
                        "has row-level security, which filters Debezium's snapshot; give Debezium's role BYPASSRLS, and "
                                + Remedies.NEW_SNAPSHOT);
            }
        });
        // No earlier report shows what such DDL has done, and a rewrite hides the rows from a running snapshot.
        report.tablesByName().forEach((name, table) -> {
            if (table.xmin() - xid > 0 && table.xmin() - heartbeat.xid() < 0 && !table.isSilent()) {
                problemsByName.put(name, "was created or altered during Debezium's snapshot; " + Remedies.NEW_SNAPSHOT);
            }
        });
        for (TopicRecord row : rows) {
            RecordShape shape = row.getShape();
            if (!report.tablesByName().containsKey(shape.formatName())) {
                problemsByName.put(shape.formatName(), ReportComparison.REPLACED);
            } else if (!shape.listLabelLists().isEmpty() && !report.containsLabels(shape.listLabelLists())) {
                problemsByName.put(shape.formatName(), ReportComparison.RENAMED_LABEL);
            }
        }
        return new Position(
                null,
                lsn,
                Set.of(),
                new RowCounter.State(countsByName, Map.of(), Map.of()),
                Map.of(),
                new CatalogReport(report.labelsByOid(), report.tablesByName(), problemsByName));
    }

    @Override
    public State captureState() {
        return new Position(
                link, commitLsn, Set.copyOf(recentXids), rows.captureState(), verifier.captureDeferrals(), report);
    }

    @Override
    public long getRevision() {
        return revision;
    }

    @Override
    public boolean containsTransaction(CommitId commit) {
        int xid = XidSnapshot.parseXid(commit.id());
        return recentXids.contains(xid) || (link != null && link.snapshot.containsXid(xid));
    }

    @Override
    public void addTransaction(CommitId commit) {
        recentXids.add(XidSnapshot.parseXid(commit.id()));
        commitLsn = Math.max(commitLsn, commit.position());
        hasLostEnd = false;
    }

    @Override
    public void addUnendedTransaction(CommitId begin) {
        recentXids.add(XidSnapshot.parseXid(begin.id()));
        hasLostEnd = true;
    }

    /** A run that has lost a snapshot's offset repeats earlier commits, which the topics can lack. */
    @Override
    public boolean precedesSnapshot(CommitId end) {
        return link == null && end.position() <= commitLsn;
    }

    /** A restored database uses transaction ids again, and its next heartbeat shows that. */
    @Override
    public void checkRepeat(TopicRecord end, CommitId commit, TransactionMerger merger) throws IOException {
        if (commit.position() > commitLsn) {
            readHeartbeats(() -> chain.getLsn() >= commit.position(), merger);
        }
    }

    @Override
    public void proveTransaction(TopicRecord end, CommitId commit, TransactionMerger merger) throws IOException {
        int xid = XidSnapshot.parseXid(commit.id());
        readHeartbeats(
                () -> !pendingHeartbeats.isEmpty()
                        && pendingHeartbeats.getLast().lsn() >= commit.position()
                        && pendingHeartbeats.getLast().snapshot().containsXid(xid),
                merger);
        chain.checkCommit(commitLsn, commit.position(), hasLostEnd);
        while (pendingHeartbeats.getFirst().lsn() < commit.position()) {
            applyHeartbeat(pendingHeartbeats.removeFirst(), merger.getTables());
        }
        verifier.prepareTransaction(end, xid, merger.getTables());
    }

    @Override
    public @Nullable String addChange(TopicRecord change, boolean isRepeat) {
        if (!isRepeat) {
            countChange(change, pendingHeartbeats.getFirst().snapshot());
            revision += change.getOperation().equals("t") ? 1 : 0;
        }
        return null;
    }

    @Override
    public boolean needsReplay() {
        return true;
    }

    @Override
    public void replayChange(TopicRecord change) {
        countChange(change, null);
    }

    @Override
    public boolean hasPassedSnapshot() {
        return link != null;
    }

    @Override
    public Map<String, String> getProblemsByName() {
        return report.problemsByName();
    }

    @Override
    public void addProblem(String id, String problem) {
        report.tablesByName().forEach((name, table) -> {
            if (id.equals(table.formatId())) {
                report = report.withProblem(name, problem);
            }
        });
        revision++;
    }

    @Override
    public @Nullable String addShape(RecordShape shape) {
        CatalogReport.Table table = findTable(shape.formatName());
        if (table == null && !report.problemsByName().containsKey(shape.formatName())) {
            failUnreportedTable(shape.formatName());
        }
        String problem = report.problemsByName().get(shape.formatName());
        if (problem == null && table != null && table.uniqueKeys().stream().noneMatch(shape.keyNames()::containsAll)) {
            // A pending report omits the keys of an unpublished table.
            return table.publication() == null ? ReportComparison.UNPUBLISHED : shape.describeAmbiguousKey();
        }
        return problem;
    }

    @Override
    public Map<String, TableSuccession.TableName> mapNamesByIdentity() {
        return report.tablesByName().values().stream()
                .collect(Collectors.toMap(
                        table -> Long.toString(table.oid()),
                        table -> new TableSuccession.TableName(table.schemaName(), table.name())));
    }

    @Override
    public String findIdentity(RecordShape shape) {
        CatalogReport.Table table = findTable(shape.formatName());
        return table == null ? "" : Long.toString(table.oid());
    }

    @Override
    public boolean isSilent(RecordShape shape) {
        CatalogReport.Table table = report.tablesByName().get(shape.formatName());
        return table != null && table.isSilent();
    }

    /** A pending report can have another replica identity. */
    @Override
    public boolean mayOmitKey(RecordShape shape) {
        return Stream.concat(Stream.of(report), pendingHeartbeats.stream().map(Heartbeat::report))
                .filter(Objects::nonNull)
                .anyMatch(candidate -> candidate.hasIndexIdentity(shape.formatName()));
    }

    @Override
    public Set<String> listColumnNames(RecordShape shape) {
        return mapColumnNumbers(shape.formatName()).keySet();
    }

    @Override
    public Map<String, Integer> mapColumnNumbers(String name) {
        return findLatestReport().mapColumnNumbers(name);
    }

    @Override
    public List<String> listOmittedColumnNames(PublishedTable definition) {
        CatalogReport.Table table = report.tablesByName().get(definition.formatName());
        if (table == null || !settings.omitsUnknownTypes()) {
            return List.of();
        }
        return table.columns().entrySet().stream()
                .filter(column -> column.getValue().xmin() != 0)
                .map(Map.Entry::getKey)
                .filter(name -> !definition.unpublishedNames().contains(name)
                        && definition.columns().stream()
                                .noneMatch(column -> column.name().equals(name)))
                .toList();
    }

    @Override
    public long getPendingMicros(String name) {
        return pendingMicrosByName.getOrDefault(name, 0L);
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void countChange(TopicRecord change, @Nullable XidSnapshot nextSnapshot) {
        String operation = change.getOperation();
        if (operation.equals("c") || operation.equals("d") || operation.equals("t")) {
            rows.addChange(
                    change.getShape().formatName(),
                    operation,
                    XidSnapshot.parseXid(change.parseCommitId().id()),
                    nextSnapshot);
        }
    }

    /** The table {@code name} has lost its name before any report had it, so each new table can have its rows. */
    private void failUnreportedTable(String name) {
        Set<Long> knownOids = report.tablesByName().values().stream()
                .map(CatalogReport.Table::oid)
                .collect(Collectors.toSet());
        Map<String, String> problemsByName = new TreeMap<>(report.problemsByName());
        problemsByName.put(name, ReportComparison.REPLACED);
        pendingHeartbeats.stream()
                .flatMap(pending -> Stream.ofNullable(pending.report()))
                .flatMap(pending -> pending.tablesByName().entrySet().stream())
                .filter(table -> !knownOids.contains(table.getValue().oid()))
                .forEach(table -> problemsByName.putIfAbsent(table.getKey(), ReportComparison.REPLACED));
        report = new CatalogReport(report.labelsByOid(), report.tablesByName(), problemsByName);
        revision++;
    }

    /** Returns the table as the latest report with its name has it. */
    private CatalogReport.@Nullable Table findTable(String name) {
        CatalogReport.Table table = report.tablesByName().get(name);
        for (Heartbeat pending : pendingHeartbeats) {
            if (pending.report() != null && pending.report().tablesByName().containsKey(name)) {
                table = pending.report().tablesByName().get(name);
            }
        }
        return table;
    }

    private void readHeartbeats(BooleanSupplier isSufficient, TransactionMerger merger) throws IOException {
        while (!isSufficient.getAsBoolean()) {
            if (queues.isUnassigned()) {
                start.seekQueues(queues);
            }
            TopicRecord message = queues.pollRecord();
            if (message == null) {
                merger.fetchRecords(queues, () -> STALL_MESSAGE);
                continue;
            }
            Heartbeat parsed = Heartbeat.parseMessage(message, cluster.getPrefix());
            Heartbeat heartbeat = parsed == null ? null : chain.addHeartbeat(parsed);
            if (heartbeat != null) {
                if (heartbeat.start() != null) {
                    merger.verifySettings();
                }
                pendingHeartbeats.add(heartbeat);
                guardTables(heartbeat, merger.getTables());
            }
        }
    }

    /** The records up to {@code heartbeat} are not known yet, so they explain no new file. */
    private void guardTables(Heartbeat heartbeat, TopicTables tables) {
        Set<String> suspectNames = new TreeSet<>();
        if (heartbeat.report() != null) {
            suspectNames.addAll(new ReportComparison(
                            report, heartbeat.report(), tables.getDefinitions(), Set.of(), null, heartbeat.filledOids())
                    .listSuspectNames(settings));
        }
        suspectNames.addAll(verifier.addPendingHeartbeat(heartbeat, findLatestReport()));
        for (String name : suspectNames) {
            if (!report.problemsByName().containsKey(name)) {
                pendingMicrosByName.put(name, heartbeat.micros());
                tables.refuseEarlierSnapshots(name, heartbeat.micros());
            }
        }
    }

    private void applyHeartbeat(Heartbeat heartbeat, TopicTables tables) {
        Map<String, Heartbeat.RowCount> countsByName =
                verifier.listCounts(heartbeat, Objects.requireNonNullElse(heartbeat.report(), report));
        if (link == null) {
            // The snapshot's own heartbeat can report the DDL for which that snapshot was taken.
            countsByName.values().removeIf(count -> count.snapshot() == null && !count.isDeferred());
        }
        // A later session must not compare a count again, after it has replayed later transactions.
        if (!countsByName.isEmpty() || heartbeat.report() != null) {
            followReport(heartbeat, countsByName, tables);
            revision++;
        }
        link = new Link(
                heartbeat.partitionName(),
                heartbeat.offset(),
                heartbeat.token(),
                heartbeat.lsn(),
                heartbeat.snapshot());
        recentXids.removeIf(heartbeat.snapshot()::containsXid);
        rows.removeTransactions(heartbeat.snapshot());
        pendingMicrosByName.entrySet().removeIf(pending -> {
            Heartbeat.RowCount count = countsByName.get(pending.getKey());
            boolean isResolved = pending.getValue() <= heartbeat.micros() && (count == null || !count.isDeferred());
            if (isResolved) {
                tables.resolveRefusal(
                        pending.getKey(),
                        count != null && !report.problemsByName().containsKey(pending.getKey()));
            }
            return isResolved;
        });
    }

    private void followReport(Heartbeat heartbeat, Map<String, Heartbeat.RowCount> countsByName, TopicTables tables) {
        CatalogReport merged = report;
        Map<String, Set<String>> rewrittenColumnNames = Map.of();
        if (heartbeat.report() != null) {
            ReportComparison comparison = new ReportComparison(
                    report,
                    heartbeat.report(),
                    tables.getDefinitions(),
                    countsByName.keySet(),
                    rows,
                    heartbeat.filledOids());
            merged = comparison.mergeReports(settings);
            rewrittenColumnNames = comparison.getRewrittenColumnNames();
        }
        merged = verifier.verifyCounts(merged, countsByName, rewrittenColumnNames, tables);
        if (!merged.equals(report)) {
            report = merged;
            tables.followProblems();
        }
    }

    private CatalogReport findLatestReport() {
        CatalogReport latest = report;
        for (Heartbeat pending : pendingHeartbeats) {
            latest = Objects.requireNonNullElse(pending.report(), latest);
        }
        return latest;
    }
}
