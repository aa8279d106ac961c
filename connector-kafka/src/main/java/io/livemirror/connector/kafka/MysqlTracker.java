package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.mysql.schema.SessionSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows MySQL's GTIDs. DDL and TRUNCATE have their own, in topics that are not ordered with the transactions. So a transaction that
 * follows an unseen GTID waits for that record, or until Kafka Connect's stored offset proves that Debezium has sent none. Each
 * transaction also waits for the next heartbeat, which has the {@link BinlogSettings}.
 */
final class MysqlTracker implements StreamTracker {
    /** The column of the manual's heartbeat that has the server's time zone. */
    private static final String TIME_ZONE_COLUMN_NAME = "livemirror_time_zone";

    /** The column of the manual's heartbeat that has time_zone and old_alter_table of the sessions that run DDL, joined by commas. */
    private static final String DDL_SETTINGS_COLUMN_NAME = "livemirror_ddl_settings";

    /**
     * @param snapshotPosition see {@link #formatLogPosition}
     * @param firstMillis the time of the first commit after the snapshot, or {@link Long#MAX_VALUE}
     * @param latestMillis the latest plausible time of a commit
     * @param transactions the GTIDs of the applied transactions
     * @param statements the GTIDs of the applied DDL and truncations
     * @param lastStatements the GTID and the text of each applied record of the last statement, which can have several
     * @param timeZoneNames the server's zones since the snapshot, in any of which a session can still be
     * @param ddlSettings the values that the heartbeats have shown since the last one without running DDL
     * @param acknowledgments null unless commits are semi-synchronous
     */
    record Position(
            String snapshotPosition,
            long firstMillis,
            long latestMillis,
            Map<String, Map<Long, Long>> transactions,
            Map<String, Map<Long, Long>> statements,
            Set<String> lastStatements,
            Set<String> timeZoneNames,
            Set<String> ddlSettings,
            AcknowledgmentReader.@Nullable Start acknowledgments,
            Map<String, RowLinks.Link> links,
            List<MysqlTables.Table> tables)
            implements State {
        @Override
        public StreamTracker openTracker(KafkaCluster cluster, DebeziumSettings settings, TopicPosition position) {
            return new MysqlTracker(cluster, settings, this);
        }

        @Override
        public Map<String, String> listProblemsByName() {
            return new MysqlTables(tables, DebeziumSettings.UNVERIFIED).listProblemsByName();
        }
    }

    private final String snapshotPosition;
    private final GtidRanges transactions;
    private final GtidRanges statements;
    private final Set<String> lastStatements;
    private final Set<String> timeZoneNames;
    private final Set<String> ddlSettings;
    private final AcknowledgmentReader acknowledgments;
    private final RowLinks links;
    private final MysqlTables tables;

    /** By topic, the last applied transaction with a change in it. */
    private final Map<String, CommitId> lastCommits = new HashMap<>();

    private Map<String, String> problemsByName;
    private @Nullable CommitId resumedCommit;
    private @Nullable CommitId currentCommit;
    private long firstMillis;
    private long latestMillis;
    private long revision;

    private MysqlTracker(KafkaCluster cluster, DebeziumSettings settings, Position position) {
        snapshotPosition = position.snapshotPosition;
        firstMillis = position.firstMillis;
        latestMillis = position.latestMillis;
        transactions = new GtidRanges(position.transactions);
        statements = new GtidRanges(position.statements);
        lastStatements = new HashSet<>(position.lastStatements);
        timeZoneNames = new HashSet<>(position.timeZoneNames);
        ddlSettings = new HashSet<>(position.ddlSettings);
        acknowledgments = new AcknowledgmentReader(cluster, position.acknowledgments);
        links = new RowLinks(position.links);
        tables = new MysqlTables(position.tables, settings);
        problemsByName = tables.listProblemsByName();
    }

    /** Returns the state after the snapshot {@code scan}, or null if its {@code statements} are incomplete. */
    static @Nullable Position createPosition(SnapshotScan scan, List<TopicRecord> statements) {
        List<MysqlTables.Table> tables = MysqlTables.listSnapshotTables(scan, statements);
        if (tables != null) {
            BinlogSettings.requireHeartbeatTable(scan, tables);
        }
        return tables == null
                ? null
                : new Position(
                        formatLogPosition(statements.getFirst()),
                        Long.MAX_VALUE,
                        0,
                        Map.of(),
                        Map.of(),
                        Set.of(),
                        Set.of(),
                        Set.of(),
                        null,
                        Map.of(),
                        tables);
    }

