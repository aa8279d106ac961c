package io.livemirror.execution.operator;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Literal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The few keys of a join's build side, which a scan can look up in an index. It rejects no value itself.
 *
 * @param keys values of {@code type} in their stored representation; they can repeat, and can be null
 */
public record KeyList(DataType type, ColumnVector keys, int count) implements ValueFilter {
    private static final Bounds ALL_VALUES = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, true);

    @Override
    public Bounds getBounds() {
        return ALL_VALUES;
    }

    /** Returns the distinct keys that are not null. */
    public List<Literal> toLiterals() {
        Set<Literal> literals = LinkedHashSet.newLinkedHashSet(count);
        ColumnVector values = keys instanceof LongVector ? keys : Vectors.toBytes(keys, count);
        for (int row = 0; row < count; row++) {
            if (!values.isNull(row)) {
                literals.add(
                        values instanceof LongVector longs
                                ? Literal.ofLong(type, longs.values()[row])
                                : Literal.ofBytes(type, ((BytesVector) values).copyValue(row)));
            }
        }
        return List.copyOf(literals);
    }
}
