package io.livemirror.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the rows of writable tables. */
public sealed interface WriteStatement extends Statement {
    /** The {@link ExpressionNode.ValueKeyword} that stands for a column's default. */
    String DEFAULT_KEYWORD = "default";

    /** INSERT. {@code rows} has the VALUES lists, or one empty list for DEFAULT VALUES, unless {@code query} supplies them. */
    record Insert(
            Query.@Nullable With with,
            QualifiedName table,
            List<String> columnNames,
            List<List<ExpressionNode>> rows,
            @Nullable Query query,
            List<String> stalenessHints)
            implements WriteStatement {}

    /** What happens to a row. */
    enum ActionKind {
        NOTHING,
        DELETE,
        UPDATE,
        INSERT
    }

    /** An action with the values of its columns. INSERT can omit {@code columnNames}. */
    record Action(ActionKind kind, List<String> columnNames, List<ExpressionNode> values) {}

    /** UPDATE or DELETE. {@code from} has the items of FROM or USING. */
    record Modify(
            Query.@Nullable With with,
            FromItem.Table target,
            Action action,
            List<FromItem> from,
            @Nullable ExpressionNode where,
            List<String> stalenessHints)
            implements WriteStatement {}

    /** The rows that a WHEN clause of MERGE applies to. */
    enum MatchKind {
        MATCHED,
        NOT_MATCHED_BY_SOURCE,
        NOT_MATCHED
    }

    record MergeClause(MatchKind match, @Nullable ExpressionNode condition, Action action) {}

    record Merge(
            Query.@Nullable With with,
            FromItem.Table target,
            FromItem source,
            ExpressionNode condition,
            List<MergeClause> clauses,
            List<String> stalenessHints)
            implements WriteStatement {}

    record Truncate(List<QualifiedName> tables) implements WriteStatement {}

    /** COPY FROM STDIN, with {@code options} as in {@link Statement.CopyTo}. */
    record CopyFrom(QualifiedName table, List<String> columnNames, Map<String, String> options)
            implements WriteStatement {}

    /** CREATE TABLE AS or CREATE MATERIALIZED VIEW. {@code query} has the name, the column names and the query. */
    record CreateTableAs(
            DefinitionStatement.CreateView query,
            boolean isTemporary,
            boolean isMaterializedView,
            boolean ifNotExists,
            boolean withData,
            boolean isDroppedAtCommit)
            implements WriteStatement {}

    /** REFRESH MATERIALIZED VIEW. */
    record Refresh(QualifiedName name) implements WriteStatement {}
}
