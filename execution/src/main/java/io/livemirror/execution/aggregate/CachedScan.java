package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.aggregate.PartialUpdater.RowGroup;
import io.livemirror.execution.aggregate.ScanAggregate.Shape;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.ScanColumns;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Outputs the partial states of each row group, from the aggregate cache where it can. A morsel is one row group. */
final class CachedScan implements MorselSource {
    private static final AggregateCall ROW_COUNT_CALL =
            AggregateFunctions.createCall("count", List.of(), List.of(), false, AggregateCall.NO_FILTER, List.of());
    /** With more groups than this in a row group, merging its states is not much cheaper than scanning it. */
    private static final int MAX_GROUP_COUNT = 1 << 14;

    private final ScanAggregate aggregate;
    private final AggregateCache.Query query;
    private final OperatorContext context;
    private final List<Morsel> morsels = new ArrayList<>();
    /** The query's calls, and {@code count(*)} to find the groups whose rows have all been removed. */
    private final AggregateLayout layout;

    private final int rowCountColumn;
    private final int stateColumnCount;

    private record Morsel(PinnedSource source, RowGroupView view, CachedPartial partial) {}

    CachedScan(
            ScanAggregate aggregate, AggregateCache.Query query, List<PinnedSource> sources, OperatorContext context) {
        this.aggregate = aggregate;
        this.query = query;
        this.context = context;
        Shape shape = aggregate.shape();
        List<AggregateCall> calls = new ArrayList<>(shape.calls());
        if (!calls.contains(ROW_COUNT_CALL)) {
            calls.add(ROW_COUNT_CALL);
        }
        layout = new AggregateLayout(
                shape.inputTypes(), shape.groupColumns(), calls, EvaluationContext.ofTimeZone(shape.timeZone()));
        rowCountColumn = countStateColumns(calls.subList(0, calls.indexOf(ROW_COUNT_CALL)));
        stateColumnCount = countStateColumns(shape.calls());
        for (PinnedSource source : sources) {
            List<RowGroupView> views =
                    source.pin().getRowGroups(shape.scan().table().id());
            List<CachedPartial> partials =
                    query.listPartials(source.id(), views, source.pin().getTimestamp());
            for (int index = 0; index < views.size(); index++) {
                morsels.add(new Morsel(source, views.get(index), partials.get(index)));
            }
        }
    }

    private int countStateColumns(List<AggregateCall> calls) {
        int count = aggregate.shape().groupColumns().size();
        for (AggregateCall call : calls) {
            count += call.stateTypes().size();
        }
        return count;
    }

    long countRows() {
        return morsels.stream().mapToLong(morsel -> morsel.view.getRowCount()).sum();
    }

    @Override
    public int getMorselCount() {
        return morsels.size();
    }

    @Override
    public Reader createReader() {
        PartialUpdater updater = createUpdater();
        return (morselIndex, sink) -> readMorsel(morsels.get(morselIndex), updater, sink);
    }

    /** Updates the partials on the calling thread without any output, until {@code mustStop} is true. */
    void updatePartials(BooleanSupplier mustStop) {
        PartialUpdater updater = createUpdater();
        for (int index = 0; index < morsels.size() && !mustStop.getAsBoolean(); index++) {
            readMorsel(morsels.get(index), updater, null);
            context.yieldToScheduler();
        }
    }

    private PartialUpdater createUpdater() {
        return new PartialUpdater(aggregate, layout, query::countChangedRows, context);
    }

    private void readMorsel(Morsel morsel, PartialUpdater updater, @Nullable BatchSink sink) {
        try (RowGroupReader reader = morsel.view.openReader()) {
            EncodedColumn[] columns =
                    ScanColumns.openColumns(aggregate.shape().scan(), morsel.source, reader, morsel.view.getRowCount());
            RowGroup rowGroup =
                    new RowGroup(morsel.view, columns, morsel.source.pin().getTimestamp());
            if (updater.canPrune(rowGroup)) {
                context.addCounter("Row groups pruned", 1);
            } else {
                readRowGroup(rowGroup, morsel.partial, updater, sink);
            }
        }
    }

    private void readRowGroup(
            RowGroup rowGroup, CachedPartial partial, PartialUpdater updater, @Nullable BatchSink sink) {
        if (!partial.tryLock()) {
            if (sink != null) {
                writeStates(updater.computeContent(rowGroup).aggregator(), sink);
            }
            return;
        }
        List<Batch> states = new ArrayList<>(1);
        try {
            // An exception leaves the partial empty, never half corrected.
            Content previous = partial.content;
            partial.content = null;
            Content content = previous == null ? null : updater.correctContent(rowGroup, previous);
            context.addCounter(content == null ? "Row groups scanned" : "Row groups cached", 1);
            if (content == null) {
                content = updater.computeContent(rowGroup);
            }
            Aggregator aggregator = content.aggregator();
            if (aggregator.getGroupCount() > MAX_GROUP_COUNT) {
                query.close();
            }

            partial.content = query.resizePartial(partial, content.getRetainedBytes()) ? content : null;
            if (sink == null) {
                return;
            }
            writeStates(aggregator, states::add);
        } finally {
            partial.unlock();
        }
        states.forEach(sink::accept);
    }

    private void writeStates(Aggregator aggregator, BatchSink sink) {
        aggregator.writeOutput(true, states -> {
            long[] rowCounts = ((LongVector) states.columns()[rowCountColumn]).values();
            int[] groupIds = new int[states.rowCount()];
            int keptCount = 0;
            for (int groupId = 0; groupId < groupIds.length; groupId++) {
                groupIds[keptCount] = groupId;
                keptCount += rowCounts[groupId] > 0 ? 1 : 0;
            }
            Batch output = new Batch(Arrays.copyOf(states.columns(), stateColumnCount), states.rowCount());
            if (keptCount > 0) {
                sink.accept(keptCount == output.rowCount() ? output : output.select(groupIds, keptCount));
            }
        });
    }
}
