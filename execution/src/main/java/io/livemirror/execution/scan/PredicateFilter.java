package io.livemirror.execution.scan;

import io.livemirror.core.encoding.BlockSelection;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.DictionaryBlock;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.PackedBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.function.ResultArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's evaluation of an arbitrary conjunct. If it reads one column that has a dictionary or a small range, it is
 * evaluated once per possible value, and blocks are filtered by table lookup without decoding.
 */
final class PredicateFilter {
    private static final int MAX_RANGE_SIZE = 4096;
    private static final int MAX_COMPARED_ROW_COUNT = 256;

    private final int[] columnIndexes;
    private final List<DataType> types;
    private final Supplier<Evaluator> compiler;
    private @Nullable Evaluator evaluator;
    private final byte @Nullable [] equalBytes;
    private final VectorBuffer[] buffers;

    private final ResultArrays resultArrays = new ResultArrays();
    private int[] positions = {};
    private boolean usesTables;
    private @Nullable MatchTable table;

    /**
     * The result for each dictionary code, or for each long from {@code origin}.
     *
     * @param isContiguous whether exactly the values from {@code firstMatch} through {@code lastMatch} match
     */
    private record MatchTable(
            @Nullable Dictionary dictionary,
            long origin,
            int size,
            byte[] matches,
            boolean isContiguous,
            long firstMatch,
            long lastMatch,
            boolean matchesNull) {}

    PredicateFilter(Expression predicate, List<DataType> columnTypes, EvaluationContext context) {
        int[] indexes = Expressions.findColumns(predicate).stream().toArray();
        columnIndexes = indexes;
        types = Arrays.stream(indexes).mapToObj(columnTypes::get).toList();
        compiler = () -> ExpressionCompiler.compile(
                Expressions.remapColumns(predicate, column -> Arrays.binarySearch(indexes, column)), context);
        buffers = types.stream().map(VectorBuffer::new).toArray(VectorBuffer[]::new);
        equalBytes = indexes.length == 1 ? KeyLookups.findEqualBytes(predicate, indexes[0], types.getFirst()) : null;
        usesTables = indexes.length == 1
                && !types.getFirst().kind().isFloatingPoint()
                && !ExpressionProperties.isVolatile(predicate);
    }

    /** Returns whether the predicate reads one column, which is then likely to be narrow. */
    boolean isEvaluatedPerValue() {
        return usesTables;
    }

    /** Filters a block without decoding it, which never fails. Returns false, with no effect, if that is impossible. */
    boolean tryFilterEncoded(EncodedColumn[] columns, int blockIndex, BlockSelection selection) {
        if (!usesTables) {
            return false;
        }
        EncodedColumn column = columns[columnIndexes[0]];
        ColumnBlock block = column.getBlock(blockIndex);
        if (equalBytes != null && block instanceof BytesBlock strings) {
            strings.filterEqual(equalBytes, selection);
            return true;
        }
        if (block instanceof DictionaryBlock coded) {
            return applyTable(findDictionaryTable(coded.dictionary()), coded.codes(), selection);
        }
        return block instanceof PackedBlock packed && applyTable(findRangeTable(column, packed), packed, selection);
    }

    /** Decodes the selected rows of a block and evaluates the predicate on them. */
    void filterDecoded(EncodedColumn[] columns, int blockIndex, BlockSelection selection) {
        if (equalBytes != null
                && tryFilterEqual(equalBytes, columns[columnIndexes[0]].getBlock(blockIndex), selection)) {
            return;
        }
        for (int index = 0; index < buffers.length; index++) {
            buffers[index].reset();
            columns[columnIndexes[index]].getBlock(blockIndex).decodeSelected(selection, buffers[index]);
        }
        int keptCount = filterBuffers(selection.getCount());
        selection.retainPositions(positions, keptCount);
    }

    /** Moves the accepted ones among the first {@code count} of {@code rowIndexes} to its start, and counts them. */
    int filterRows(EncodedColumn[] columns, int[] rowIndexes, int count) {
        for (int index = 0; index < buffers.length; index++) {
            buffers[index].reset();
            columns[columnIndexes[index]].gather(rowIndexes, 0, count, buffers[index]);
        }
        int keptCount = filterBuffers(count);
        for (int index = 0; index < keptCount; index++) {
            rowIndexes[index] = rowIndexes[positions[index]];
        }
        return keptCount;
    }

