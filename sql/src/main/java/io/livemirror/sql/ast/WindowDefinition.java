package io.livemirror.sql.ast;

import io.livemirror.execution.plan.WindowFrame;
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
    public record Bound(
            WindowFrame.BoundKind kind, @Nullable ExpressionNode offset) {}

    public record Frame(WindowFrame.Unit unit, Bound start, Bound end, WindowFrame.Exclusion exclusion) {}
}
