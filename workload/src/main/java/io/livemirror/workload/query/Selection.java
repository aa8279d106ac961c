package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.RowDefinition;
import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The rows of a table that pass all of some filters. */
record Selection(Table table, List<Filter> filters) {
    Selection(Table table, Filter... filters) {
        this(table, List.of(filters));
    }

    /** Returns the conjunction of the filters, with {@code qualifier} before each column name. */
    String formatCondition(String qualifier) {
        return filters.stream().map(filter -> qualifier + filter.sql()).collect(Collectors.joining(" AND "));
    }

    boolean usesCurrentTime() {
        return filters.stream().anyMatch(Filter::relativeToNow);
    }

    /** Like {@link SourceGenerator#accumulateRows}, for the selected rows. */
    <A> List<A> accumulateRows(
            SourceGenerator source, long nowMicros, Supplier<A> accumulatorFactory, BiConsumer<A, long[]> adder) {
        Filter[] allFilters = filters.toArray(Filter[]::new);
        return source.accumulateRows(table, accumulatorFactory, (accumulator, row) -> {
            for (Filter filter : allFilters) {
                if (!filter.acceptsValue(row[filter.column().index()] - (filter.relativeToNow() ? nowMicros : 0))) {
                    return;
                }
            }
            adder.accept(accumulator, row);
        });
    }

    /** {@code mapper} must be thread-safe. */
    long[] mapRows(SourceGenerator source, long nowMicros, ToLongFunction<long[]> mapper) {
        return accumulateRows(
                        source, nowMicros, LongStream::builder, (results, row) -> results.add(mapper.applyAsLong(row)))
                .stream()
                .flatMapToLong(LongStream.Builder::build)
                .toArray();
    }

    /** Returns whether {@link #countCandidates} is the exact number of selected rows. */
    boolean isCountedExactly() {
        return filters.stream().map(Filter::column).allMatch(RowDefinition.getCategoryColumns(table)::contains);
    }

    /** Returns the number of rows that pass the filters on category columns. */
    long countCandidates(SourceGenerator source) {
        long[] rowCounts = source.getTableState(table).getRowCountByCategory().clone();
        int digitWeight = 1;
        for (Column column : RowDefinition.getCategoryColumns(table)) {
            for (Filter filter : filters) {
                for (int category = 0;
                        filter.column().index() == column.index() && category < rowCounts.length;
                        category++) {
                    if (!filter.acceptsValue(category / digitWeight % RowDefinition.CATEGORY_RADIX)) {
                        rowCounts[category] = 0;
                    }
                }
            }
            digitWeight *= RowDefinition.CATEGORY_RADIX;
        }
        return Arrays.stream(rowCounts).sum();
    }
}
