package io.livemirror.system;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.OmittedTables;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.connector.spi.ConnectorStatus;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.BindingChecker;
import io.livemirror.sql.pgcatalog.VirtualRow;
import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import io.livemirror.system.SourceReplicas.Replica;
import io.livemirror.system.StatusMessage.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The rows of {@code system.sources} and {@code system.tables}. */
final class SourceRows {
    private static final String[] TABLE_COUNTER_NAMES = {
        "live_row_count",
        "dead_row_count",
        "file_count",
        "file_bytes",
        "rewrite_count",
        "row_group_count",
        "index_bytes",
        "flushed_bytes",
        "rewritten_bytes",
        "rewrite_backlog_row_count"
    };

    private final Catalog catalog;
    private final SortedMap<Integer, Report> reports;
    private final Map<Integer, Replica> replicas;
    private final Map<Integer, ConnectorStatus> connectors = new HashMap<>();

    SourceRows(Catalog catalog, SortedMap<Integer, Report> reports) {
        this.catalog = catalog;
        this.reports = reports;
        this.replicas = SourceReplicas.selectReplicas(reports);
        reports.values()
                .forEach(report -> report.connectors().forEach(status -> connectors.put(status.sourceId(), status)));
    }

    List<VirtualRow> listSources(List<SourceStatus> statuses, RoleDefinition role) {
        Map<Integer, SourceStatus> statusesById = new HashMap<>();
        statuses.forEach(status -> statusesById.put(status.sourceId(), status));
        List<VirtualRow> rows = new ArrayList<>();
        for (SourceDefinition source : catalog.sources().values()) {
            SourceStatus unknown = new SourceStatus(
                    source.id(), 0, 0, SourceWatermark.NO_WATERMARK, 0, 0, 0, 0, false, false, null, Map.of());
            rows.add(describeSource(source, statusesById.getOrDefault(source.id(), unknown), role));
        }
        return rows;
    }

    /** Returns why a query that reads {@code source} would fail, or null. */
    @Nullable
    String findQueryProblem(SourceDefinition source, List<SourceStatus> statuses) {
        SourceStatus status = statuses.stream()
                .filter(candidate -> candidate.sourceId() == source.id())
                .findFirst()
                .orElse(null);
        if (status == null || !replicas.containsKey(source.id())) {
            return "none of its replicas is serving";
        }
        ConnectorStatus connector = connectors.get(source.id());
        String error = findError(source, status, connector);
        String loadProblem = findLoadProblem(source);
        if (error != null) {
            return "it has failed: " + error;
        } else if (loadProblem != null) {
            return loadProblem;
        } else if (connector != null && connector.loadProgress() != null) {
            return "it is loading: " + connector.loadProgress();
        }
        return status.watermarkMicros() == SourceWatermark.NO_WATERMARK && !status.finished()
                ? "it has no watermark yet"
                : null;
    }

    boolean isConnecting(SourceDefinition source) {
        ConnectorStatus connector = connectors.get(source.id());
        return connector != null
                && connector.loadProgress() != null
                && connector.loadProgress().startsWith(ConnectorStatus.CONNECTING);
    }

    @Nullable
    String findLoadProblem(SourceDefinition source) {
        List<String> loadingNames = listTableNames(source, TableState.LOADING);
        return loadingNames.isEmpty() ? findMissingData(source) : "it is loading " + String.join(", ", loadingNames);
    }

    private @Nullable String findMissingData(SourceDefinition source) {
        List<String> tableNames = listTableNames(source, TableState.MISSING_DATA);
        return tableNames.isEmpty()
                ? null
                : "data is missing from " + String.join(", ", tableNames) + " until the source truncates or reloads";
    }

