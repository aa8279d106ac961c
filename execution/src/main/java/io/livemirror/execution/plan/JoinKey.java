package io.livemirror.execution.plan;

/** An equality between a column of a join's left input and one of its right input, each indexed within its input. */
public record JoinKey(int leftColumn, int rightColumn, NullMode nullMode) {
    /** How a null in this key compares. */
    public enum NullMode {
        /** {@code =} in a join condition: a null matches nothing. */
        NO_MATCH,
        /** IS NOT DISTINCT FROM: a null matches a null. */
        EQUAL,
        /** The compared value of IN, in a MARK or NULL_AWARE_ANTI join: a null makes the comparison unknown. */
        UNKNOWN
    }
}
