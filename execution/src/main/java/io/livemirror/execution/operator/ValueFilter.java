package io.livemirror.execution.operator;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.LongVector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of a LONG column that an operator can use, known only at run time: the keys of a join's hash table, or the threshold of a top-N. Only a {@link KeyList} is also for other columns. It is an optimization, so a scan may pass rows that it rejects. Values are as stored.
 * Thread-safe.
 */
public interface ValueFilter {
    /** Inclusive bounds of the accepted values. */
    record Bounds(long minimum, long maximum, boolean acceptsNull) {}

    /** Returns the current bounds. They can narrow during a scan, so read them for each morsel. */
    Bounds getBounds();

    /** Returns whether the bounds narrow toward the highest values, which are usually in the newest rows. */
    default boolean keepsHighestValues() {
        return false;
    }

    /** Returns whether every row of the scan reaches a top-N, so that the scan may call {@link #narrowByKeys}. */
    default boolean countsScannedRows() {
        return false;
    }

    /** Narrows the bounds by the keys of {@code count} rows that pass the scan's filter, before their other columns are decoded. */
    default void narrowByKeys(int count, Supplier<LongVector> keys) {}

    /** Returns the test of the values within the bounds, or null if there is none that is worth its time. */
    default @Nullable MemberTest findMemberTest() {
        return null;
    }

    @FunctionalInterface
    interface MemberTest {
        /**
         * Writes the ascending indexes of the accepted ones among the first {@code count} of {@code values} to {@code
         * selection}, and returns their count. It does not consider nulls.
         */
        int filterValues(long[] values, int count, int[] selection);
    }

    /** Returns whether the stored values of {@code type} are longs that compare as the type does. */
    static boolean supportsType(DataType type) {
        return type.getPhysicalType() == PhysicalType.LONG && ValueOrder.isIdentity(type);
    }
}
