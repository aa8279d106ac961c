package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.SecondaryIndex;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.sql.pgcatalog.VirtualRow;
import io.livemirror.storage.IndexProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The progress of the secondary indexes on the nodes that answer. */
public record IndexStatuses(StatusExchange exchange) {
    /** Blocks, and returns the replicas' parts of {@code indexes}, of a committed {@code catalog}, that are not built yet. */
    public List<IndexProgress> listUnbuiltParts(Catalog catalog, List<SecondaryIndex> indexes) {
        List<IndexProgress> parts = new ArrayList<>();
        for (StatusMessage.Report report :
                exchange.collectReports(StatusMessage.Topic.INDEXES).values()) {
            if (Objects.requireNonNull(report.health()).catalogVersion() < catalog.version()) {
                parts.add(IndexProgress.UNSTARTED);
            }
            Objects.requireNonNull(report.indexes()).stream()
                    .filter(part ->
                            indexes.contains(part.index()) && !part.progress().isBuilt())
                    .forEach(part -> parts.add(part.progress()));
        }
        return parts;
    }

    List<VirtualRow> listRows(Catalog catalog, RoleDefinition role) {
        RoleRights rights = new RoleRights(catalog, role);
        List<VirtualRow> rows = new ArrayList<>();
        if (catalog.indexes().isEmpty()) {
            return rows;
        }

        exchange.collectReports(StatusMessage.Topic.INDEXES).forEach((nodeId, report) -> {
            for (StatusMessage.IndexReport part : Objects.requireNonNull(report.indexes())) {
                TableSchema table = catalog.findTableSchema(part.index().tableId());
                SourceDefinition source = catalog.sources().get(part.sourceId());
                IndexProgress progress = part.progress();
                if (table != null && source != null) {
                    rows.add(new VirtualRow()
                            .setValue("schema_name", table.schemaName())
                            .setValue("table_name", table.name())
                            .setValue("index_name", part.index().name())
                            .setValue("source_name", source.name())
                            .setValue("node_id", nodeId)
                            .setValue("state", progress.isBuilt() ? "ready" : "building")
                            .setValue("entry_count", progress.entryCount())
                            .setValue("index_bytes", progress.byteCount())
                            .setValue("run_count", progress.runCount())
                            .setValue(
                                    "error",
                                    progress.error() == null || role.administrator()
                                            ? progress.error()
                                            : SystemTables.HIDDEN_TEXT));
                    if (rights.isSubjectToPolicies(table.id())) {
                        rows.getLast().setValues(null, "entry_count", "index_bytes", "run_count");
                    }
                }
            }
        });
        return rows;
    }
}
