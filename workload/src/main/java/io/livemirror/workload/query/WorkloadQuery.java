package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A statement and two ways to check its answer. Every answer is reduced to a few totals, which the generator's counters
 * give in constant time. A sampled answer is compared row by row with a scan of the generator's tables.
 *
 * <p>An answer is a list of rows of text values: timestamps are in ISO 8601, and null is {@link #NULL_TEXT}.
 */
public interface WorkloadQuery {
    String NULL_TEXT = "NULL";

    String formatSql();

    /** Returns the value of each {@code ?} in the statement. */
    default List<Long> listParameters() {
        return List.of();
    }

    /** Reduces an answer to the totals that {@link #computeExpectedTotals} predicts. */
    long[] computeTotals(List<List<String>> rows);

    /** Returns one source's contribution to the totals, in a time that does not depend on its row count. */
    long[] computeExpectedTotals(SourceGenerator source);

    /** Returns false if the expected totals are only upper bounds. */
    default boolean hasExactTotals() {
        return true;
    }

    /** Returns whether the statement has one more result column, {@code now()}, which is not part of the answer. */
    default boolean selectsCurrentTime() {
        return false;
    }

    /** Returns whether the order of the answer's rows is defined. */
    default boolean isOrdered() {
        return false;
    }

    /** Starts the reference evaluation, in which {@code now()} is {@code nowMicros}. */
    Evaluation createEvaluation(long nowMicros);

    /** The reference evaluation of a query over the sources that are added to it. */
    interface Evaluation {
        /** Scans the current tables of {@code source}. Several threads may call this at once. */
        void addSource(SourceGenerator source);

        List<List<String>> getRows();
    }

    static String formatValue(Column column, long value) {
        return Objects.requireNonNullElse(column.formatValue(value), NULL_TEXT);
    }

    /** Returns the number of rows that are beyond {@code limit}, or not strictly after their predecessor in {@code order}. */
    static long countMisorderedRows(List<List<String>> rows, Comparator<List<String>> order, int limit) {
        return IntStream.range(1, rows.size())
                .filter(index -> index >= limit || order.compare(rows.get(index - 1), rows.get(index)) >= 0)
                .count();
    }

    /** Returns the sum of an integer column of an answer, ignoring nulls. */
    static long sumColumn(List<List<String>> rows, int columnIndex) {
        return rows.stream()
                .map(row -> row.get(columnIndex))
                .filter(text -> !text.equals(NULL_TEXT))
                .mapToLong(Long::parseLong)
                .sum();
    }
}
