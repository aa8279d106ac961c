package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.core.vector.Batch;
import io.livemirror.sql.pgcatalog.DatabaseMetadata;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.pgcatalog.VirtualRelation;
import io.livemirror.sql.pgcatalog.VirtualRow;
import io.livemirror.system.StatusMessage.NodeHealth;
import io.livemirror.system.StatusMessage.Report;
import io.livemirror.system.StatusMessage.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of schema {@code system}, and {@code pg_stat_activity}. Each covers the whole cluster. */
public final class SystemTables {
    public static final String SCHEMA_NAME = "system";
    public static final Map<String, VirtualRelation> RELATIONS = VirtualRelation.loadDefinitions(SystemTables.class);

    /** Replaces text that can contain row values which the reader may not see. */
    static final String HIDDEN_TEXT = "<insufficient privilege>";

    private static final String ACTIVITY_NAME = "pg_catalog.pg_stat_activity";

    private final StatusExchange exchange;
    private final NodeResources resources;

    public SystemTables(StatusExchange exchange, NodeResources resources) {
        this.exchange = exchange;
        this.resources = resources;
    }

    public static boolean hasTable(String qualifiedName) {
        return RELATIONS.containsKey(qualifiedName) || qualifiedName.equals(ACTIVITY_NAME);
    }

    /** Blocks for the other nodes, and returns the rows that {@code role} may see. */
    public List<Batch> readTable(String qualifiedName, Catalog catalog, RoleDefinition role) {
        VirtualRelation relation =
                Objects.requireNonNull(RELATIONS.getOrDefault(qualifiedName, PgCatalog.RELATIONS.get(qualifiedName)));
        if (qualifiedName.equals("system.query_history")) {
            return new HistoryRows(exchange, relation, role);
        }
        List<VirtualRow> rows = switch (qualifiedName) {
            case "system.sources" -> {
                // The reports must include each load that began before these watermarks.
                List<SourceStatus> statuses = resources.sourceStatuses().get();
                yield new SourceRows(catalog, exchange.collectSourceReports()).listSources(statuses, role);
            }
            case "system.tables" -> new SourceRows(catalog, exchange.collectReports(Topic.STORES)).listTables(role);
            case "system.nodes" -> listNodes(catalog);
            case "system.resource_groups" ->
                ResourceGroupRows.listGroups(
                        catalog, exchange.collectReports(Topic.NODE).values());
            case "system.grants" -> GrantRows.listGrants(catalog);
            case "system.reference_tables" -> listReferenceTables(catalog);
            case "system.snapshots" -> listSnapshots(catalog);
            case "system.indexes" -> new IndexStatuses(exchange).listRows(catalog, role);
            case "system.query_tasks" -> TaskRows.listTasks(exchange, catalog, role);
            case "system.pins" -> listPins(catalog);
            case "system.queries" ->
                streamSessions()
                        .filter(session -> session.state().equals(SessionStatus.ACTIVE))
                        .map(session -> describeQuery(session, role))
                        .toList();
            case ACTIVITY_NAME ->
                streamSessions().map(session -> describeActivity(session, role)).toList();
            default -> throw new IllegalArgumentException("qualifiedName=" + qualifiedName + " is not a system table");
        };
        return relation.createBatches(rows);
    }

    private static List<VirtualRow> listReferenceTables(Catalog catalog) {
        return catalog.tables().values().stream()
                .filter(table -> table.referenceSourceName() != null)
                .map(table -> new VirtualRow()
                        .setValue("schema_name", table.schema().schemaName())
                        .setValue("table_name", table.schema().name())
                        .setValue("source_name", table.referenceSourceName()))
                .toList();
    }

    private static List<VirtualRow> listSnapshots(Catalog catalog) {
        return catalog.snapshots().stream()
                .map(snapshot -> new VirtualRow()
                        .setValue("name", snapshot.name())
                        .setValue("state", snapshot.formatState())
                        .setValue("snapshot_timestamp", snapshot.timestampMicros())
                        .setValue("retained_bytes", snapshot.byteCount())
                        .setValue("error", snapshot.damage() != null ? snapshot.damage() : snapshot.error()))
                .toList();
    }

    private List<VirtualRow> listNodes(Catalog catalog) {
        SortedMap<Integer, Report> reports = exchange.collectReports(Topic.NODE);
        return catalog.nodes().values().stream()
                .map(node -> describeNode(node, reports.get(node.id())))
                .toList();
    }

    private static String describeState(NodeDefinition node, NodeResources.@Nullable Usage usage) {
        if (node.gatewayOnly()) {
            return node.scanWorker() ? "scan worker" : "gateway";
        }
        return usage != null && usage.failing() ? "failing" : node.draining() ? "draining" : "up";
    }