    @Override
    public State captureState() {
        return new Position(
                snapshotPosition,
                firstMillis,
                latestMillis,
                transactions.copyRanges(),
                statements.copyRanges(),
                Set.copyOf(lastStatements),
                Set.copyOf(timeZoneNames),
                Set.copyOf(ddlSettings),
                acknowledgments.findStart(),
                links.captureLinks(),
                tables.listTables());
    }

    @Override
    public long getRevision() {
        return revision;
    }

    @Override
    public boolean containsTransaction(CommitId commit) {
        return transactions.containsGtid(commit.logName(), commit.position());
    }

    @Override
    public void addTransaction(CommitId commit) {
        transactions.addGtid(commit.logName(), commit.position());
        if (currentCommit == null) {
            resumedCommit = commit;
            latestMillis = Math.max(latestMillis, commit.millis());
        }
    }

    @Override
    public void checkRepeat(TopicRecord end, CommitId commit, TransactionMerger merger) {
        if (commit.millis() > latestMillis && merger.isPlausible(end)) {
            throw Remedies.createSnapshotError(
                    "transaction %s has an old position and a new time, as after a restore of the database"
                            .formatted(commit.id()));
        }
    }

    @Override
    public void proveTransaction(TopicRecord end, CommitId commit, TransactionMerger merger) throws IOException {
        waitForHeartbeat(merger);
        acknowledgments.waitForAcknowledgment(commit, this::containsTransaction, merger);
        merger.readStatements(commit, () -> mayLackStatement(end, commit));
        currentCommit = commit;
        if (merger.isPlausible(end)) {
            latestMillis = Math.max(latestMillis, commit.millis());
        }
    }

    /** A run that has lost a snapshot's offset repeats earlier statements. Another server's log has other positions, but later times. */
    @Override
    public boolean precedesSnapshot(TopicRecord change) {
        boolean isEarlier = isBeforeSnapshot(change);
        if (!isEarlier && firstMillis == Long.MAX_VALUE) {
            firstMillis = change.getSourceMicros() / 1000;
        }
        return isEarlier;
    }

    @Override
    public @Nullable String addChange(TopicRecord change, boolean isRepeat) {
        String gapCause = isRepeat ? null : findGapCause(change);
        links.addChange(change);
        if (isRepeat) {
            return null;
        }
        lastCommits.put(change.raw().topic(), Objects.requireNonNull(currentCommit));
        JsonNode row = change.payload().path("after");
        if (row.hasNonNull(TIME_ZONE_COLUMN_NAME)
                && timeZoneNames.add(row.path(TIME_ZONE_COLUMN_NAME).asText())) {
            revision++;
        }
        followDdlSettings(row);
        if (acknowledgments.addRow(change)) {
            revision++;
        }
        return gapCause;
    }

    @Override
    public void addSnapshotRow(TopicRecord row) {
        acknowledgments.addRow(row);
        followDdlSettings(row.payload().path("after"));
    }

    @Override
    public @Nullable Pattern findAlteredText(RecordShape shape, DebeziumColumn column) {
        return AlteredText.findPattern(column, tables.findCharsetName(shape, column.fieldName()));
    }

    @Override
    public boolean applyStatement(TopicRecord statement, CommitId commit, TopicTables mirror) {
        CommitId id = statement.parseCommitId();
        if (id.isAfter(commit)) {
            return false;
        }
        boolean isRepeat = statements.containsGtid(id.logName(), id.position());
        String gtidPrefix = id.id() + " ";
        if (!isRepeat) {
            lastStatements.clear();
        } else if (!statement.isSchemaChange()
                || lastStatements.stream().noneMatch(last -> last.startsWith(gtidPrefix))) {
            return true;
        }
        statements.addGtid(id.logName(), id.position());
        revision++;
        if (!lastStatements.add(gtidPrefix + statement.payload().path("ddl").asText()) || precedesSnapshot(statement)) {
            return true;
        }
        if (statement.isSchemaChange()) {
            MysqlTables.Renames renames = tables.applyStatement(
                    statement.payload(), hasFixedTimeZone(), ddlSettings.contains("ON"), mirror.getDefinitions());
            problemsByName = tables.listProblemsByName();
            mirror.followProblems();
            mirror.followRenames(renames);
            return true;
        }
        String name = tables.findFilledName(statement.getShape());
        if (name != null) {
            CommitId lastCommit = lastCommits.getOrDefault(statement.raw().topic(), resumedCommit);
            if (lastCommit != null && lastCommit.isAfter(id)) {
                mirror.failTable(
                        name, "was truncated, and later changes may have arrived first; " + Remedies.NEW_SNAPSHOT);
            } else {
                mirror.truncateTable(name, commit.millis() * 1000);
            }
        }
        return true;
    }

