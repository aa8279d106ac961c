package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Money;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.aggregate.AggregateFunction.Family;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the accumulator of an aggregate call. */
public final class Accumulators {
    private Accumulators() {}

    /**
     * Returns an accumulator whose arguments are the {@link #listInputColumns} of {@code call}. It ignores the FILTER.
     *
     * @param inputTypes the types of the columns that the call refers to; unused unless it has an ORDER BY
     */
    public static Accumulator create(AggregateCall call, List<DataType> inputTypes, EvaluationContext context) {
        AggregateFunction function = AggregateFunction.getByName(call.functionName());
        List<DataType> types = PlanNodes.concatenateTypes(
                call.argumentTypes(), PlanNodes.selectTypes(inputTypes, listExtraSortColumns(call)));
        Accumulator accumulator;
        if (function.getFamily() == Family.ORDERED_SET) {
            boolean isDescending = call.orderKeys().getFirst().isDescending();
            accumulator = new CollectingAccumulator(
                    types,
                    List.of(),
                    call.resultType(),
                    new OrderedSetFunction(function, types, isDescending)::computeResult);
        } else if (function.getFamily() == Family.COLLECTION) {
            accumulator = new CollectingAccumulator(
                    types,
                    listSortKeys(call),
                    call.resultType(),
                    CollectionFunctions.createResultFunction(function, types, context.getTimeZone()));
        } else if (dependsOnOrder(function, call)) {
            accumulator = new CollectingAccumulator(
                    types, listSortKeys(call), call.resultType(), rows -> aggregateRows(function, call, rows));
        } else {
            accumulator = createStreaming(function, call);
        }
        return call.isDistinct() ? new DistinctAccumulator(accumulator, types) : accumulator;
    }

    /** Returns the call's argument columns, followed by the other columns that it is sorted by. */
    public static List<Integer> listInputColumns(AggregateCall call) {
        List<Integer> columns = new ArrayList<>(call.argumentColumns());
        columns.addAll(listExtraSortColumns(call));
        return columns;
    }

    private static List<Integer> listExtraSortColumns(AggregateCall call) {
        AggregateFunction function = AggregateFunction.getByName(call.functionName());
        if (call.orderKeys().isEmpty()
                || (function.getFamily() != Family.COLLECTION && !dependsOnOrder(function, call))) {
            return List.of();
        }
        return call.orderKeys().stream()
                .map(SortKey::column)
                .filter(column -> !call.argumentColumns().contains(column))
                .distinct()
                .toList();
    }

    /** Returns whether the ORDER BY of a call that need not keep its rows can change its result. */
    private static boolean dependsOnOrder(AggregateFunction function, AggregateCall call) {
        return !call.orderKeys().isEmpty()
                && (function == AggregateFunction.ANY_VALUE
                        || (function.getFamily() == Family.SUM
                                && call.resultType().kind().isFloatingPoint()));
    }

    /** Returns the sort order in terms of the accumulator's arguments. PostgreSQL also sorts for DISTINCT. */
    private static List<SortKey> listSortKeys(AggregateCall call) {
        List<Integer> columns = listInputColumns(call);
        List<SortKey> keys = new ArrayList<>();
        for (SortKey key : call.orderKeys()) {
            keys.add(new SortKey(columns.indexOf(key.column()), key.isDescending(), key.isNullsFirst()));
        }
        for (int index = 0; call.isDistinct() && index < call.argumentColumns().size(); index++) {
            keys.add(new SortKey(index, false, false));
        }
        return keys;
    }

    private static @Nullable Object aggregateRows(AggregateFunction function, AggregateCall call, Batch rows) {
        Accumulator accumulator = createStreaming(function, call);
        accumulator.ensureCapacity(1);
        accumulator.addRows(new int[rows.rowCount()], new ColumnVector[] {rows.columns()[0]}, rows.rowCount());
        return Values.readNullable(call.resultType(), accumulator.computeResults(0, 1), 0);
    }

    private static Accumulator createStreaming(AggregateFunction function, AggregateCall call) {
        DataType resultType = call.resultType();
        return switch (function) {
            case COUNT -> new CountAccumulator();
            case SUM, AVG -> createSum(function == AggregateFunction.AVG, call);
            case MIN, BOOL_AND, EVERY -> createExtremum(resultType, false);
            case MAX, BOOL_OR -> createExtremum(resultType, true);
            case BIT_AND -> new FoldAccumulator(resultType, (left, right) -> (Long) left & (Long) right);
            case BIT_OR -> new FoldAccumulator(resultType, (left, right) -> (Long) left | (Long) right);
            case BIT_XOR -> new FoldAccumulator(resultType, (left, right) -> (Long) left ^ (Long) right);
            case HISTOGRAM_COUNT -> new DistinctCountAccumulator();
            case HISTOGRAM_PERCENTILE_CONT, HISTOGRAM_PERCENTILE_DISC ->
                new PercentileAccumulator(
                        call.argumentTypes().getFirst(),
                        function == AggregateFunction.HISTOGRAM_PERCENTILE_CONT,
                        call.argumentTypes().size() - 1);
            case ANY_VALUE -> new AnyValueAccumulator(resultType);
            case APPROX_COUNT_DISTINCT ->
                new SketchAccumulator(call.argumentTypes().getFirst());
            default ->
                resultType.kind() == TypeKind.NUMERIC
                        ? new ExactVarianceAccumulator(
                                function, call.argumentTypes().getFirst())
                        : new MomentsAccumulator(function);
        };
    }

    private static Accumulator createExtremum(DataType type, boolean isMaximum) {
        return StringExtremumAccumulator.supportsType(type)
                ? new StringExtremumAccumulator(isMaximum)
                : new ExtremumAccumulator(type, isMaximum);
    }

    private static Accumulator createSum(boolean isAverage, AggregateCall call) {
        return switch (call.resultType().kind()) {
            case REAL -> new FloatSumAccumulator(isAverage, true);
            case DOUBLE -> new FloatSumAccumulator(isAverage, false);
            case MONEY ->
                new FoldAccumulator(
                        call.resultType(),
                        (left, right) -> ((Money) left).applyOperator(Math::addExact, ((Money) right).units()));
            case INTERVAL -> new IntervalSumAccumulator(isAverage);
            default -> new ExactSumAccumulator(isAverage, call.argumentTypes().getFirst(), call.resultType());
        };
    }
}
