package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant.Privilege;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.ddl.CatalogChange;
import io.livemirror.definition.ddl.DefinitionCompiler;
import io.livemirror.definition.ddl.OutdatedCheckException;
import io.livemirror.definition.ddl.ReusedLabels;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.ast.WriteStatement;
import io.livemirror.sql.ast.WriteStatement.ActionKind;
import io.livemirror.sql.binder.WriteQueries;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change definitions or rows. A write runs a query, stores its result as files, and adds those to the transaction. */
final class WriteExecutor {
    private final SessionState state;
    private final QueryRunner queries;

    /** A target table, the privileges that a statement needs on it, and the query that computes the statement's effect. */
    private record BoundWrite(WritableTable table, Set<Privilege> privileges, ParsedStatement query) {}

    WriteExecutor(SessionState state, QueryRunner queries) {
        this.state = state;
        this.queries = queries;
    }

    /** Returns the plan that determines the statement's parameters, or null if it can have none. */
    @Nullable
    PlannedQuery planWrite(String text, WriteStatement statement, List<DataType> declaredTypes) {
        ParsedStatement query = switch (statement) {
            case WriteStatement.CreateTableAs create ->
                new ParsedStatement(create.query().select(), text);
            case WriteStatement.Insert _, WriteStatement.Modify _, WriteStatement.Merge _ ->
                bindWrite(text, statement).query;
            case WriteStatement.Truncate _, WriteStatement.CopyFrom _, WriteStatement.Refresh _ -> null;
        };
        return query == null
                ? null
                : queries.planQuery(query.text(), (Statement.Select) query.statement(), declaredTypes)
                        .query();
    }

    String runDefinition(DefinitionStatement statement) {
        return OutdatedCheckException.callWithRetries(
                () -> attemptDefinition(statement), state.transaction::repeatDefinitionChecks);
    }

    private String attemptDefinition(DefinitionStatement statement) {
        CatalogChange change = compileDefinition(statement);
        if (statement instanceof DefinitionStatement.AlterTable) {
            new RetypedKeyCheck(state).checkChange(change);
        }
        Catalog before = state.transaction.addDefinition(change, state::sendNotice);
        switch (statement) {
            case DefinitionStatement.CreateIndex index
            when index.isUnique() -> checkAllRows(resolveTable(index.table()));
            case DefinitionStatement.AlterTable alter when alter.addsConstraint() -> checkAlteredTable(alter.name());
            case DefinitionStatement.AlterTable _ -> checkRequiredColumns(before, state.transaction.getNewestCatalog());
            case DefinitionStatement.CreateTable create
            when create.isDroppedAtCommit() -> scheduleDrop(findNewTable(before, state.transaction.getNewestCatalog()));
            default -> {}
        }
        return change.commandTag();
    }

    /** Does nothing if IF EXISTS has skipped the statement. */
    private void checkAlteredTable(QualifiedName name) {
        if (state.getSearchPath().findRelation(state.transaction.getNewestCatalog(), name.schemaName(), name.name())
                != null) {
            checkAllRows(resolveTable(name));
        }
    }

    /** A new column that is NOT NULL and has no default needs an empty table. */
    private void checkRequiredColumns(Catalog before, Catalog after) {
        after.getWorkspaces().tables().forEach((tableId, table) -> {
            TableSchema previous = Objects.requireNonNull(before.findTableSchema(tableId));
            if (table.getSchema().version() != previous.version()
                    && table.getSchema().columns().stream()
                            .anyMatch(column -> !column.nullable()
                                    && column.defaultText() == null
                                    && previous.findColumnIndex(column.id()) < 0)) {
                checkAllRows(table);
            }
        });
    }

    private void checkAllRows(WritableTable table) {
        try (TableWrite write = openWrite(table, Set.of())) {
            write.checkAllRows();
        }
    }

    /** Applies ON COMMIT DROP to {@code table}, which is null if IF NOT EXISTS has skipped the statement. */
    private void scheduleDrop(@Nullable WritableTable table) {
        if (table == null) {
            return;
        }
        if (!table.isTemporary()) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        state.transaction.tables.dropAfterTransaction(table);
    }

