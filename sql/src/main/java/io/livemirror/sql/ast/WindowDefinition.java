package io.livemirror.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An OVER clause or an entry of a WINDOW clause.
 *
 * @param baseName the named window that this one extends
 * @param isReference whether the clause is a name without parentheses, which includes that window's frame
 */
public record WindowDefinition(
        @Nullable String baseName,
        boolean isReference,
        List<ExpressionNode> partitionBy,
        List<Query.SortItem> orderBy,
        @Nullable Frame frame,
        int position) {
    public enum FrameUnit {
        ROWS,
        RANGE,
        GROUPS
    }

    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    public record Bound(BoundKind kind, @Nullable ExpressionNode offset) {}

    public record Frame(FrameUnit unit, Bound start, Bound end, Exclusion exclusion) {}
}