    private static VirtualRow describeNode(NodeDefinition node, @Nullable Report report) {
        NodeHealth health = report == null ? null : report.health();
        VirtualRow row = new VirtualRow()
                .setValue("node_id", node.id())
                .setValue("state", health == null ? "down" : describeState(node, health.usage()))
                .setValue("host", node.host())
                .setValue("sql_port", node.sqlPort())
                .setValue("ingest_port", node.ingestPort())
                .setValue("http_port", node.httpPort())
                .setValue("zone", node.zone());
        if (health == null) {
            return row;
        }
        NodeResources.Usage usage = health.usage();
        if (usage != null) {
            row.setValue("disk_free_bytes", usage.diskFreeBytes())
                    .setValue("buffer_pool_bytes", usage.bufferPoolBytes())
                    .setValue("query_memory_bytes", usage.queryMemoryBytes());
        }
        return row.setValue("uptime_ms", health.uptimeMillis())
                .setValue("cpu_seconds", health.cpuNanos() / 1e9)
                .setValue("memory_bytes", health.anonymousMemoryBytes())
                .setValue("heap_used_bytes", health.heapUsedBytes())
                .setValue("heap_limit_bytes", health.heapLimitBytes())
                .setValue("storage_limit_bytes", health.storageMemory().limitBytes())
                .setValue("write_buffer_bytes", health.storageMemory().writeBufferBytes())
                .setValue("primary_index_bytes", health.storageMemory().primaryIndexBytes())
                .setValue("history_bytes", health.storageMemory().historyBytes())
                .setValue("session_count", health.sessionCount())
                .setValue("serving_source_count", health.servingSourceCount())
                .setValue("catalog_version", health.catalogVersion())
                .setValue(
                        "recent_pause_ms",
                        health.recentPauseMicros() == null ? null : health.recentPauseMicros() / 1e3);
    }

    private List<VirtualRow> listPins(Catalog catalog) {
        List<VirtualRow> rows = new ArrayList<>();
        exchange.collectReports(Topic.PINS).forEach((nodeId, report) -> {
            for (PinStatus pin : report.pins()) {
                SourceDefinition source = catalog.sources().get(pin.sourceId());
                rows.add(new VirtualRow()
                        .setValue("node_id", nodeId)
                        .setValue("source_name", source == null ? null : source.name())
                        .setValue("snapshot_timestamp", pin.timestampMicros())
                        .setValue("age_ms", pin.ageMicros() / 1e3)
                        .setValue("retained_bytes", pin.retainedBytes())
                        .setValue("gateway_node_id", pin.gatewayNodeId())
                        .setValue("snapshot_id", pin.snapshotId())
                        .setValue("process_id", pin.processId() == 0 ? null : pin.processId()));
            }
        });
        return rows;
    }

    private Stream<SessionStatus> streamSessions() {
        return exchange.collectReports(Topic.SESSIONS).values().stream().flatMap(report -> report.sessions().stream());
    }

    private static VirtualRow describeQuery(SessionStatus session, RoleDefinition role) {
        return new VirtualRow()
                .setValue("process_id", session.processId())
                .setValue("node_id", session.processId() / SessionStatus.PROCESS_IDS_PER_NODE)
                .setValue("role_name", session.roleName())
                .setValue("application_name", session.applicationName())
                .setValue("started_at", session.startMicros())
                .setValue("elapsed_ms", session.elapsedMicros() / 1e3)
                .setValue("snapshot_timestamp", session.snapshotMicros())
                .setValue("query", canInspect(role, session) ? session.statementText() : HIDDEN_TEXT);
    }

    private static VirtualRow describeActivity(SessionStatus session, RoleDefinition role) {
        boolean isVisible = canInspect(role, session);
        return new VirtualRow()
                .setValue("datid", DatabaseMetadata.DATABASE_OID)
                .setValue("datname", Catalog.DEFAULT_NAME)
                .setValue("pid", session.processId())
                .setValue("usename", session.roleName())
                .setValue("application_name", session.applicationName())
                .setValue(
                        "client_addr", isVisible && !session.clientAddress().isEmpty() ? session.clientAddress() : null)
                .setValue("backend_start", session.connectedMicros())
                .setValue("query_start", session.startMicros())
                .setValue("state", session.state())
                .setValue("query", isVisible ? session.statementText() : HIDDEN_TEXT)
                .setValue("backend_type", "client backend");
    }

    private static boolean canInspect(RoleDefinition role, SessionStatus session) {
        return role.administrator()
                || (session.roleId() == null ? role.name().equals(session.roleName()) : role.id() == session.roleId());
    }
}
