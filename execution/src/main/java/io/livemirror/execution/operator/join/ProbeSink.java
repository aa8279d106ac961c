package io.livemirror.execution.operator.join;

import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.JoinType;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Joins one thread's left rows with a {@link JoinTable}. */
final class ProbeSink extends StreamingSink {
    private final JoinDefinition definition;
    private final JoinTable table;
    private final MatchFinder finder;
    private final OperatorContext context;
    // Shared by all threads, which only ever set flags.
    private final boolean @Nullable [] buildMatches;
    private final boolean tracksProbeMatches;
    private boolean[] probeMatches = new boolean[0];
    private boolean[] matchedOrUnknown = probeMatches;

    ProbeSink(
            JoinDefinition definition,
            JoinTable table,
            boolean @Nullable [] buildMatches,
            OperatorContext context,
            BatchSink output) {
        super(output);
        this.definition = definition;
        this.table = table;
        this.buildMatches = buildMatches;
        this.context = context;
        finder = new MatchFinder(definition, table, context.getEvaluationContext());
        tracksProbeMatches = definition.tracksLeftMatches();
    }

    @Override
    public void accept(Batch batch) {
        clearFlags(batch);
        findMatches(batch);
        outputLeftRows(batch);
    }

    /** Joins a batch that earlier blocks of the right input have been joined with, and updates its {@code matches}. */
    void acceptAgain(Batch batch, LeftMatches matches, boolean isLastBlock) {
        clearFlags(batch);
        LeftMatches.restoreFlags(matches.matched(), probeMatches);
        LeftMatches.restoreFlags(matches.matchedOrUnknown(), matchedOrUnknown);
        findMatches(batch);
        if (isLastBlock) {
            outputLeftRows(batch);
        } else {
            LeftMatches.saveFlags(probeMatches, matches.matched());
            LeftMatches.saveFlags(matchedOrUnknown, matches.matchedOrUnknown());
        }
    }

    private void clearFlags(Batch batch) {
        if (tracksProbeMatches) {
            probeMatches = new boolean[batch.rowCount()];
            matchedOrUnknown = definition.hasNullAwareKeys() ? new boolean[batch.rowCount()] : probeMatches;
        }
    }

    private void findMatches(Batch batch) {
        finder.startBatch(batch);
        if (definition.type.hasRightColumns()) {
            joinPairs(batch);
        } else {
            flagMatchedRows(probeMatches);
        }
        if (definition.hasNullAwareKeys()) {
            flagUnknownRows();
        }
    }

    private void outputLeftRows(Batch batch) {
        switch (definition.type) {
            case LEFT, FULL, SINGLE, ANTI -> outputProbeRows(batch, probeMatches, false);
            case SEMI -> outputProbeRows(batch, probeMatches, true);
            case NULL_AWARE_ANTI -> outputProbeRows(batch, matchedOrUnknown, false);
            case MARK -> outputMarkedRows(batch);
            case INNER, RIGHT, RIGHT_SEMI, RIGHT_ANTI -> {}
        }
    }

    private void joinPairs(Batch batch) {
        boolean outputsPairs = definition.type.hasLeftColumns();
        if (!outputsPairs) {
            finder.dropFlaggedChains(Objects.requireNonNull(buildMatches));
        }
        while (finder.hasChains()) {
            int pairCount = finder.findNextPairs(false);
            flagPairs(pairCount);
            if (outputsPairs && pairCount > 0) {
                outputPairs(batch, pairCount);
            }
            context.yieldToScheduler();
        }
    }

    private void flagPairs(int pairCount) {
        for (int pair = 0; tracksProbeMatches && pair < pairCount; pair++) {
            int probeRow = finder.probeRows[pair];
            if (definition.type == JoinType.SINGLE && probeMatches[probeRow]) {
                throw HashJoin.createCardinalityError();
            }
            probeMatches[probeRow] = true;
        }
        for (int pair = 0; buildMatches != null && pair < pairCount; pair++) {
            // Reading first keeps the cache line shared among threads.
            if (!buildMatches[finder.buildRows[pair]]) {
                buildMatches[finder.buildRows[pair]] = true;
            }
        }
    }

    private void flagMatchedRows(boolean[] flags) {
        while (finder.hasChains()) {
            int pairCount = finder.findNextPairs(true);
            for (int pair = 0; pair < pairCount; pair++) {
                flags[finder.probeRows[pair]] = true;
            }
            finder.dropProbeRows(flags);
            context.yieldToScheduler();
        }
    }

    private void flagUnknownRows() {
        for (int row = 0; row < probeMatches.length; row++) {
            matchedOrUnknown[row] |= probeMatches[row];
        }
        finder.startUnknownSearch(matchedOrUnknown, true);
        flagMatchedRows(matchedOrUnknown);
        finder.startUnknownSearch(matchedOrUnknown, false);
        flagMatchedRows(matchedOrUnknown);
    }

    private void outputPairs(Batch batch, int pairCount) {
        // Without duplicates the probe rows ascend, so a pair for each of them is the batch itself.
        boolean isWholeBatch = pairCount == batch.rowCount() && !table.index.hasDuplicates();
        outputColumns(
                pairCount,
                column -> isWholeBatch
                        ? batch.columns()[column]
                        : batch.columns()[column].select(finder.probeRows, pairCount),
                column -> table.selectColumn(column, finder.buildRows, pairCount));
    }

    private void outputProbeRows(Batch batch, boolean[] flags, boolean expectedFlag) {
        int[] rows = finder.probeRows;
        int count = selectFlaggedRows(flags, expectedFlag, 0, batch.rowCount(), rows);
        outputColumns(
                count,
                column -> count == batch.rowCount()
                        ? batch.columns()[column]
                        : batch.columns()[column].select(rows, count),
                column -> Values.createNulls(definition.rightTypes.get(column), count));
    }

    private void outputMarkedRows(Batch batch) {
        boolean[] nulls = matchedOrUnknown.clone();
        long[] marks = new long[batch.rowCount()];
        for (int row = 0; row < marks.length; row++) {
            marks[row] = probeMatches[row] ? 1 : 0;
            nulls[row] &= !probeMatches[row];
        }
        outputColumns(marks.length, column -> batch.columns()[column], _ -> new LongVector(marks, nulls));
    }

    private void outputColumns(
            int rowCount, IntFunction<ColumnVector> leftColumns, IntFunction<ColumnVector> rightColumns) {
        if (rowCount > 0) {
            output.accept(definition.assembleOutput(rowCount, leftColumns, rightColumns));
        }
    }

    /** Writes the rows from {@code start} to before {@code end} that have {@code expectedFlag}, and returns their count. */
    static int selectFlaggedRows(boolean[] flags, boolean expectedFlag, int start, int end, int[] rows) {
        int count = 0;
        for (int row = start; row < end; row++) {
            rows[count] = row;
            count += flags[row] == expectedFlag ? 1 : 0;
        }
        return count;
    }
}