    /** A source of which no serving replica answers has no rows. */
    List<VirtualRow> listTables(RoleDefinition role) {
        RoleRights rights = new RoleRights(catalog, role);
        List<VirtualRow> rows = new ArrayList<>();
        for (SourceDefinition source : catalog.sources().values()) {
            Replica replica = replicas.get(source.id());
            if (replica == null) {
                continue;
            }
            Map<Integer, TableStatistics> statisticsByTableId = new HashMap<>();
            replica.tables().forEach(statistics -> statisticsByTableId.put(statistics.tableId(), statistics));
            for (TableDefinition table : catalog.tables().values()) {
                VirtualRow row = describeStatistics(
                        statisticsByTableId.get(table.schema().id()));
                if (rights.isSubjectToPolicies(table.schema().id())) {
                    row.setValues(null, TABLE_COUNTER_NAMES);
                }
                describeBinding(row, table.schema(), source);
                String error = findScanError(table.schema(), source);
                row.setValue("error", error == null || role.administrator() ? error : SystemTables.HIDDEN_TEXT);
                rows.add(row.setValue("table_name", table.schema().name())
                        .setValue("schema_name", table.schema().schemaName())
                        .setValue("source_name", source.name())
                        .setValue("node_id", replica.nodeId()));
            }
        }
        return rows;
    }

    private @Nullable String findScanError(TableSchema table, SourceDefinition source) {
        List<Integer> columnIds = HiddenColumns.removeFrom(table).columns().stream()
                .map(ColumnSchema::id)
                .toList();
        return BindingChecker.findProblems(catalog, table, columnIds, List.of(source))
                .get(source.id());
    }

    private void describeBinding(VirtualRow row, TableSchema table, SourceDefinition source) {
        TableBinding binding = catalog.bindings().getOrigin(table.id()).findBinding(source.id());
        if (binding == null || source.origin() == null || !binding.published()) {
            return;
        }
        List<String> publishedNames = new ArrayList<>();
        List<String> mirroredNames = new ArrayList<>();
        for (ColumnSchema column : HiddenColumns.removeFrom(table).columns()) {
            TableBinding.Column published = binding.findColumn(column.id());
            if (published != null) {
                publishedNames.add(published.name());
                mirroredNames.add(column.name());
            }
        }
        row.setValue("published_name", binding.name())
                .setValue("published_column_names", publishedNames)
                .setValue("mirrored_column_names", mirroredNames);
    }

    private VirtualRow describeSource(SourceDefinition source, SourceStatus status, RoleDefinition role) {
        ConnectorStatus connector = connectors.get(source.id());
        boolean hasWatermark = status.watermarkMicros() != SourceWatermark.NO_WATERMARK;
        String error = findError(source, status, connector);
        VirtualRow row = new VirtualRow();
        status.lagMicrosByStage().forEach((stage, micros) -> row.setValue(stage.getName() + "_lag_ms", micros / 1e3));
        return row.setValue("name", source.name())
                .setValue(
                        "state", getState(source, status, error != null && !error.equals(SourceStatus.NO_LEADER_ERROR)))
                .setValue("leader_node_id", status.leaderNodeId() == 0 ? null : status.leaderNodeId())
                .setValue("saved_sequence", status.savedSequence())
                .setValues(hasWatermark ? status.watermarkMicros() : null, "watermark", "watermark_micros")
                .setValue("lag_ms", hasWatermark ? status.lagMicros() / 1e3 : null)
                .setValue("saved_lag_ms", hasWatermark ? status.savedLagMicros() / 1e3 : null)
                .setValue("change_count", status.changeCount())
                .setValue("sender_connected", status.hasSender())
                .setValue("anomaly_count", status.anomalyCount())
                .setValue("error", error == null || role.administrator() ? error : SystemTables.HIDDEN_TEXT)
                .setValue("source_id", source.id())
                .setValue("staged", source.staged())
                .setValue(
                        "kind",
                        source.origin() == null ? "pushed" : source.origin().connectorName())
                .setValue(
                        "unpublished_tables",
                        catalog.tables().values().stream()
                                .flatMap(table -> OmittedTables.listUnpublishedNames(catalog, table, source).stream())
                                .distinct()
                                .toList())
                .setValue(
                        "excluded_tables",
                        source.origin() == null
                                ? List.of()
                                : source.origin().excludedTables().stream()
                                        .sorted()
                                        .toList())
                .setValue(
                        "unconfirmed_tables",
                        catalog.tables().values().stream()
                                .map(TableDefinition::schema)
                                .filter(table -> catalog.bindings()
                                        .getOrigin(table.id())
                                        .refusals()
                                        .containsKey(source.id()))
                                .map(BindingRegistry::formatName)
                                .toList())
                .setValue("log_node_ids", source.placement().logNodeIds())
                .setValue("serving_node_ids", source.placement().servingNodeIds())
                .setValue("load_progress", connector == null ? null : describeLoad(connector, role))
                .setValue("retained_wal_bytes", connector == null ? null : connector.retainedLogBytes());
    }

