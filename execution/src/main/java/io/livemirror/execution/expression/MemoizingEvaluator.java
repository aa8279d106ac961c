package io.livemirror.execution.expression;

import java.util.Set;
import io.livemirror.core.vector.Vectors;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.encoding.StringInterner;

/** Evaluates a slow expression of one string column once for each value that repeats. It stops looking values up if few do. */
final class MemoizingEvaluator implements Evaluator {
/** A call takes at least five times as long as a lookup. */
private static final Set<String> SLOW_FUNCTIONS = Set.of("regexp_replace", "regexp_match", "regexp_substr", "regexp_count", "regexp_instr", "regexp_split_to_array", "md5", "initcap", "translate", "to_date", "to_timestamp", "to_number");

/** A short query allocates nothing. */
private static final int MIN_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;
private static final long MAX_RETAINED_BYTES = 2 << 20;
private static final double MIN_HIT_RATIO = 0.2;

private final Evaluator evaluator;
private final DataType resultType;
private StringInterner inputs = new StringInterner();
/** By the code of the input. */
private VectorBuilder results;
private long lookupCount;
private long rowsUntilLookups = MIN_ROW_COUNT;

private MemoizingEvaluator(Evaluator evaluator, DataType resultType) {
this.evaluator = evaluator;
this.resultType = resultType;
results = new VectorBuilder(resultType, 1);
}

/** {@code evaluator} computes {@code expression} from the only column of its batches. */
static Evaluator wrapIfSlow(Evaluator evaluator, Expression expression) {
return Expressions.containsNode(expression, MemoizingEvaluator::isSlowCall) ? new MemoizingEvaluator(evaluator, expression.type()) : evaluator;
}

private static boolean isSlowCall(Expression node) {
return node instanceof Expression.Call call && (SLOW_FUNCTIONS.contains(call.name())
|| (call.name().equals("substring") && call.arguments().getLast().type().kind() == TypeKind.TEXT));
}

@Override
public ColumnVector evaluate(Batch batch) {
int rowCount = batch.rowCount();
rowsUntilLookups -= rowCount;
if (rowsUntilLookups >= 0 || !(batch.columns()[0] instanceof BytesVector input) || input.sumLengths(0, rowCount) > MAX_RETAINED_BYTES / 4
|| Vectors.dropUnusedNulls(input, rowCount).nulls() != null) {
return evaluator.evaluate(batch);
}
long retainedBytes = inputs.getRetainedBytes() + results.getRetainedBytes();
// The counts differ after a failed evaluation.
if (retainedBytes > MAX_RETAINED_BYTES || inputs.getSize() != results.getRowCount()) {
rowsUntilLookups = inputs.getSize() > (1 - MIN_HIT_RATIO) * (double) lookupCount ? Long.MAX_VALUE : 0;
inputs = new StringInterner();
results = new VectorBuilder(resultType);
lookupCount = 0;
return evaluate(batch);
}
ThreadBudget.reserveForVector(retainedBytes, 1);
lookupCount += rowCount;
int[] codes = new int[rowCount];
int knownCount = inputs.getSize();
inputs.internRows(input, rowCount, codes);
int newCount = inputs.getSize() - knownCount;
if (newCount > 0) {
ColumnVector newInputs = inputs.getValues().select(Vectors.createRange(knownCount, newCount), newCount);
results.appendAll(evaluator.evaluate(new Batch(new ColumnVector[] {newInputs}, newCount)), newCount);
}
// A copy, because consumers take the size of a vector's array for that of its rows.
VectorBuilder output = new VectorBuilder(resultType, rowCount);
output.appendSelected(results.build(), codes, 0, rowCount);
return output.build();
}
}
