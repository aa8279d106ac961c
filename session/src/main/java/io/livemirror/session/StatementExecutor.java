package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.Constants;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.SessionStatement.DeclareCursor;
import io.livemirror.sql.ast.SessionStatement.Execute;
import io.livemirror.sql.ast.SessionStatement.Fetch;
import io.livemirror.sql.ast.SessionStatement.Prepare;
import io.livemirror.sql.ast.SessionStatement.ShowSetting;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.ast.WriteStatement;
import io.livemirror.sql.binder.ConstantBinder;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes and runs each kind of statement. */
final class StatementExecutor {
    /**
     * How a statement was submitted.
     *
     * @param isScript whether it came in a simple query, whose results describe themselves
     * @param isInScriptBlock whether that script has several statements, which makes it a transaction block
     * @param endsScript whether it is the last of them, whose completion must follow the commit
     */
    record Mode(boolean isScript, boolean isInScriptBlock, boolean endsScript) {}

    private static final List<Column> EXPLAIN_COLUMNS = List.of(new Column("QUERY PLAN", DataType.TEXT));

    private final SessionState state;
    private final QueryRunner queries;
    private final SessionCommands commands;
    private final WriteExecutor writes;

    StatementExecutor(SessionState state) {
        this.state = state;
        this.queries = new QueryRunner(state, true);
        this.writes = new WriteExecutor(state, queries);
        this.commands = new SessionCommands(state);
    }

    PreparedStatement describeStatement(ParsedStatement parsed, List<DataType> declaredTypes) {
        Statement.Select select = QueryRunner.findSelect(parsed.statement());
        PlannedQuery query = parsed.statement() instanceof WriteStatement write
                ? writes.planWrite(parsed.text(), write, declaredTypes)
                : select == null
                        ? null
                        : queries.planQuery(parsed.text(), select, declaredTypes)
                                .query();
        List<Column> columns = switch (parsed.statement()) {
            case Statement.Select result ->
                describeResult(result, Objects.requireNonNull(query).columns());
            case Statement.Explain _ -> EXPLAIN_COLUMNS;
            case ShowSetting show -> SessionCommands.describeShow(show);
            case Execute execute -> getPreparedStatement(execute.name()).columns();
            case Fetch fetch when !fetch.isMove() -> getCursor(fetch).statement.columns();
            default -> null;
        };
        List<DataType> parameterTypes = new ArrayList<>(query == null ? List.of() : query.parameterTypes());
        declaredTypes.stream().skip(parameterTypes.size()).forEach(parameterTypes::add);
        parameterTypes.replaceAll(type -> type.equals(DataType.UNKNOWN) ? DataType.TEXT : type);
        return new PreparedStatement(parsed, declaredTypes, parameterTypes, columns, state.getTimeZone());
    }

    /** Returns a prepared statement with the current labels of its enums, which are not part of what the client was told. */
    PreparedStatement getPreparedStatement(String name) {
        PreparedStatement statement = state.objects.getStatement(name);
        if (statement.parsed() == null || !statement.hasEnum()) {
            return statement;
        }
        PreparedStatement current = describeStatement(
                statement.parsed(),
                statement.declaredTypes().stream()
                        .map(type -> type.details() instanceof EnumType ? findEnumType(type.getOid()) : type)
                        .toList());
        return statement.hasSameWireFormats(current) ? current.withTimeZone(statement.timeZone()) : statement;
    }

    DataType findEnumType(int oid) {
        DataType type = state.service
                .metadataCache
                .getMetadata(state.transaction.getQueryCatalog())
                .findType(oid, -1);
        return type != null && type.details() instanceof EnumType ? type : DataType.UNKNOWN;
    }

    /** Returns the format of a script's statement: text, unless it fetches from a BINARY cursor. */
    @Nullable
    RowFormat createScriptFormat(PreparedStatement statement) {
        if (statement.columns() == null) {
            return null;
        }
        return Objects.requireNonNull(statement.parsed()).statement() instanceof Fetch fetch
                ? getCursor(fetch).format
                : RowFormat.of(statement.columns(), false, state.getTimeZone());
    }

