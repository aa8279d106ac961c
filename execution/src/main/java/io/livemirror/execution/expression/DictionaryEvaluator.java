package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.function.Casts;
import io.livemirror.execution.function.ResultArrays;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression of one string column once per dictionary entry instead of once per row. */
final class DictionaryEvaluator implements Evaluator {
    private final ColumnReference column;
    /** Reads the column at index 0. */
    private final Evaluator evaluator;

    private final DataType resultType;
    private @Nullable BytesVector dictionary;
    private int dictionarySize;
    /** The rows left to evaluate one by one before evaluating the whole dictionary is no more expensive. */
    private long rowsUntilCached;
    /** One result per entry, and then the result for null. */
    private @Nullable ColumnVector entryResults;

    DictionaryEvaluator(ColumnReference column, Evaluator evaluator, DataType resultType) {
        this.column = column;
        this.evaluator = evaluator;
        this.resultType = resultType;
    }

    /** Returns the string column that alone decides the value of a computed {@code expression}, or null. */
    static @Nullable ColumnReference findOnlyInput(Expression expression) {
        if (expression instanceof ColumnReference
                || expression instanceof IsNull(ColumnReference _)
                || (expression instanceof Cast(ColumnReference operand, DataType type, boolean _)
                        && Casts.isIdentity(operand.type(), type))) {
            return null;
        }
        Set<Expression> inputs = new HashSet<>();
        // The search stops at the second input, which keeps compilation of a large tree close to linear.
        boolean hasOtherInput = Expressions.containsNode(expression, node -> {
            if (node instanceof ColumnReference) {
                inputs.add(node);
                return inputs.size() > 1 || node.type().getPhysicalType() == PhysicalType.LONG;
            }
            return node instanceof Parameter
                    || node instanceof OuterReference
                    || ExpressionProperties.isVolatileNode(node);
        });
        return hasOtherInput || inputs.isEmpty()
                ? null
                : (ColumnReference) inputs.iterator().next();
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        ColumnVector input = batch.columns()[column.index()];
        int rowCount = batch.rowCount();
        ColumnVector results = input instanceof DictionaryVector codes ? findEntryResults(codes, rowCount) : null;
        if (results == null) {
            return evaluator.evaluate(new Batch(new ColumnVector[] {input}, rowCount));
        }
        int[] codes = ((DictionaryVector) input).codes();
        boolean[] nulls = input.nulls();
        if (nulls != null) {
            codes = Arrays.copyOf(codes, rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] = nulls[rowIndex] ? dictionarySize : codes[rowIndex];
            }
        }
        return results.select(codes, rowCount);
    }

    @SuppressWarnings("ReferenceEquality") // A dictionary is identified by its identity.
    private @Nullable ColumnVector findEntryResults(DictionaryVector input, int rowCount) {
        if (input.dictionary() != dictionary || input.dictionarySize() != dictionarySize) {
            dictionary = input.dictionary();
            dictionarySize = input.dictionarySize();
            rowsUntilCached = dictionarySize;
            entryResults = null;
        }
        rowsUntilCached -= rowCount;
        if (entryResults == null && rowsUntilCached < 0) {
            try {
                entryResults = ResultArrays.evaluateRetained(() -> evaluateEntries(input.dictionary()));
            } catch (LivemirrorException failure) {
                // The entry that failed may belong to no row of the query.
                rowsUntilCached = Long.MAX_VALUE;
            }
        }
        return entryResults;
    }

    private ColumnVector evaluateEntries(BytesVector entries) {
        int count = dictionarySize + 1;
        int[] codes = Vectors.createRange(0, count);
        boolean[] nulls = new boolean[count];
        codes[dictionarySize] = 0;
        nulls[dictionarySize] = true;
        ColumnVector input = new DictionaryVector(codes, nulls, entries, dictionarySize).flatten(count);
        ColumnVector results = evaluator.evaluate(new Batch(new ColumnVector[] {input}, count));
        return results instanceof BytesVector bytes && resultType.kind() != TypeKind.NUMERIC
                ? encodeResults(bytes, count)
                : results;
    }

    /** Returns the results as a dictionary of those that are not null, so that the output stays encoded. */
    private static ColumnVector encodeResults(BytesVector results, int count) {
        int[] codes = new int[count];
        int[] entryIndexes = new int[count];
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            if (!results.isNull(index)) {
                codes[index] = entryCount;
                entryIndexes[entryCount++] = index;
            }
        }
        BytesVector entries = results.select(entryIndexes, entryCount);
        return entryCount == 0
                ? results
                : new DictionaryVector(
                        codes,
                        results.nulls(),
                        new BytesVector(entries.data(), entries.starts(), entries.lengths(), null),
                        entryCount);
    }
}