    /** Debezium reads the tables at the position from which it streams. */
    @Override
    public boolean hasPassedSnapshot() {
        return true;
    }

    @Override
    public Map<String, String> getProblemsByName() {
        return problemsByName;
    }

    @Override
    public void addProblem(String id, String problem) {
        tables.addProblem(id, problem);
        problemsByName = tables.listProblemsByName();
        revision++;
    }

    @Override
    public @Nullable String addShape(RecordShape shape) {
        if (tables.addRows(shape)) {
            problemsByName = tables.listProblemsByName();
            revision++;
        }
        String problem = problemsByName.get(shape.formatName());
        return problem != null || tables.hasUniqueKey(shape) ? problem : shape.describeAmbiguousKey();
    }

    @Override
    public Map<String, TableSuccession.TableName> mapNamesByIdentity() {
        return tables.listTables().stream()
                .filter(table -> table.definition() != null)
                .collect(Collectors.toMap(
                        MysqlTables.Table::formatId,
                        table -> new TableSuccession.TableName(
                                MysqlTable.MIRRORED_SCHEMA_NAME, MysqlTable.truncateName(table.name()))));
    }

    @Override
    public String findIdentity(RecordShape shape) {
        return tables.containsTable(shape.formatId()) ? shape.formatId() : "";
    }

    @Override
    public void close() {
        acknowledgments.close();
    }

    /** Returns once a heartbeat in or after the next transaction has arrived, unless the snapshot has that transaction. */
    private void waitForHeartbeat(TransactionMerger merger) throws IOException {
        TopicRecord change = merger.waitForChange(
                head -> BinlogSettings.isHeartbeat(head) || (!head.isStatement() && isBeforeSnapshot(head)),
                BinlogSettings.STALL_MESSAGE);
        String problem = isBeforeSnapshot(change) ? null : findGapCause(change);
        if (problem != null) {
            throw merger.stopBeforeGap(problem);
        }
    }

    /** {@code change} must be the next one of its partition. */
    private @Nullable String findGapCause(TopicRecord change) {
        String problem = BinlogSettings.findProblem(change, links);
        return problem == null && links.followsGap(change)
                ? "Debezium's new run does not continue from the rows in the topics, as after a restore of the database or the loss of its offset"
                : problem;
    }

    private boolean isBeforeSnapshot(TopicRecord change) {
        return change.getSourceMicros() / 1000 <= firstMillis
                && formatLogPosition(change).compareTo(snapshotPosition) < 0;
    }

    /** DDL keeps its lock until its commit, so the first heartbeat without it follows its statement. */
    private void followDdlSettings(JsonNode row) {
        if (!row.hasNonNull(DDL_SETTINGS_COLUMN_NAME)) {
            return;
        }
        Set<String> previous = Set.copyOf(ddlSettings);
        String text = row.path(DDL_SETTINGS_COLUMN_NAME).asText();
        // Alone, ON is the server's old_alter_table.
        if (text.isEmpty() || text.equals("ON")) {
            ddlSettings.clear();
        }
        Stream.of(text.split(",", -1)).filter(value -> !value.isEmpty()).forEach(ddlSettings::add);
        revision += ddlSettings.equals(previous) ? 0 : 1;
    }

    private boolean hasFixedTimeZone() {
        return !timeZoneNames.isEmpty()
                && Stream.concat(timeZoneNames.stream(), ddlSettings.stream().filter(value -> !value.matches("ON|OFF")))
                        .allMatch(SessionSettings::isFixedTimeZone);
    }

    /** CREATE TABLE ... SELECT shares its GTID with its rows. */
    private boolean mayLackStatement(TopicRecord end, CommitId commit) {
        for (JsonNode collection : end.payload().path("data_collections")) {
            if (!tables.containsTable(collection.path("data_collection").asText())) {
                return true;
            }
        }
        long number = commit.position() - 1;
        while (statements.containsGtid(commit.logName(), number)
                && !transactions.containsGtid(commit.logName(), number)) {
            number--;
        }
        return number > 0 && !transactions.isEmpty() && !transactions.containsGtid(commit.logName(), number);
    }

    /** Returns a text that orders the positions in one server's binary log. */
    private static String formatLogPosition(TopicRecord record) {
        JsonNode source = record.payload().path("source");
        return "%s:%020d"
                .formatted(source.path("file").asText(), source.path("pos").asLong());
    }
}
