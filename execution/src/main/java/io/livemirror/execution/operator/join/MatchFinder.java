package io.livemirror.execution.operator.join;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.Expressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the matching pairs of one probe batch, at most a batch of them at a time. Each round takes some rows from
 * the chain of every probe row that still has one, so pairs are not in probe order. One thread uses it.
 */
final class MatchFinder {
    int[] probeRows = new int[0];
    int[] buildRows = new int[0];

    private final JoinDefinition definition;
    private final JoinTable table;
    private final @Nullable Evaluator condition;
    private final BitSet conditionColumns;
    private long[] hashes = new long[0];
    private int[] selection = new int[0];
    private int[] chainProbeRows = new int[0];
    private int[] chainBuildRows = new int[0];
    private int chainCount;
    private Batch batch = new Batch(new ColumnVector[0], 0);
    private ColumnVector[] keys = new ColumnVector[0];
    private JoinIndex index;
    private boolean isExact;

    MatchFinder(JoinDefinition definition, JoinTable table, EvaluationContext context) {
        this.definition = definition;
        this.table = table;
        index = table.index;
        Expression predicate = definition.condition;
        condition = predicate == null ? null : ExpressionCompiler.compile(predicate, context);
        conditionColumns = predicate == null ? new BitSet() : Expressions.findColumns(predicate);
    }

    /** Starts the search for the pairs of {@code probeBatch} whose keys are all equal. */
    void startBatch(Batch probeBatch) {
        batch = probeBatch;
        keys = definition.leftKeys.computeKeys(batch);
        int capacity = Math.max(batch.rowCount(), Math.min(Batch.TARGET_ROW_COUNT, table.rows.rowCount()));
        if (probeRows.length < capacity) {
            hashes = new long[capacity];
            selection = new int[capacity];
            probeRows = new int[capacity];
            buildRows = new int[capacity];
            chainProbeRows = new int[capacity];
            chainBuildRows = new int[capacity];
        }
        isExact = table.encoding.isExact();
        findChains(table.index, table.encoding, definition.findUnmatchableRows(keys, keys.length, batch.rowCount()));
    }

    /**
     * Starts the search for the current batch's pairs that are unequal only by an unknown key, among the probe rows that
     * are not {@code matched} and do or do not have an unknown key themselves.
     */
    void startUnknownSearch(boolean[] matched, boolean hasUnknownKey) {
        boolean[] unmatchable = definition.findUnmatchableRows(keys, definition.definiteKeyCount, batch.rowCount());
        boolean[] excluded = unmatchable == null ? new boolean[batch.rowCount()] : unmatchable;
        for (int row = 0; row < batch.rowCount(); row++) {
            excluded[row] |= matched[row] || definition.hasUnknownKey(keys, row) != hasUnknownKey;
        }
        isExact = false;
        JoinIndex searchedIndex = hasUnknownKey ? table.definiteIndex : table.unknownRowIndex;
        findChains(Objects.requireNonNull(searchedIndex), table.definiteEncoding, excluded);
    }

    boolean hasChains() {
        return chainCount > 0;
    }

    /** Ends the search for the probe rows that are flagged in {@code probeFlags}. */
    void dropProbeRows(boolean[] probeFlags) {
        dropChains(chain -> probeFlags[chainProbeRows[chain]]);
    }

    /** Without a condition, skips the chains that an equal probe row has begun to flag in {@code buildFlags}. */
    void dropFlaggedChains(boolean[] buildFlags) {
        if (condition == null) {
            dropChains(chain -> buildFlags[chainBuildRows[chain]]
                    && (isExact || areKeysMatching(chainProbeRows[chain], chainBuildRows[chain])));
        }
    }

