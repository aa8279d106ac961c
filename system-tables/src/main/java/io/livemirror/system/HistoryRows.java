package io.livemirror.system;

import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.sql.pgcatalog.VirtualRelation;
import io.livemirror.sql.pgcatalog.VirtualRow;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The rows of {@code system.query_history} that a role may see. A batch is one segment, and is fetched only when the query reads it. */
final class HistoryRows extends AbstractList<Batch> {
    private static final long QUERY_IDS_PER_NODE = 100_000_000_000_000L;

    private record Location(int nodeId, QueryHistory.Segment segment) {}

    private final StatusExchange exchange;
    private final VirtualRelation relation;
    private final RoleDefinition role;
    private final List<Location> locations = new ArrayList<>();

    HistoryRows(StatusExchange exchange, VirtualRelation relation, RoleDefinition role) {
        this.exchange = exchange;
        this.relation = relation;
        this.role = role;
        exchange.listHistorySegments()
                .forEach((nodeId, segments) ->
                        segments.forEach(segment -> locations.add(new Location(nodeId, segment))));
    }

    @Override
    public int size() {
        return locations.size();
    }

    @Override
    public Batch get(int index) {
        Location location = locations.get(index);
        byte[] content = QueryTask.callBlockingInCurrentTask(
                () -> exchange.readHistorySegment(location.nodeId, location.segment));
        return relation.createBatch(HistoryLog.decodeSegment(ByteBuffer.wrap(content)).stream()
                .filter(stored -> role.administrator() || stored.entry().roleId() == role.id())
                .map(stored -> describeEntry(location.nodeId, stored.sequence(), stored.entry()))
                .toList());
    }

    private VirtualRow describeEntry(int nodeId, long sequence, HistoryEntry entry) {
        return new VirtualRow()
                .setValue("query_id", nodeId * QUERY_IDS_PER_NODE + sequence)
                .setValue("role_name", entry.roleId() == HistoryEntry.NO_ROLE_ID ? null : entry.roleName())
                .setValue("query", entry.text().isEmpty() ? null : entry.text())
                .setValue("started_at", entry.startMicros())
                .setValue("queued_ms", entry.usage().queuedNanos() / 1e6)
                .setValue("duration_ms", entry.durationNanos() / 1e6)
                .setValue("cpu_ms", entry.usage().cpuNanos() / 1e6)
                .setValue(
                        "scanned_row_count",
                        entry.hasScannedHiddenRows() && !role.administrator()
                                ? null
                                : entry.usage().scannedRowCount())
                .setValue("sqlstate", entry.sqlState())
                .setValue("kind", entry.kind().name().toLowerCase(Locale.ROOT))
                .setValue(
                        "snapshot_timestamp",
                        entry.snapshotMicros() == HistoryEntry.NO_SNAPSHOT ? null : entry.snapshotMicros())
                .setValue("node_id", nodeId)
                .setValue("process_id", entry.processId() == 0 ? null : entry.processId())
                .setValue("application_name", entry.applicationName())
                .setValue("client_address", entry.clientAddress());
    }
}