    private static @Nullable WritableTable findNewTable(Catalog before, Catalog after) {
        return after.getWorkspaces()
                .findTable(table -> !before.getWorkspaces()
                        .tables()
                        .containsKey(table.getSchema().id()));
    }

    /** Returns the command tag. */
    String runWrite(Portal portal, WriteStatement statement) {
        return switch (statement) {
            case WriteStatement.CreateTableAs create -> createTable(portal, create);
            case WriteStatement.Insert insert -> "INSERT 0 " + insertRows(portal, insert);
            case WriteStatement.Modify modify -> modify.action().kind() + " " + applyQuery(portal, statement);
            case WriteStatement.Merge _ -> "MERGE " + applyQuery(portal, statement);
            case WriteStatement.Refresh refresh -> {
                new ViewRefresh(state, resolveTable(refresh.name())).refreshView();
                yield "REFRESH MATERIALIZED VIEW";
            }
            case WriteStatement.CopyFrom copy -> "COPY " + copyRows(copy);
            case WriteStatement.Truncate truncate -> {
                for (QualifiedName name : truncate.tables()) {
                    try (TableWrite write = openWrite(resolvePlainTable(name), Set.of(Privilege.TRUNCATE))) {
                        write.deleteAllRows();
                        write.finishWrite();
                    }
                }
                yield "TRUNCATE TABLE";
            }
        };
    }

    private CatalogChange compileDefinition(DefinitionStatement statement) {
        if (state.transaction.isReadOnly()) {
            throw new LivemirrorException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot change definitions in a read-only transaction");
        }
        Catalog catalog = state.transaction.prepareDefinition();
        return new DefinitionCompiler(state.service.sourceStatements, state.service.environment.requiresPassword())
                .compileStatement(
                        statement,
                        catalog,
                        state.getAuthorization(),
                        state.getSearchPath(),
                        new StatementContext(state, catalog, List.of()).keepSettings());
    }

    private String createTable(Portal portal, WriteStatement.CreateTableAs create) {
        PreparedStatement query =
                prepareQuery(portal, new ParsedStatement(create.query().select(), getText(portal)));
        List<Column> columns = queries.describeSelect(query);
        CatalogChange change = compileDefinition(new DefinitionStatement.CreateResultTable(create, columns));
        // The table is added once the query has started, because it could hide one that the query reads.
        Catalog before = state.transaction.getNewestCatalog();
        CatalogEditor trial = new CatalogEditor(before);
        change.edit().apply(trial, _ -> {});
        WritableTable table = findNewTable(before, trial.getCatalog());
        if (table == null) {
            state.sendNotice("relation \"%s\" already exists, skipping"
                    .formatted(create.query().name().name()));
            return change.commandTag();
        }
        if (create.isDroppedAtCommit()) {
            scheduleDrop(table);
        }
        if (!create.withData()) {
            state.transaction.addDefinition(change, state::sendNotice);
            return change.commandTag();
        }
        QueryRunner.Execution execution = queries.startExecution(query, portal.parameters, columns);
        try (RowSource rows = execution.rows()) {
            requireStorableLabels(table, execution.plan());
            state.reportSnapshot(rows, true);
            state.transaction.addDefinition(change, state::sendNotice);
            state.transaction.interruptDefinitions();
            try (TableWrite write = new TableWrite(state, state.transaction.getNewestCatalog(), table, Set.of())) {
                if (table.isMaterializedView()) {
                    write.storeResult(execution);
                } else {
                    write.insertRows(rows, table.getSchema().columns());
                }
                return "SELECT " + write.finishWrite();
            }
        }
    }

