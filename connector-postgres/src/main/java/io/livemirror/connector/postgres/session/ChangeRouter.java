package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.MessageFields;
import io.livemirror.connector.postgres.session.StreamedRelation.Target;
import io.livemirror.connector.postgres.source.KeyOrder;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.TableLocks;
import io.livemirror.connector.runtime.schema.MemberConditions;
import io.livemirror.connector.runtime.session.ChangeApplier;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadedPrefix;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Passes each change of the stream to the mirrored tables that include its relation. Callers hold the lock. */
final class ChangeRouter {
    private static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

    private final PostgresContext context;
    private final FollowedTables tables;
    private final SchemaWatcher watcher;
    private final SessionScope scope;
    private final MessageQueue messages;
    private final ChangeApplier applier;
    private final Map<LoadedPrefix, KeyOrder> keyOrders = new WeakHashMap<>();
    private final Int2ObjectHashMap<StreamedRelation> relations = new Int2ObjectHashMap<>();
    /** The relations with changes that a query of the mirror may not see yet. */
    private final IntHashSet recentlyChangedOids = new IntHashSet();

    private boolean hasHeartbeat;
    private @Nullable StreamedRelation lastDescribed;
    private @Nullable SourceConnection evaluationConnection;

    ChangeRouter(
            PostgresContext context,
            FollowedTables tables,
            SchemaWatcher watcher,
            SessionScope scope,
            MessageQueue messages) {
        this.context = context;
        this.tables = tables;
        this.watcher = watcher;
        this.scope = scope;
        this.messages = messages;
        applier = new ChangeApplier(tables, this::testKeys, watcher::followMirroredTables);
    }

    void readRelation(ByteBuffer message) {
        lastDescribed = new StreamedRelation(message);
        relations.put(lastDescribed.oid, lastDescribed);
    }

    void beginTransaction() {
        lastDescribed = null;
    }

    void recordHeartbeat() {
        hasHeartbeat = true;
        recentlyChangedOids.clear();
    }

    /** Applies an Insert, Update or Delete message of transaction {@code xid}. */
    void applyChange(int xid, byte type, ByteBuffer message) throws SQLException, IOException, InterruptedException {
        StreamedRelation relation = getCheckedRelation(xid, message.getInt());
        // A change that is sent under its root's name follows a description of its partition, if that is new to the
        // stream.
        StreamedRelation partition = relation.equals(lastDescribed) ? null : lastDescribed;
        lastDescribed = null;
        recentlyChangedOids.add(relation.oid);
        boolean hasUnknownLabel = !hasKnownLabels(relation, xid, type, message);
        if (hasUnknownLabel) {
            // A new enum value does not repeat the Relation message.
            BooleanSupplier condition = () -> hasKnownLabels(relation, xid, type, message);
            watcher.includeRelation(relation, xid, condition, messages);
            if (!condition.getAsBoolean()) {
                watcher.waitForReading(xid);
                watcher.includeRelation(relation, xid, condition, messages);
            }
            hasUnknownLabel = !hasKnownLabels(relation, xid, type, message);
        }
        for (Target target : relation.getTargets(tables)) {
            FollowedTable table = target.table();
            if ((partition != null
                            && !partition.isPartitionOf(table.getMapping().source()))
                    || hasUnknownLabel
                    || relation.isAmbiguous(table.getMapping(), xid)) {
                applier.applyChange(table, null, xid, type, NO_BODY);
            }
            if (table.receivesChanges()) {
                ByteBuffer body =
                        target.generated() == null ? message.duplicate() : evaluateChange(target, xid, type, message);
                if (body != null) {
                    applier.applyChange(table, target.decoder(), xid, type, body);
                }
            }
        }
    }

    /** Fails the tables of a change that the stream could not read. */
    void rejectChange(int xid, ByteBuffer message) throws SQLException, IOException, InterruptedException {
        List<FollowedTable> failed = tables.findTables(getCheckedRelation(xid, message.getInt()).oid);
        String cause = MessageFields.readString(message);
        lastDescribed = null;
        // Each failure doubles the delay of the next load, so a table that already waits for one ignores the change.
        failed.stream().filter(FollowedTable::receivesChanges).forEach(table -> tables.failTable(table, cause));
    }

    void applyTruncation(int xid, ByteBuffer message) throws SQLException, IOException, InterruptedException {
        Set<Long> oids = new HashSet<>();
        int count = message.getInt();
        message.get();
        for (; count > 0; count--) {
            oids.add(Integer.toUnsignedLong(getCheckedRelation(xid, message.getInt()).oid));
        }
        lastDescribed = null;
        for (FollowedTable table : oids.stream()
                .flatMap(oid -> tables.findTables(oid.intValue()).stream())
                .distinct()
                .toList()) {
            tables.recordChange(table);
            Set<Long> streamedOids = table.getMapping().source().getStreamedOids();
            if (table.isLoading()) {
                // The load's lock keeps a TRUNCATE out while it copies, so this one is nearly always in its snapshot.
                applier.applyChange(table, null, xid, (byte) 'T', NO_BODY);
            } else if (table.getMapping().isLoaded() && oids.containsAll(streamedOids)) {
                tables.log.getTransaction().truncate(table.getSchema());
            } else if (table.getMapping().isLoaded()) {
                truncateMembers(
                        table, oids.stream().filter(streamedOids::contains).toList());
            }
        }
    }

    private boolean hasKnownLabels(StreamedRelation relation, int xid, byte type, ByteBuffer body) {
        int nextXid = watcher.getAppliedPublication().version().snapshot().nextXid();
        return relation.hasKnownLabels(tables, xid, type, body, nextXid);
    }