    void runPortal(Portal portal, ParsedStatement parsed, long maxRowCount, Mode mode) {
        if (!(parsed.statement() instanceof Statement.CopyTo)) {
            state.describedQuery = null;
        }
        // These statements write or discard the buffered rows by themselves.
        if (!(parsed.statement() instanceof WriteStatement.Insert
                || parsed.statement() instanceof SessionStatement.Commit
                || parsed.statement() instanceof SessionStatement.Rollback
                || parsed.statement() instanceof SessionStatement.RollbackToSavepoint)) {
            state.transaction.flushInserts();
        }
        RowFormat format = portal.format;
        if (format == null) {
            if (portal.hasStarted) {
                throw createUnrunnable();
            }
            portal.hasStarted = true;
            long completionCount = state.transaction.getCompletionCount();
            String commandTag = runCommand(portal, parsed.statement(), mode);
            // A refusal must precede the commit, and cannot follow one.
            if (state.transaction.getCompletionCount() == completionCount) {
                state.memory.resizeRetainedBytes(measureRetainedBytes());
            }
            if (mode.endsScript() && !state.transaction.isExplicit()) {
                state.transaction.commitDefinitions();
            }
            state.receiver.onCompletion(commandTag);
            return;
        }
        boolean isFirstExecution = !portal.hasStarted;
        RowSource rows = openPortal(portal);
        state.reportSnapshot(rows, isFirstExecution);
        if (mode.isScript()) {
            state.receiver.onRowDescription(format);
        }
        RowFormat currentFormat = new RowFormat(format.columns(), format.isBinary(), state.getTimeZone());
        long rowCount = transferRows(rows, maxRowCount, batch -> state.receiver.onRows(currentFormat, batch));
        portal.isSuspended = rowCount == maxRowCount;
        state.memory.resizeRetainedBytes(measureRetainedBytes());
        if (portal.isSuspended) {
            state.receiver.onSuspension();
            return;
        }
        state.receiver.onCompletion(
                switch (parsed.statement()) {
                    case Statement.Explain _ -> "EXPLAIN";
                    case ShowSetting _ -> "SHOW";
                    case Fetch _ -> "FETCH " + rowCount;
                    default -> "SELECT " + rowCount;
                });
    }

    /** Returns the bytes that the session keeps between statements. */
    long measureRetainedBytes() {
        return state.objects.measureResultBytes()
                + state.transaction.estimateRetainedBytes()
                + DefinitionSizes.estimateSessionBytes(state.transaction);
    }

    private RowSource openPortal(Portal portal) {
        if (!portal.hasStarted) {
            portal.hasStarted = true;
            portal.rows = openRows(portal.statement, portal.parameters);
        } else if (portal.rows != null) {
            portal.rows.checkAccess();
        }
        if (portal.rows == null || portal.rows.hasFailed()) {
            throw createUnrunnable();
        }
        portal.rows.skipUnreadRows();
        return portal.rows;
    }

    private RowSource openRows(PreparedStatement statement, List<Literal> parameters) {
        return switch (Objects.requireNonNull(statement.parsed()).statement()) {
            case Statement.Select select ->
                startResult(select, statement, parameters, Objects.requireNonNull(statement.columns()));
            case Statement.Explain explain -> queries.explainQuery(statement, parameters, explain.analyze());
            case ShowSetting show -> commands.showSettings(show);
            case Fetch fetch -> {
                Portal cursor = getCursor(fetch);
                QueryRunner.requireSameTypes(statement.columns(), cursor.statement.columns());
                yield openPortal(cursor).limitRows(fetch.rowCount());
            }
            case Execute execute -> {
                PreparedStatement target = getPreparedStatement(execute.name());
                QueryRunner.requireSameTypes(statement.columns(), target.columns());
                yield openRows(target, evaluateArguments(execute, target));
            }
            default -> throw createUnrunnable();
        };
    }

    private static List<Column> describeResult(Statement.Select select, List<Column> queryColumns) {
        return select.subscriptionInterval() == null ? queryColumns : Subscription.describeColumns(queryColumns);
    }

    private RowSource startResult(
            Statement.Select select, PreparedStatement statement, List<Literal> parameters, List<Column> columns) {
        String interval = select.subscriptionInterval();
        return interval == null
                ? queries.startQuery(statement, parameters, columns)
                : Subscription.start(state, queries, statement, parameters, columns, interval);
    }

    private String runCommand(Portal portal, Statement statement, Mode mode) {
        boolean isInBlock = mode.isInScriptBlock() || state.transaction.isExplicit();
        return switch (statement) {
            case Statement.VacuumFull vacuum -> new VacuumCommand(state, queries).runVacuum(vacuum);
            case Statement.Maintenance maintenance -> new VacuumCommand(state, queries).runMaintenance(maintenance);
            case Statement.CopyTo copy -> runCopy(portal, copy);
            case DefinitionStatement.CreateSnapshot create ->
                new SnapshotCreation(state, queries, writes).createSnapshot(create);
            case DefinitionStatement definition -> {
                String commandTag = writes.runDefinition(definition);
                state.transaction.recordDefinitionText(
                        Objects.requireNonNull(portal.statement.parsed()).text());
                yield commandTag;
            }
            case WriteStatement write -> writes.runWrite(portal, write);
            case DeclareCursor declare -> declareCursor(portal, declare, isInBlock);
            case Fetch move ->
                "MOVE " + transferRows(openPortal(getCursor(move)).limitRows(move.rowCount()), Long.MAX_VALUE, _ -> {});
            case Prepare prepare -> {
                String text = Objects.requireNonNull(portal.statement.parsed()).text();
                CatalogLookup lookup = queries.createLookup(state.transaction.getQueryCatalog());
                List<DataType> types = prepare.parameterTypes().stream()
                        .map(name -> ConstantBinder.resolveType(name, lookup::findSourceType)
                                .removeModifiers())
                        .toList();
                state.objects.putStatement(
                        prepare.name(), describeStatement(new ParsedStatement(prepare.select(), text), types));
                yield "PREPARE";
            }
            case Execute execute ->
                throw LivemirrorException.createUnsupported(
                        "EXECUTE of statement \"" + execute.name() + "\", which is not a query,");
            case SessionStatement command -> commands.runCommand(command, isInBlock);
            case Statement.Select _, Statement.Explain _ -> throw createUnrunnable();
        };
    }