    /**
     * Writes the next pairs to {@link #probeRows} and {@link #buildRows}, and returns their count, which may be 0.
     *
     * @param needsOneMatch whether the caller needs only one pair per probe row
     */
    int findNextPairs(boolean needsOneMatch) {
        int pairCount;
        if (isExact && (!index.hasDuplicates() || (needsOneMatch && condition == null))) {
            pairCount = chainCount;
            System.arraycopy(chainProbeRows, 0, probeRows, 0, pairCount);
            System.arraycopy(chainBuildRows, 0, buildRows, 0, pairCount);
            chainCount = 0;
        } else {
            pairCount = advanceChains(needsOneMatch && condition == null ? 1 : probeRows.length / chainCount);
        }
        return condition == null || pairCount == 0 ? pairCount : applyCondition(condition, pairCount);
    }

    private void findChains(JoinIndex searchedIndex, KeyEncoding encoding, boolean @Nullable [] excluded) {
        long[] codes = hashes;
        if (encoding.isIdentity()) {
            codes = ((LongVector) keys[0]).values();
        } else {
            encoding.computeCodes(keys, 0, batch.rowCount(), hashes);
        }
        index = searchedIndex;
        chainCount = index.findChains(codes, excluded, batch.rowCount(), chainProbeRows, chainBuildRows);
    }

    private int advanceChains(int pairsPerChain) {
        int pairCount = 0;
        int remainingCount = 0;
        for (int chain = 0; chain < chainCount; chain++) {
            int probeRow = chainProbeRows[chain];
            int buildRow = chainBuildRows[chain];
            for (int step = 0; step < pairsPerChain && buildRow != JoinIndex.NO_ROW; step++) {
                if (isExact || areKeysMatching(probeRow, buildRow)) {
                    probeRows[pairCount] = probeRow;
                    buildRows[pairCount++] = buildRow;
                }
                buildRow = index.getNextRow(buildRow);
            }
            chainProbeRows[remainingCount] = probeRow;
            chainBuildRows[remainingCount] = buildRow;
            remainingCount += buildRow == JoinIndex.NO_ROW ? 0 : 1;
        }
        chainCount = remainingCount;
        return pairCount;
    }

    /** Nulls reach this only in keys where they are equal to each other, or unknown. */
    private boolean areKeysMatching(int probeRow, int buildRow) {
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            boolean isProbeNull = keys[keyIndex].isNull(probeRow);
            boolean isBuildNull = table.keys[keyIndex].isNull(buildRow);
            boolean isMatching = (isProbeNull || isBuildNull)
                    ? isProbeNull == isBuildNull || keyIndex >= definition.definiteKeyCount
                    : KeyComparisons.compareValues(keys[keyIndex], probeRow, table.keys[keyIndex], buildRow) == 0;
            if (!isMatching) {
                return false;
            }
        }
        return true;
    }

    private int applyCondition(Evaluator evaluator, int pairCount) {
        int leftCount = definition.leftTypes.size();
        ColumnVector[] columns = new ColumnVector[leftCount + definition.rightTypes.size()];
        // An evaluator may select from every column of its input, so the unused ones need the right length.
        Arrays.fill(columns, new LongVector(hashes, null));
        for (int column = conditionColumns.nextSetBit(0);
                column >= 0;
                column = conditionColumns.nextSetBit(column + 1)) {
            columns[column] = column < leftCount
                    ? batch.columns()[column].select(probeRows, pairCount)
                    : table.selectColumn(column - leftCount, buildRows, pairCount);
        }
        int acceptedCount = evaluator.filter(new Batch(columns, pairCount), selection);
        for (int pair = 0; pair < acceptedCount; pair++) {
            probeRows[pair] = probeRows[selection[pair]];
            buildRows[pair] = buildRows[selection[pair]];
        }
        return acceptedCount;
    }

    private void dropChains(IntPredicate isDropped) {
        int remainingCount = 0;
        for (int chain = 0; chain < chainCount; chain++) {
            if (!isDropped.test(chain)) {
                chainProbeRows[remainingCount] = chainProbeRows[chain];
                chainBuildRows[remainingCount++] = chainBuildRows[chain];
            }
        }
        chainCount = remainingCount;
    }
}
