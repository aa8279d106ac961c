package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.relation.Constants;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Setting;
import io.livemirror.definition.setting.Settings;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.parser.SqlParser;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's session. Its methods follow the messages of the wire protocol, and results go to its {@link
 * ResultReceiver}. After any exception the caller reports the error and calls {@link #handleError}.
 */
public final class Session implements AutoCloseable {
    private final SessionState state;
    private final Transaction transaction;
    private final StatementExecutor executor;
    private final Map<String, String> reportedValues = new HashMap<>();
    private SessionSettings.@Nullable State reportedState;

    Session(SessionState state) {
        this.state = state;
        this.transaction = state.transaction;
        this.executor = new StatementExecutor(state);
        ThreadBudget.setCurrent(state.memory.budget);
        state.activity.setIdleState(false, state.settings.getValue(Settings.APPLICATION_NAME));
    }

    void markInternal() {
        state.isInternal = true;
    }

    void markMonitoring() {
        state.isMonitoring = true;
    }

    public SessionActivity getActivity() {
        return state.activity;
    }

    Transaction getTransaction() {
        return transaction;
    }

    public SessionObjects getObjects() {
        return state.objects;
    }

    public SessionMemory getMemory() {
        return state.memory;
    }

    /** Records that the client has received the description of {@code statement}. */
    public void recordDescription(PreparedStatement statement) {
        if (statement.columns() != null) {
            state.describedQuery = statement;
        }
    }

    public ZoneId getTimeZone() {
        return state.getTimeZone();
    }

    /** Returns ReadyForQuery's indicator: idle, in a transaction, or in a failed one. */
    public char getTransactionIndicator() {
        return transaction.getStatus() == Transaction.Status.FAILED ? 'E' : transaction.isExplicit() ? 'T' : 'I';
    }

    /** Returns how long the client may now stay idle, or 0 for no limit. */
    public long getIdleTimeoutMicros() {
        return state.settings.getValue(
                transaction.isExplicit() ? Settings.IDLE_IN_TRANSACTION_TIMEOUT : Settings.IDLE_SESSION_TIMEOUT);
    }

    /** Marks the session idle, and passes on each reported setting that has changed since the previous call. */
    public void enterIdleState(BiConsumer<String, String> changedSettings) {
        state.activity.setIdleState(transaction.isExplicit(), state.settings.getValue(Settings.APPLICATION_NAME));
        state.memory.shrinkRetainedBytes(executor.measureRetainedBytes());
        if (state.settings.getState().equals(reportedState)) {
            return;
        }
        reportedState = state.settings.getState();
        for (Setting<?> setting : Settings.listSettings()) {
            if (setting.isReported()) {
                String value = state.formatSetting(setting);
                if (!value.equals(reportedValues.put(setting.getName(), value))) {
                    changedSettings.accept(setting.getName(), value);
                }
            }
        }
    }

    /** Runs the statements of {@code script} in one implicit transaction, and returns at most {@code maxRowCount} rows of each. */
    public void executeScript(String script, long maxRowCount) {
        state.objects.closeStatement("");
        List<ParsedStatement> statements = parseScript(script);
        if (statements.isEmpty()) {
            state.receiver.onEmptyQuery();
        }
        for (int index = 0; index < statements.size(); index++) {
            StatementExecutor.Mode mode =
                    new StatementExecutor.Mode(true, statements.size() > 1, index == statements.size() - 1);
            StatementTrace trace = new StatementTrace(state, statements.get(index));
            try {
                executeScriptStatement(statements.get(index), maxRowCount, mode, trace);
            } catch (RuntimeException | Error e) {
                trace.recordFailure(e);
                throw e;
            }
            trace.recordSuccess();
        }
        synchronize();
    }

    /** Prepares a query again if another session's DDL changes its columns before it starts and sends anything. */
    private void executeScriptStatement(
            ParsedStatement parsed, long maxRowCount, StatementExecutor.Mode mode, StatementTrace trace) {
        while (true) {
            long catalogVersion = transaction.getQueryCatalog().version();
            PreparedStatement statement = prepareParsed(parsed, List.of(), trace);
            if (!statement.parameterTypes().isEmpty()) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_PARAMETER,
                        "there is no parameter $" + statement.parameterTypes().size());
            }
            Portal portal = new Portal(statement, List.of(), executor.createScriptFormat(statement));
            try {
                runPortal(portal, maxRowCount, mode, trace);
                return;
            } catch (ChangedResultTypeException e) {
                boolean isQuery = parsed.statement() instanceof Statement.Select
                        || parsed.statement() instanceof Statement.CopyTo;
                if (!isQuery || transaction.getQueryCatalog().version() == catalogVersion) {
                    throw e;
                }
            } finally {
                portal.close();
            }
        }
    }

    /** Parses and validates one statement. A type of {@link DataType#UNKNOWN}, or a missing one, is inferred. */
    public PreparedStatement prepareStatement(String sql, List<DataType> declaredTypes) {
        List<ParsedStatement> statements = parseScript(sql);
        if (statements.size() > 1) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        if (statements.isEmpty()) {
            return new PreparedStatement(null, declaredTypes, declaredTypes, null);
        }
        StatementTrace trace = new StatementTrace(state, statements.getFirst());
        try {
            return prepareParsed(statements.getFirst(), declaredTypes, trace);
        } catch (RuntimeException | Error e) {
            trace.recordFailure(e);
            throw e;
        }
    }

    /** Returns the enum or array of enums with {@code oid}, or the unknown type, which takes its definition from the context. */
    public DataType findEnumType(int oid) {
        return executor.findEnumType(oid);
    }

    /** Returns a prepared statement for binding. */
    public PreparedStatement getPreparedStatement(String name) {
        PreparedStatement statement = state.objects.getStatement(name);
        ParsedStatement parsed = statement.parsed();
        if (parsed == null || !statement.hasEnum()) {
            return statement;
        }
        requireUsableTransaction(parsed.statement());
        startStatement(parsed);
        try {
            return executor.getPreparedStatement(name);
        } finally {
            finishStatement(new StatementTrace(state, parsed));
        }
    }

    /** Parses a parameter in text format. The name in an OID alias is resolved as a cast would resolve it. */
    public Literal parseParameter(DataType type, String text) {
        if (!type.kind().isOidAlias()) {
            return Literals.parseText(type, text, getTimeZone());
        }
        StatementContext context = new StatementContext(state, transaction.getQueryCatalog(), List.of());
        return Constants.evaluateExpression(Coercions.castExplicitly(Literal.ofText(text), type), context);
    }

    /** Adds a statement whose parameters were refused to the query history. */
    public void recordBindFailure(PreparedStatement statement, RuntimeException failure) {
        new StatementTrace(state, statement.parsed()).recordFailure(failure);
    }

    /** Creates a portal. {@code format} is null if the statement returns no rows. */
    public void bindPortal(
            String name, PreparedStatement statement, List<Literal> parameters, @Nullable RowFormat format) {
        if (statement.parsed() != null) {
            requireUsableTransaction(statement.parsed().statement());
        }
        transaction.startIfNone();
        state.objects.putPortal(name, new Portal(statement, parameters, format));
    }

    /** Starts or continues a portal, and suspends it after {@code maxRowCount} rows. */
    public void executePortal(String name, long maxRowCount) {
        Portal portal = state.objects.getPortal(name);
        StatementTrace trace =
                portal.trace != null ? portal.trace : new StatementTrace(state, portal.statement.parsed());
        portal.trace = null;
        try {
            runPortal(portal, maxRowCount, new StatementExecutor.Mode(false, false, false), trace);
        } catch (RuntimeException | Error e) {
            trace.recordFailure(e);
            throw e;
        }
        if (portal.isSuspended) {
            portal.trace = trace;
        } else if (portal.statement.parsed() != null) {
            trace.recordSuccess();
        }
        transaction.interruptDefinitions();
    }

    /** Commits the implicit transaction, if there is one. */
    public void synchronize() {
        if (transaction.getStatus() == Transaction.Status.IMPLICIT) {
            // The commit can wait for an index, which a cancel request or the last statement's timeout must end.
            boolean isCancellable = transaction.getDefinitions() != null;
            if (isCancellable) {
                state.activity.resumeStatement();
            }
            try {
                transaction.commit();
            } catch (RuntimeException e) {
                // The transaction's statements are in the history as successful.
                new StatementTrace(state, SqlParser.parseScript("COMMIT").getFirst()).recordFailure(e);
                throw e;
            } finally {
                if (isCancellable) {
                    finishStatement(new StatementTrace(state, null));
                }
            }
        }
    }

    public void handleError() {
        transaction.handleError();
    }

    @Override
    public void close() {
        transaction.rollBack();
        state.objects.closePortals(_ -> true);
        state.objects.closeStatements();
        transaction.tables.close();
        state.memory.resizeRetainedBytes(0);
        state.memory.finishRequest();
        ThreadBudget.setCurrent(null);
        state.service.registry.removeSession(state.activity);
    }

    private List<ParsedStatement> parseScript(String sql) {
        try {
            state.memory.reservePlanning(sql);
            return SqlParser.parseScript(sql);
        } catch (RuntimeException e) {
            new StatementTrace(state, null).recordFailure(e);
            throw e;
        }
    }

    private PreparedStatement prepareParsed(
            ParsedStatement parsed, List<DataType> declaredTypes, StatementTrace trace) {
        requireUsableTransaction(parsed.statement());
        startStatement(parsed);
        try {
            return executor.describeStatement(parsed, declaredTypes);
        } finally {
            finishStatement(trace);
        }
    }

    private void startStatement(ParsedStatement parsed) {
        SessionResources resources = state.resolveResources();
        state.memory.setResources(resources);
        long settingMicros = state.settings.getValue(Settings.STATEMENT_TIMEOUT);
        long timeoutMicros = resources.limitTimeoutMicros(parsed.statement(), settingMicros);
        state.activity.startStatement(
                formatPublicText(parsed),
                timeoutMicros,
                timeoutMicros == settingMicros ? null : resources.group().name());
    }

    private void finishStatement(StatementTrace trace) {
        state.activity.finishStatement(trace, state.memory.getResources().group());
        state.memory.budget.restoreUsage(ThreadBudget.Usage.NONE);
    }

    private void runPortal(Portal portal, long maxRowCount, StatementExecutor.Mode mode, StatementTrace trace) {
        ParsedStatement parsed = portal.statement.parsed();
        if (parsed == null) {
            state.receiver.onEmptyQuery();
            return;
        }
        requireUsableTransaction(parsed.statement());
        startStatement(parsed);
        try {
            Runnable execution = () -> executor.runPortal(portal, parsed, maxRowCount, mode);
            if (QueryRunner.findSelect(parsed.statement()) != null
                    || parsed.statement() instanceof SessionStatement.Execute) {
                state.service.getMetrics().measureQuery(state.activity, execution);
            } else {
                execution.run();
            }

        } finally {
            transaction.recordCompletedStatement();
            finishStatement(trace);
        }
    }

    private void requireUsableTransaction(Statement statement) {
        boolean endsFailure = statement instanceof SessionStatement.Commit
                || statement instanceof SessionStatement.Rollback
                || statement instanceof SessionStatement.RollbackToSavepoint;
        if (transaction.getStatus() == Transaction.Status.FAILED && !endsFailure) {
            throw new LivemirrorException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        transaction.startIfNone();
    }

    /** Returns the text for system tables, which never show a statement that can contain a password. */
    static String formatPublicText(ParsedStatement parsed) {
        return switch (parsed.statement()) {
            case DefinitionStatement.CreateSource create -> "CREATE SOURCE " + create.name();
            case DefinitionStatement.SetSourceConnection alter -> "ALTER SOURCE " + alter.name() + " CONNECTION";
            case DefinitionStatement.CreateRole create -> "CREATE ROLE " + create.name();
            case DefinitionStatement.AlterRole alter -> "ALTER ROLE " + alter.name();
            default -> parsed.text();
        };
    }
}
