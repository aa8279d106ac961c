package io.livemirror.execution.scan;

import io.livemirror.core.encoding.BytesBounds;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.RowGroupReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Skips the blocks that one range per column cannot: by each value of an IN list or a join, and by the bounds of byte strings. */
final class BlockPruner {
    private final TableScan scan;
    private final List<LongValues> longValues = new ArrayList<>();
    private final List<ByteRanges> byteRanges = new ArrayList<>();

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record LongValues(int column, long[] sortedValues) {}

    /** Inclusive ranges whose bounds both ascend. A null upper bound is infinite. */
    private record ByteRanges(
            int column, List<byte[]> lowerBounds, @Nullable List<byte[]> upperBounds) {}

    BlockPruner(TableScan scan, ScanFilter filter, Map<Integer, ColumnCondition> conditions) {
        this.scan = scan;
        List<DataType> types = PlanNodes.getColumnTypes(scan);
        conditions.forEach((columnId, condition) -> {
            int column = scan.columnIds().indexOf(columnId);
            if (condition instanceof ColumnCondition.OneOf(LongVector values, int count)
                    && count > 1
                    && ValueFilter.supportsType(types.get(column))) {
                longValues.add(new LongValues(
                        column,
                        Arrays.stream(values.values(), 0, count).sorted().toArray()));
            } else if (condition instanceof ColumnCondition.OneOf(ColumnVector values, int count)
                    && isOrderedByBytes(types.get(column).removeCollation())) {
                List<byte[]> sorted = IntStream.range(0, count)
                        .mapToObj(Vectors.toBytes(values, count)::copyValue)
                        .sorted(Arrays::compareUnsigned)
                        .toList();
                byteRanges.add(new ByteRanges(column, sorted, sorted));
            }
        });
        filter.predicates().forEach(this::addRange);
    }

    private void addRange(Expression predicate) {
        switch (predicate) {
            case Comparison(ComparisonOperator operator, Literal value, ColumnReference column) ->
                addRange(new Comparison(operator.swapOperands(), column, value));
            case Comparison(ComparisonOperator operator, ColumnReference column, Literal value)
            when areOrderedByBytes(column, value) -> {
                switch (operator) {
                    case LESS, LESS_OR_EQUAL ->
                        byteRanges.add(
                                new ByteRanges(column.index(), List.of(new byte[0]), List.of(value.bytesValue())));
                    case GREATER, GREATER_OR_EQUAL ->
                        byteRanges.add(new ByteRanges(column.index(), List.of(value.bytesValue()), null));
                    default -> {}
                }
            }
            case Expression.Call call
            when call.name().equals("~~")
                    && call.arguments().getFirst() instanceof ColumnReference column
                    && column.type().kind().isString()
                    && call.arguments().getLast() instanceof Literal pattern
                    && !pattern.isNull()
                    && isOrderedByBytes(column.type().removeCollation()) ->
                addPrefix(column.index(), pattern.bytesValue());
            default -> {}
        }
    }

    private void addPrefix(int column, byte[] pattern) {
        int length = 0;
        while (length < pattern.length && "%_\\".indexOf(pattern[length]) < 0) {
            length++;
        }
        if (length > 0) {
            // No text has this byte.
            byte[] upperBound = Arrays.copyOf(pattern, length + 1);
            upperBound[length] = (byte) 0xFF;
            byteRanges.add(new ByteRanges(column, List.of(Arrays.copyOf(pattern, length)), List.of(upperBound)));
        }
    }

    private static boolean areOrderedByBytes(ColumnReference column, Literal value) {
        return !value.isNull() && isOrderedByBytes(column.type()) && isOrderedByBytes(value.type());
    }

    private static boolean isOrderedByBytes(DataType type) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, UUID, BYTEA -> ValueOrder.isIdentity(type);
            default -> false;
        };
    }

    /** Returns the blocks from {@code fromBlock} to before {@code toBlock} that can have an accepted row. */
    BitSet findBlocks(RowGroupReader reader, EncodedColumn[] columns, int fromBlock, int toBlock) {
        BitSet blocks = new BitSet(toBlock);
        blocks.set(fromBlock, toBlock);
        for (LongValues values : longValues) {
            retainBlocks(blocks, columns[values.column]::getBlockStatistics, values.sortedValues, values.sortedValues);
        }
        for (ByteRanges ranges : byteRanges) {
            // Any other column has defaults or converted values.
            BytesBounds bounds = columns[ranges.column] instanceof FileColumnReader
                    ? reader.getBytesBounds(scan.columnIds().get(ranges.column))
                    : BytesBounds.NONE;
            if (!bounds.isEmpty()) {
                retainBlocks(
                        blocks,
                        bounds::getBlockStatistics,
                        ranges.lowerBounds.stream()
                                .mapToLong(bounds::computeKey)
                                .toArray(),
                        ranges.upperBounds == null
                                ? new long[] {Long.MAX_VALUE}
                                : ranges.upperBounds.stream()
                                        .mapToLong(bounds::computeKey)
                                        .toArray());
            }
        }
        return blocks;
    }

    private static void retainBlocks(
            BitSet blocks, IntFunction<ColumnStatistics> statistics, long[] lowerBounds, long[] upperBounds) {
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            ColumnStatistics bounds = statistics.apply(block);
            int index = Arrays.binarySearch(upperBounds, bounds.minimum());
            index = index < 0 ? -index - 1 : index;
            blocks.set(block, index < lowerBounds.length && lowerBounds[index] <= bounds.maximum());
        }
    }
}