    private long insertRows(Portal portal, WriteStatement.Insert insert) {
        BoundWrite bound = bindPermittedWrite(portal, insert);
        PreparedStatement query = prepareQuery(portal, bound.query);
        QueryRunner.Execution execution =
                insert.query() == null ? queries.tryEvaluateValues(query, portal.parameters) : null;
        boolean hasOnlyValues = execution != null;
        if (execution == null) {
            state.transaction.flushInserts();
            execution = queries.startExecution(query, portal.parameters, null);
        }
        try (RowSource rows = execution.rows()) {
            requireStorableLabels(bound.table, execution.plan());
            state.reportSnapshot(rows, true);
            List<ColumnSchema> columns = createTranslator(bound.table)
                    .resolveColumns(insert.columnNames())
                    .subList(0, execution.plan().query().columns().size());
            if (hasOnlyValues
                    && state.transaction.getDefinitions() != null
                    && InsertBuffer.canDefer(bound.table, columns)) {
                return bufferRows(bound.table, columns, rows);
            }
            state.transaction.flushInserts();
            try (TableWrite write = new TableWrite(
                    state,
                    hasOnlyValues
                            ? state.transaction.loadCatalog()
                            : execution.plan().catalog(),
                    bound.table,
                    bound.privileges)) {
                write.insertRows(rows, columns);
                return write.finishWrite();
            }
        }
    }

    private long bufferRows(WritableTable table, List<ColumnSchema> columns, RowSource rows) {
        InsertBuffer buffer = state.transaction.getInsertBuffer();
        if (buffer == null || !buffer.canAppend(table, columns)) {
            buffer = new InsertBuffer(state, table, columns);
            state.transaction.replaceInsertBuffer(buffer);
        }
        state.transaction.recordBufferedInsert();
        long rowCount = 0;
        for (Batch batch = rows.readBatch(Long.MAX_VALUE); batch != null; batch = rows.readBatch(Long.MAX_VALUE)) {
            buffer.appendRows(batch);
            rowCount += batch.rowCount();
        }
        return rowCount;
    }

    /** Runs UPDATE, DELETE or MERGE. */
    private long applyQuery(Portal portal, WriteStatement statement) {
        BoundWrite bound = bindPermittedWrite(portal, statement);
        QueryRunner.Execution execution =
                queries.startExecution(prepareQuery(portal, bound.query), portal.parameters, null);
        try (RowSource rows = execution.rows();
                TableWrite write = new TableWrite(state, execution.plan().catalog(), bound.table, bound.privileges)) {
            requireStorableLabels(bound.table, execution.plan());
            state.reportSnapshot(rows, true);
            write.applyActions(rows, statement instanceof WriteStatement.Merge);
            return write.finishWrite();
        }
    }

    /** A temporary table follows no rename, and a materialized view only shows its query's last result. */
    private static void requireStorableLabels(WritableTable table, QueryRunner.Plan plan) {
        if (!table.isTemporary() && !table.isMaterializedView()) {
            ReusedLabels.requireStorableLabels(
                    plan.committedCatalog(),
                    plan.query().reads(),
                    plan.query().columns().stream().map(Column::type).toList());
        }
    }

    private BoundWrite bindPermittedWrite(Portal portal, WriteStatement statement) {
        BoundWrite bound = bindWrite(getText(portal), statement);
        TableWrite.requirePermission(state, state.transaction.loadCatalog(), bound.table, bound.privileges);
        return bound;
    }

    private long copyRows(WriteStatement.CopyFrom copy) {
        WritableTable table = resolvePlainTable(copy.table());
        List<ColumnSchema> columns = createTranslator(table).resolveColumns(copy.columnNames());
        List<Column> resultColumns = columns.stream()
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        CopyOptions options = CopyOptions.parse(copy.options(), resultColumns, true);
        options.checkOpaqueColumns(resultColumns, List.of());
        CopyDecoder decoder = new CopyDecoder(options, table.getSchema(), columns, state.getTimeZone());
        try (TableWrite write = openWrite(table, Set.of(Privilege.INSERT))) {
            CopySplitter splitter = new CopySplitter(
                    options,
                    columns.size(),
                    write.getTargetInputBytes(),
                    write.measureDefaults(columns),
                    state.receiver.startCopyInput(options.format() == CopyOptions.Format.BINARY, columns.size()),
                    state.activity::throwIfCancelled);
            CopyLines lines = new CopyLines();
            splitter.readChunks(decoder::checkHeader, chunk -> {
                lines.addChunk(chunk);
                write.insertLazily(
                        columns, chunk.recordCount(), chunk.estimatedBytes(), () -> decoder.decodeChunk(chunk));
            });
            return write.finishWrite(
                    index -> "COPY %s, %s".formatted(table.getSchema().name(), lines.formatPosition(index)));
        }
    }

