package io.livemirror.execution.plan;

import io.livemirror.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window function or an aggregate over a window.
 *
 * @param functionName row_number, rank, dense_rank, percent_rank, cume_dist, ntile, lag, lead, first_value, last_value,
 *     nth_value, or the name of {@code aggregate}
 * @param argumentColumns empty for an aggregate, which has its own arguments
 * @param aggregate the call if it is an aggregate, otherwise null
 */
public record WindowCall(
        String functionName,
        List<Integer> argumentColumns,
        @Nullable AggregateCall aggregate,
        WindowFrame frame,
        DataType resultType) {}
