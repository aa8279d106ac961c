package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant.Privilege;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.ResultColumns;
import io.livemirror.definition.ddl.RowChange;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.binder.WriteQueries;
import io.livemirror.sql.relation.Relation.Column;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs REFRESH MATERIALIZED VIEW, which stores the result that the owner of {@code table} would get. */
record ViewRefresh(SessionState state, WritableTable table) {
    private static final Set<Privilege> PRIVILEGES = Set.of(Privilege.MAINTAIN);

    /** The classes of SQLSTATE whose messages describe the transaction or the cluster, and no row. */
    private static final Set<String> PUBLIC_ERROR_CLASSES =
            Set.of("08", "25", "40", "53", "55", "57", "58", "72", "XX");

    void refreshView() {
        Catalog catalog = state.transaction.loadCatalog();
        ViewDefinition view =
                catalog.views().get(RowChange.reloadTable(catalog, table).viewId());
        if (view == null && table.isMaterializedView()) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "another transaction has dropped \"%s\"; repeat the transaction"
                            .formatted(table.getSchema().formatName()));
        } else if (view == null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a materialized view"
                            .formatted(table.getSchema().name()));
        }
        TableWrite.requirePermission(state, catalog, table, PRIVILEGES);
        if (new RoleRights(catalog, state.getCurrentRole())
                .ownsRelation(table.getSchema().id())) {
            storeResult(view);
            return;
        }
        requireCompleteSnapshot();
        try {
            storeResult(view);
        } catch (LivemirrorException exception) {
            throw PUBLIC_ERROR_CLASSES.contains(
                            exception.getSqlState().getCode().substring(0, 2))
                    ? exception
                    : new LivemirrorException(
                            exception.getSqlState(),
                            "the refresh of \"%s\" has failed; the cause can quote rows, so only the view's owner sees it"
                                    .formatted(table.getSchema().name()));
        }
    }

    /** Only the owner may choose which rows all readers get. */
    private void requireCompleteSnapshot() {
        SessionSettings settings = state.settings;
        if (!settings.getValue(Settings.SNAPSHOT_NAME).isEmpty()
                || settings.getValue(Settings.AS_OF_TIMESTAMP) != Settings.OFF
                || !settings.getValue(Settings.SNAPSHOT_SOURCES).isEmpty()
                || !settings.getValue(Settings.EXCLUDED_SOURCES).isEmpty()
                || !settings.getValue(Settings.REFERENCE_SOURCES)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "only the owner of \"%s\" can refresh it from an earlier or a partial snapshot; reset snapshot_name, as_of_timestamp, snapshot_sources, excluded_sources and reference_sources"
                            .formatted(table.getSchema().name()));
        }
    }

    private void storeResult(ViewDefinition view) {
        ParsedStatement query = new ParsedStatement(
                WriteQueries.createViewScan(view.schemaName(), view.name()), "REFRESH\0" + view.name());
        QueryRunner.Execution execution = new QueryRunner(state, false)
                .startExecution(new PreparedStatement(query, List.of(), List.of(), null), List.of(), null);
        try (RowSource rows = execution.rows()) {
            state.reportSnapshot(rows, true);
            Catalog catalog = execution.plan().catalog();
            List<DataType> types = execution.plan().query().columns().stream()
                    .map(Column::type)
                    .toList();
            if (types.equals(
                    table.getSchema().columns().stream().map(ColumnSchema::type).toList())) {
                replaceRows(catalog, table, execution);
                return;
            }
            // The view has followed a source's migration, and a cast to the former types could change values.
            replaceRows(catalog, table, null);
            state.transaction.addDefinition(ResultColumns.compileTypeChange(table, types), state::sendNotice);
            Catalog retyped = state.transaction.getNewestCatalog();
            replaceRows(retyped, Objects.requireNonNull(retyped.getWorkspaces().findVersion(table)), execution);
        }
    }

    private void replaceRows(Catalog catalog, WritableTable target, QueryRunner.@Nullable Execution execution) {
        try (TableWrite write = new TableWrite(state, catalog, target, PRIVILEGES)) {
            if (execution == null) {
                write.deleteAllRows();
            } else {
                write.storeResult(execution);
            }
            write.finishWrite();
        }
    }
}
