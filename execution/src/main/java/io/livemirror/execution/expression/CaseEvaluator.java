package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Case;
import java.util.Arrays;
import java.util.List;

/** CASE. Each condition sees only the rows that no earlier one selected, and each result only its own rows. */
final class CaseEvaluator implements Evaluator {
    private final DataType type;
    private final List<SubsetEvaluator> conditions;
    private final List<SubsetEvaluator> results;
    private final SubsetEvaluator otherwise;

    CaseEvaluator(Case conditional, ExpressionCompiler compiler) {
        type = conditional.type();
        conditions = conditional.branches().stream()
                .map(branch -> new SubsetEvaluator(branch.condition(), compiler))
                .toList();
        results = conditional.branches().stream()
                .map(branch -> new SubsetEvaluator(branch.result(), compiler))
                .toList();
        otherwise = new SubsetEvaluator(conditional.otherwise(), compiler);
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int count = batch.rowCount();
        ResultMerger merger = new ResultMerger(type, count);
        int[] remaining = Vectors.createRange(0, count);
        for (int branchIndex = 0; branchIndex < conditions.size() && count > 0; branchIndex++) {
            LongVector condition = (LongVector) conditions.get(branchIndex).evaluate(batch, remaining, count);
            long[] values = condition.values();
            boolean[] nulls = condition.nulls();
            int[] selected = new int[count];
            int selectedCount = 0;
            for (int index = 0; index < count; index++) {
                int rowIndex = remaining[index];
                selected[selectedCount] = rowIndex;
                remaining[index - selectedCount] = rowIndex;
                selectedCount += nulls != null && nulls[index] ? 0 : (int) values[index];
            }
            if (selectedCount > 0) {
                merger.addPart(
                        results.get(branchIndex).evaluate(batch, selected, selectedCount),
                        Arrays.copyOf(selected, selectedCount),
                        selectedCount);
            }
            count -= selectedCount;
        }
        if (count > 0) {
            merger.addPart(otherwise.evaluate(batch, remaining, count), remaining, count);
        }
        return merger.mergeParts();
    }
}