    /** Returns the columns of the query that the client has just had described, if {@code copy} has its text. */
    private List<Column> takeDescribedColumns(PreparedStatement copy) {
        PreparedStatement query = state.describedQuery;
        state.describedQuery = null;
        return query != null
                        && Objects.requireNonNull(copy.parsed())
                                .text()
                                .contains(Objects.requireNonNull(query.parsed())
                                        .text()
                                        .strip())
                ? Objects.requireNonNull(query.columns())
                : List.of();
    }

    private String runCopy(Portal portal, Statement.CopyTo copy) {
        List<Column> columns = describeResult(copy.select(), queries.describeSelect(portal.statement));
        CopyOptions options = CopyOptions.parse(copy.options(), columns, false);
        options.checkOpaqueColumns(columns, takeDescribedColumns(portal.statement));
        CopyEncoder encoder = new CopyEncoder(options, columns, state.getTimeZone(), state.receiver);
        try (RowSource rows = startResult(copy.select(), portal.statement, portal.parameters, columns)) {
            state.reportSnapshot(rows, true);
            encoder.writeHeader();
            long rowCount = transferRows(rows, Long.MAX_VALUE, encoder::writeRows);
            encoder.writeTrailer();
            return "COPY " + rowCount;
        }
    }

    /** Starts the query at once, so that the cursor reads the snapshot of its DECLARE. */
    private String declareCursor(Portal declaration, DeclareCursor declare, boolean isInBlock) {
        if (!isInBlock && !declare.withHold()) {
            throw new LivemirrorException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
        }
        ParsedStatement select = new ParsedStatement(
                declare.select(),
                Objects.requireNonNull(declaration.statement.parsed()).text());
        PreparedStatement statement = describeStatement(select, declaration.statement.declaredTypes());
        RowFormat format =
                RowFormat.of(Objects.requireNonNull(statement.columns()), declare.binary(), state.getTimeZone());
        Portal cursor = new Portal(statement, declaration.parameters, format);
        cursor.isHeld = declare.withHold();
        state.objects.putPortal(declare.name(), cursor);
        state.reportSnapshot(openPortal(cursor), true);
        return "DECLARE CURSOR";
    }

    private Portal getCursor(Fetch fetch) {
        Portal cursor = state.objects.getPortal(fetch.cursorName());
        if (cursor.statement.parsed() == null || !(cursor.statement.parsed().statement() instanceof Statement.Select)) {
            throw new LivemirrorException(
                    SqlState.INVALID_CURSOR_STATE, "portal \"" + fetch.cursorName() + "\" is not a query");
        }
        return cursor;
    }

    private List<Literal> evaluateArguments(Execute execute, PreparedStatement target) {
        if (target.parsed() == null || !(target.parsed().statement() instanceof Statement.Select)) {
            throw LivemirrorException.createUnsupported("EXECUTE of a statement that is not a query");
        }
        List<DataType> types = target.parameterTypes();
        if (execute.arguments().size() != types.size()) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"%s\": expected %d, got %d"
                            .formatted(
                                    execute.name(),
                                    types.size(),
                                    execute.arguments().size()));
        }
        StatementContext context = new StatementContext(state, state.transaction.getQueryCatalog(), List.of());
        CatalogLookup lookup = queries.createLookup(state.transaction.getQueryCatalog());
        List<Literal> values = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            values.add(Constants.evaluateExpression(
                    ConstantBinder.bindConstant(execute.arguments().get(index), types.get(index), lookup), context));
        }
        return values;
    }

    private static long transferRows(RowSource rows, long maxRowCount, Consumer<Batch> consumer) {
        long rowCount = 0;
        while (rowCount < maxRowCount) {
            Batch batch = rows.readBatch(maxRowCount - rowCount);
            if (batch == null) {
                break;
            }
            try {
                consumer.accept(batch);
            } catch (RuntimeException exception) {
                rows.markFailed();
                throw exception;
            }
            rowCount += batch.rowCount();
        }
        return rowCount;
    }

    private static LivemirrorException createUnrunnable() {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has finished or failed, and cannot be run");
    }
}
