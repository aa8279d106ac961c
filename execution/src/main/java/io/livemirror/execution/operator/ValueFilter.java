package io.livemirror.execution.operator;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueOrder;

/** The values that a {@link RuntimeFilter} accepts, whichever column it is applied to. */
public interface ValueFilter {
    long getMinimum();

    long getMaximum();

    boolean acceptsNull();

    boolean hasValueFilter();

    int filterValues(long[] values, int count, int[] selection);

    /** Returns whether the stored values of {@code type} are longs that compare as the type does. */
    static boolean supportsType(DataType type) {
        return type.getPhysicalType() == PhysicalType.LONG && ValueOrder.isIdentity(type);
    }
}
