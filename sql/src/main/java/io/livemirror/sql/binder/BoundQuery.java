package io.livemirror.sql.binder;

import io.livemirror.sql.logical.LogicalNode;
import java.util.List;

/** A logical plan with its output. Each value is a column of the plan, or an untyped constant in a set operation. */
public record BoundQuery(LogicalNode plan, List<NamedColumn> columns) {
    BoundQuery withPlan(LogicalNode newPlan) {
        return new BoundQuery(newPlan, columns);
    }
}
