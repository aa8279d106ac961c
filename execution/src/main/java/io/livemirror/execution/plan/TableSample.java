package io.livemirror.execution.plan;

import io.livemirror.execution.expression.Expression;
import java.util.function.UnaryOperator;

/**
 * The TABLESAMPLE clause of a scan. Its expressions refer to no column.
 *
 * @param isByBlock whether the method is SYSTEM, and not BERNOULLI
 * @param percent a real
 * @param seed a value of any fixed-width type
 * @param salt makes the samples of one statement independent, unless they are REPEATABLE
 * @param rowInterval with SYSTEM, only one of each this many consecutive rows of a chosen range is read
 */
public record TableSample(boolean isByBlock, Expression percent, Expression seed, int salt, int rowInterval) {
    public TableSample(boolean isByBlock, Expression percent, Expression seed, int salt) {
        this(isByBlock, percent, seed, salt, 1);
    }

    public TableSample mapExpressions(UnaryOperator<Expression> mapper) {
        return new TableSample(isByBlock, mapper.apply(percent), mapper.apply(seed), salt, rowInterval);
    }
}