    private TableWrite openWrite(WritableTable table, Set<Privilege> privileges) {
        state.confirmRights();
        Catalog catalog = state.transaction.loadCatalog();
        TableWrite.requirePermission(state, catalog, table, privileges);
        return new TableWrite(state, catalog, table, privileges);
    }

    private BoundWrite bindWrite(String text, WriteStatement statement) {
        return switch (statement) {
            case WriteStatement.Insert insert ->
                bindQuery(
                        text,
                        resolvePlainTable(insert.table()),
                        Stream.of(ActionKind.INSERT),
                        translator -> translator.translateInsert(insert));
            case WriteStatement.Modify modify ->
                bindQuery(
                        text,
                        resolvePlainTable(modify.target().name()),
                        Stream.of(modify.action().kind()),
                        translator -> translator.translateModify(modify));
            case WriteStatement.Merge merge ->
                bindQuery(
                        text,
                        resolvePlainTable(merge.target().name()),
                        merge.clauses().stream().map(clause -> clause.action().kind()),
                        translator -> translator.translateMerge(merge));
            default -> throw new IllegalArgumentException("statement=" + statement.getClass() + " has no target query");
        };
    }

    private static BoundWrite bindQuery(
            String text,
            WritableTable table,
            Stream<ActionKind> actions,
            Function<WriteQueries, Statement.Select> translation) {
        Set<Privilege> privileges = actions.filter(kind -> kind != ActionKind.NOTHING)
                .map(kind -> Privilege.valueOf(kind.name()))
                .collect(Collectors.toSet());
        // The plan cache identifies a query by its text. The translator's components are all else that the query
        // depends on.
        WriteQueries translator = createTranslator(table);
        return new BoundWrite(
                table, privileges, new ParsedStatement(translation.apply(translator), text + '\0' + translator));
    }

    private WritableTable resolvePlainTable(QualifiedName name) {
        WritableTable table = resolveTable(name);
        if (table.isMaterializedView()) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"%s\"".formatted(name));
        }
        return table;
    }

    private WritableTable resolveTable(QualifiedName name) {
        Catalog catalog = state.transaction.loadCatalog();
        Relation relation = state.getSearchPath().findRelation(catalog, name.schemaName(), name.name());
        // A commit on another node, which can have given the name to another table, can have missed this one.
        if ((relation == null || !isPrivate(catalog, relation))
                && state.service.environment.propagator().confirmCatalog().version() > catalog.version()) {
            catalog = state.transaction.loadCatalog();
            relation = state.getSearchPath().findRelation(catalog, name.schemaName(), name.name());
        }
        if (relation == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name), name.position(), null);
        }
        WritableTable table = catalog.getWorkspaces().tables().get(SearchPath.getRelationId(catalog, relation));
        if (table == null) {
            throw new LivemirrorException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot change \"%s\": mirrored tables, views and system tables are read-only".formatted(name));
        }
        SnapshotCatalog.requireVisibleTable(state, catalog, table.getSchema());
        return table;
    }

    /** Returns whether {@code relation} is temporary, or the transaction has already changed it. */
    private boolean isPrivate(Catalog catalog, Relation relation) {
        int relationId = SearchPath.getRelationId(catalog, relation);
        PendingDefinitions pending = state.transaction.getDefinitions();
        return relationId >= WritableTable.FIRST_TEMPORARY_ID
                || (pending != null
                        && !Objects.equals(
                                pending.base().getWorkspaces().tables().get(relationId),
                                pending.catalog().getWorkspaces().tables().get(relationId)));
    }

    private static WriteQueries createTranslator(WritableTable table) {
        return new WriteQueries(table.getSchema(), table.defaultExpressions());
    }

    private static String getText(Portal portal) {
        return Objects.requireNonNull(portal.statement.parsed()).text();
    }

    private static PreparedStatement prepareQuery(Portal portal, ParsedStatement query) {
        return new PreparedStatement(
                query,
                portal.statement.declaredTypes(),
                portal.statement.parameterTypes(),
                null,
                portal.statement.timeZone(),
                0);
    }
}
