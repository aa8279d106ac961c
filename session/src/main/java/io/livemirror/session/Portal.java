package io.livemirror.session;

import io.livemirror.execution.expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and its position in the result. A cursor is a portal too. */
public final class Portal {
    final PreparedStatement statement;
    final List<Literal> parameters;
    final @Nullable RowFormat format;
    /** Orders portals and savepoints, so that a rollback closes the portals that were opened after its savepoint. */
    long sequence;
    /** Whether the portal outlives its transaction, as a cursor WITH HOLD does. */
    boolean isHeld;

    boolean hasStarted;
    boolean isSuspended;

    /** That of a suspended execution. */
    @Nullable
    StatementTrace trace;

    @Nullable
    RowSource rows;

    Portal(PreparedStatement statement, List<Literal> parameters, @Nullable RowFormat format) {
        this.statement = statement;
        this.parameters = parameters;
        this.format = format;
    }

    /** Returns null if the statement returns no rows. */
    public @Nullable RowFormat getFormat() {
        return format;
    }

    void close() {
        if (trace != null) {
            trace.recordSuccess();
            trace = null;
        }
        if (rows != null) {
            rows.close();
        }
    }
}
