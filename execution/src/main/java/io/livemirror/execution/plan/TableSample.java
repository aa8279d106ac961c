package io.livemirror.execution.plan;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import java.util.function.UnaryOperator;

/**
 * The TABLESAMPLE clause of a scan. Its expressions refer to no column.
 *
 * @param isByBlock whether the method is SYSTEM, and not BERNOULLI
 * @param percent a real
 * @param seed a value of any fixed-width type
 * @param salt makes the samples of one statement independent, unless they are REPEATABLE
 * @param rangeShift SYSTEM chooses ranges of 2 to this power of row ids
 * @param rowInterval with SYSTEM, only one of each this many consecutive rows of a chosen range is read
 */
public record TableSample(
        boolean isByBlock, Expression percent, Expression seed, int salt, int rangeShift, int rowInterval) {
    public static final int DEFAULT_RANGE_SHIFT = 8;

    public TableSample(boolean isByBlock, Expression percent, Expression seed, int salt) {
        this(isByBlock, percent, seed, salt, DEFAULT_RANGE_SHIFT, 1);
    }

    /** Returns a SYSTEM sample with a fixed seed. */
    public static TableSample ofRanges(double fraction, int rangeShift, int rowInterval) {
        return new TableSample(
                true,
                Literal.ofLong(DataType.REAL, Double.doubleToLongBits(100 * Math.min(1, fraction))),
                Literal.ofLong(DataType.BIGINT, 0),
                0,
                rangeShift,
                rowInterval);
    }

    public TableSample mapExpressions(UnaryOperator<Expression> mapper) {
        return new TableSample(isByBlock, mapper.apply(percent), mapper.apply(seed), salt, rangeShift, rowInterval);
    }
}
