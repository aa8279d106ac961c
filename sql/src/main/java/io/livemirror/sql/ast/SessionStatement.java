package io.livemirror.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads or changes only the state of its session. */
public sealed interface SessionStatement extends Statement {
    /**
     * SET. {@code SET TIME ZONE}, {@code SCHEMA}, {@code NAMES}, {@code ROLE} and {@code SESSION AUTHORIZATION} have
     * the names {@code timezone}, {@code search_path}, {@code client_encoding}, {@code role} and {@code
     * session_authorization}.
     *
     * @param name lower case
     * @param value null for DEFAULT; the items of a list are separated by a comma and a space
     */
    record SetSetting(String name, @Nullable String value, boolean isLocal) implements SessionStatement {}

    /** RESET, or RESET ALL if {@code name} is null. */
    record ResetSetting(@Nullable String name) implements SessionStatement {}

    /** SHOW, or SHOW ALL if {@code name} is null. The name is lower case. */
    record ShowSetting(@Nullable String name) implements SessionStatement {}

    enum IsolationLevel {
        READ_UNCOMMITTED,
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    /** Transaction characteristics. A null component was not specified. */
    record TransactionModes(
            @Nullable IsolationLevel isolationLevel,
            @Nullable Boolean readOnly) {}

    /** BEGIN, or START TRANSACTION, which has another command tag. */
    record Begin(TransactionModes modes, boolean isStartTransaction) implements SessionStatement {}

    /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code isSessionDefault}. */
    record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements SessionStatement {}

    record Commit(boolean chain) implements SessionStatement {}

    record Rollback(boolean chain) implements SessionStatement {}

    record Savepoint(String name) implements SessionStatement {}

    record ReleaseSavepoint(String name) implements SessionStatement {}

    record RollbackToSavepoint(String name) implements SessionStatement {}

    record DeclareCursor(String name, boolean binary, boolean withHold, Select select) implements SessionStatement {}

    /**
     * A forward FETCH, or MOVE if {@code isMove}. The parser refuses the other directions.
     *
     * @param rowCount {@link Long#MAX_VALUE} for ALL
     */
    record Fetch(String cursorName, long rowCount, boolean isMove) implements SessionStatement {}

    /** CLOSE, or CLOSE ALL if {@code name} is null. */
    record CloseCursor(@Nullable String name) implements SessionStatement {}

    record Prepare(String name, List<TypeName> parameterTypes, Select select) implements SessionStatement {}

    record Execute(String name, List<ExpressionNode> arguments) implements SessionStatement {}

    /** DEALLOCATE, or DEALLOCATE ALL if {@code name} is null. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    enum DiscardTarget {
        ALL,
        PLANS,
        SEQUENCES,
        TEMP
    }

    record Discard(DiscardTarget target) implements SessionStatement {}

    /** {@code UNLISTEN *}, which connection pools send when they reset a session. */
    record UnlistenAll() implements SessionStatement {}
}
