package io.livemirror.execution.plan;

import io.livemirror.execution.expression.Expression;
import org.jspecify.annotations.Nullable;

/** The rows of a partition that a window function sees for the current row. */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final WindowFrame DEFAULT = new WindowFrame(
            Unit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);

    /** Returns the frame of the whole partition, with this one's exclusion. */
    public WindowFrame extendToPartition() {
        return new WindowFrame(Unit.ROWS, DEFAULT.start, new Bound(BoundKind.UNBOUNDED_FOLLOWING, null), exclusion);
    }

    /** What an offset counts. */
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** The position of a bound relative to the current row. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** The EXCLUDE clause. */
    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /**
     * One end of a frame.
     *
     * @param value for PRECEDING and FOLLOWING. With ROWS and GROUPS, it is the bigint offset. With RANGE, it is the
     *     bound itself as an expression over the input row, such as {@code key - interval '1 day'}, with the sort
     *     direction applied and the same type kind as the order key.
     */
    public record Bound(BoundKind kind, @Nullable Expression value) {}
}