    /** The progress is free text, which has row counts, and after a failure an error that can quote a row. */
    private @Nullable String describeLoad(ConnectorStatus connector, RoleDefinition role) {
        String progress = connector.loadProgress();
        if (progress == null || role.administrator()) {
            return progress;
        }
        RoleRights rights = new RoleRights(catalog, role);
        return progress.contains(ConnectorStatus.RETRIED_FAILURE)
                        || catalog.tables().keySet().stream().anyMatch(rights::isSubjectToPolicies)
                ? SystemTables.HIDDEN_TEXT
                : progress;
    }

    private @Nullable String findError(
            SourceDefinition source, SourceStatus status, @Nullable ConnectorStatus connector) {
        if (source.reopened()) {
            return "a recovery has undone the source's FINISH; run ALTER SOURCE ... FINISH FORCE to keep its rows as they are, or RESUME to follow its database again";
        }
        if (isPaused(source)) {
            return "this cluster was restored or copied, and the source's subscription belongs to the original; run ALTER SOURCE ... RESUME";
        }
        if (connector != null && connector.error() != null) {
            return connector.error();
        }
        String error = status.error() != null ? status.error() : findMissingData(source);
        return error != null ? error : findOmittedTable(source);
    }

    private @Nullable String findOmittedTable(SourceDefinition source) {
        return catalog.tables().values().stream()
                .map(table -> OmittedTables.findProblem(catalog, table, source))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    String getState(SourceDefinition source, SourceStatus status, boolean hasError) {
        if (status.finished()) {
            return "finished";
        } else if (source.reopened() || isPaused(source)) {
            return "paused";
        } else if (hasError) {
            return "error";
        } else if (source.staged()) {
            return "staged";
        } else if (isLoading(source)) {
            return "loading";
        } else if (status.leaderNodeId() == 0) {
            return "unavailable";
        }
        return status.watermarkMicros() == SourceWatermark.NO_WATERMARK ? "waiting" : "active";
    }

    /** The watermark is that of the most advanced replica, and another may not have replayed the start of a load yet. */
    private boolean isLoading(SourceDefinition source) {
        return reports.values().stream()
                .flatMap(report -> report.tablesBySourceId().getOrDefault(source.id(), List.of()).stream())
                .anyMatch(table ->
                        table.state() == TableState.LOADING && catalog.tables().containsKey(table.tableId()));
    }

    private boolean isPaused(SourceDefinition source) {
        return !source.finished() && source.origin() != null && source.origin().isPaused(catalog);
    }

    private List<String> listTableNames(SourceDefinition source, TableState state) {
        Replica replica = replicas.get(source.id());
        List<String> names = new ArrayList<>();
        for (TableStatistics statistics : replica == null ? List.<TableStatistics>of() : replica.tables()) {
            TableDefinition table = catalog.tables().get(statistics.tableId());
            if (table != null && statistics.state() == state) {
                names.add(table.schema().formatName());
            }
        }
        return names;
    }

    private static VirtualRow describeStatistics(@Nullable TableStatistics statistics) {
        if (statistics == null) {
            return new VirtualRow().setValue("state", "ready").setValues(0L, TABLE_COUNTER_NAMES);
        }
        return new VirtualRow()
                .setValue("state", statistics.state().name().toLowerCase(Locale.ROOT))
                .setValue("live_row_count", statistics.liveRowCount())
                .setValue("dead_row_count", statistics.deadRowCount())
                .setValue("file_count", statistics.fileCount())
                .setValue("file_bytes", statistics.fileBytes())
                .setValue("rewrite_count", statistics.rewriteCount())
                .setValue("row_group_count", statistics.rowGroupCount())
                .setValue("index_bytes", statistics.indexRunBytes())
                .setValue("flushed_bytes", statistics.flushedBytes())
                .setValue("rewritten_bytes", statistics.rewrittenBytes())
                .setValue("rewrite_backlog_row_count", statistics.rewriteBacklogRowCount());
    }
}