    private void truncateMembers(FollowedTable table, List<Long> oids) {
        StringJoiner conditions = new StringJoiner(" OR ");
        for (long oid : oids) {
            String condition = MemberConditions.formatCondition(
                    table.getMapping(), table.getMapping().source(), oid);
            if (condition == null || !hasHeartbeat || recentlyChangedOids.contains((int) oid)) {
                tables.invalidateTable(
                        table, "a partition or a child was truncated, and its rows cannot be identified");
                return;
            }
            conditions.add(condition);
        }
        tables.purger.deleteRows(table, conditions.toString());
    }

    private StreamedRelation getCheckedRelation(int xid, int oid)
            throws SQLException, IOException, InterruptedException {
        StreamedRelation relation = relations.get(oid);
        if (relation == null) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION, "a change to relation " + oid + " precedes its Relation message");
        }
        if (!relation.isChecked) {
            // The source repeats the Relation message after any DDL on the table, also DDL that keeps its shape.
            watcher.includeRelation(relation, xid, () -> true, messages);
            relation.checkDefinition(tables, watcher, xid);
            Map<Integer, Map<Integer, String>> transientNames = relation.findTransientNames(tables, watcher, xid, null);
            if (!transientNames.isEmpty()) {
                tables.recordTransientNames(transientNames);
                watcher.followMirroredTables();
            }
        }
        return relation;
    }

    private @Nullable Map<List<String>, Boolean> testKeys(
            FollowedTable table, LoadedPrefix prefix, List<List<String>> firstKeys) throws SQLException {
        SourceConnection connection = getEvaluationConnection();
        Set<List<String>> keys = listNextKeys(table, firstKeys);
        try {
            KeyOrder order = keyOrders.get(prefix);
            if (order == null) {
                order = KeyOrder.readOrder(
                        connection,
                        table.getMapping().source(),
                        prefix.getRange().upperKey());
                keyOrders.put(prefix, order);
            }
            return order.testKeys(connection, prefix.getRange(), keys);
        } catch (SQLException | LivemirrorException failure) {
            failAfterQuery(table, connection, failure);
            return null;
        }
    }

    /** Returns {@code firstKeys} and the keys of the table's next changes, so that one query compares them all. */
    private Set<List<String>> listNextKeys(FollowedTable table, List<List<String>> firstKeys) throws SQLException {
        Set<List<String>> keys = new HashSet<>(firstKeys);
        for (ByteBuffer next : messages.peekMessages()) {
            ByteBuffer message = next.duplicate();
            byte type = message.get();
            if (type == 'R') {
                break;
            }
            StreamedRelation relation = "IUD".indexOf(type) < 0 ? null : relations.get(message.getInt());
            for (Target target :
                    relation == null || !relation.isChecked ? List.<Target>of() : relation.getTargets(tables)) {
                if (target.table().equals(table) && target.decoder() != null) {
                    keys.addAll(target.decoder().readKeys(type, message));
                }
            }
        }
        return keys;
    }

    private void failAfterQuery(FollowedTable table, SourceConnection connection, Exception failure)
            throws SQLException {
        // A lost connection throws here, and ends the session instead of the table.
        connection.execute("SELECT");
        tables.failTable(table, context.source().describeFailure(failure));
    }

    /** Returns the change with its generated values, or null if the table has failed. */
    private @Nullable ByteBuffer evaluateChange(Target target, int xid, byte type, ByteBuffer body)
            throws SQLException, InterruptedException {
        if (type == 'D') {
            return body.duplicate();
        }
        if (target.evaluatedBodies().isEmpty()) {
            List<GeneratedColumns.Change> changes = listNextChanges(new GeneratedColumns.Change(xid, type, body));
            SourceConnection connection = getEvaluationConnection();
            try {
                GeneratedColumns generated = Objects.requireNonNull(target.generated());
                List<ByteBuffer> bodies = generated.appendValues(
                        changes,
                        new MirroredRowReader(context, tables, target.table()),
                        connection,
                        this::waitUntilVisible);
                if (generated.hasReadCurrentRows()) {
                    tables.refuseEarlierSnapshots(
                            target.table(),
                            Long.parseLong(connection.queryText(
                                    "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::int8")));
                }
                target.evaluatedBodies().addAll(bodies);
            } catch (SQLException | LivemirrorException failure) {
                failAfterQuery(target.table(), connection, failure);
            }
        }
        return target.evaluatedBodies().poll();
    }

    /** Returns {@code first}, and the relation's next inserts and updates that have the same shape. */
    private List<GeneratedColumns.Change> listNextChanges(GeneratedColumns.Change first) throws SQLException {
        int oid = first.body().getInt(first.body().position() - Integer.BYTES);
        int xid = first.xid();
        List<GeneratedColumns.Change> changes = new ArrayList<>(List.of(first));
        for (ByteBuffer next : messages.peekMessages()) {
            ByteBuffer message = next.duplicate();
            byte type = message.get();
            if (type == 'B') {
                xid = message.getInt(message.position() + 2 * Long.BYTES);
            } else if ((type == 'I' || type == 'U') && message.getInt() == oid) {
                changes.add(new GeneratedColumns.Change(xid, type, message));
            } else if (type == 'R' && message.getInt() == oid) {
                break;
            }
        }
        return changes;
    }

    private void waitUntilVisible(Set<Integer> xids) throws SQLException, InterruptedException {
        watcher.waitUntilVisible(xids, getEvaluationConnection());
    }

    private SourceConnection getEvaluationConnection() throws SQLException {
        if (evaluationConnection == null) {
            evaluationConnection = scope.addResource(context.connections().connect(SourceServer.Purpose.CONTROL));
            evaluationConnection.execute(TableLocks.formatTimeout(100, false));
        }
        return evaluationConnection;
    }
}