    /** Compares a few rows without copying them. A lookup then compiles no expression. */
    private static boolean tryFilterEqual(byte[] value, ColumnBlock block, BlockSelection selection) {
        if (selection.getCount() > MAX_COMPARED_ROW_COUNT) {
            return false;
        }
        long[] words = selection.getMutableWords();
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                int row = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                if (block.isNull(row) || !block.equalsBytes(row, value, 0, value.length)) {
                    words[wordIndex] &= ~(1L << row);
                }
            }
        }
        return true;
    }

    private int filterBuffers(int rowCount) {
        ColumnVector[] vectors = new ColumnVector[buffers.length];
        for (int index = 0; index < buffers.length; index++) {
            vectors[index] = RowGroupScanner.readVector(buffers[index], types.get(index));
        }
        return filterVectors(vectors, rowCount);
    }

    private int filterVectors(ColumnVector[] vectors, int rowCount) {
        if (positions.length < rowCount) {
            positions = new int[Math.max(rowCount, Math.min(2 * rowCount, EncodedColumn.BLOCK_ROW_COUNT))];
        }
        Evaluator compiled = evaluator == null ? compiler.get() : evaluator;
        evaluator = compiled;
        return resultArrays.evaluateBatch(() -> compiled.filter(new Batch(vectors, rowCount), positions));
    }

    private boolean applyTable(@Nullable MatchTable matchTable, PackedBlock block, BlockSelection selection) {
        if (matchTable == null) {
            return false;
        }
        boolean keepsNulls = matchTable.matchesNull && block.statistics().hasNulls();
        if (keepsNulls) {
            selection.suspendNulls(block);
        }
        if (matchTable.isContiguous) {
            block.filterRange(matchTable.firstMatch, matchTable.lastMatch, false, selection);
        } else {
            block.filterByTable(matchTable.matches, matchTable.origin, selection);
        }
        if (keepsNulls) {
            selection.restoreNulls();
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable MatchTable findDictionaryTable(Dictionary dictionary) {
        if (table == null || table.dictionary != dictionary) {
            table = computeTable(dictionary, 0, dictionary.values(), dictionary.size());
        }
        return table;
    }

    private @Nullable MatchTable findRangeTable(EncodedColumn column, PackedBlock block) {
        ColumnStatistics bounds = block.statistics();
        if (table != null && bounds.minimum() >= table.origin && bounds.maximum() <= table.origin + table.size - 1) {
            return table;
        }
        ColumnStatistics statistics = column.getStatistics();
        long origin = statistics.minimum();
        long span = statistics.maximum() - origin;
        if (statistics.maximum() < origin || span < 0 || span >= Math.min(MAX_RANGE_SIZE, column.getRowCount() / 8)) {
            return null;
        }
        long[] values = new long[(int) span + 1];
        Arrays.setAll(values, index -> origin + index);
        table = computeTable(
                null, origin, new LongVector(values, null, types.getFirst().scale()), values.length);
        return table;
    }

    private @Nullable MatchTable computeTable(
            @Nullable Dictionary dictionary, long origin, ColumnVector values, int size) {
        try {
            boolean matchesNull = filterVectors(new ColumnVector[] {Values.createNulls(types.getFirst(), 1)}, 1) == 1;
            int matchCount = filterVectors(new ColumnVector[] {values}, size);
            byte[] matches = new byte[size + Long.SIZE];
            for (int index = 0; index < matchCount; index++) {
                matches[positions[index]] = 1;
            }
            long firstMatch = matchCount == 0 ? 1 : origin + positions[0];
            long lastMatch = matchCount == 0 ? 0 : origin + positions[matchCount - 1];
            boolean isContiguous = lastMatch - firstMatch + 1 == matchCount;
            return new MatchTable(dictionary, origin, size, matches, isContiguous, firstMatch, lastMatch, matchesNull);
        } catch (LivemirrorException _) {
            // The value that failed may belong to no visible row, so only an evaluation of rows may report it.
            usesTables = false;
            return null;
        }
    }
}
