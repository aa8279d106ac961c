package io.livemirror.execution.plan;

import io.livemirror.core.type.DataType;
import java.util.List;

/**
 * A call of an aggregate function on columns of the input.
 *
 * @param filterColumn the boolean column of the FILTER clause, or {@link #NO_FILTER}
 * @param orderKeys the call's ORDER BY or WITHIN GROUP clause
 * @param stateTypes the columns that the PARTIAL step outputs for this call; empty if the call cannot be split
 */
public record AggregateCall(
        String functionName,
        List<Integer> argumentColumns,
        List<DataType> argumentTypes,
        boolean isDistinct,
        int filterColumn,
        List<SortKey> orderKeys,
        DataType resultType,
        List<DataType> stateTypes) {
    public static final int NO_FILTER = -1;
}
