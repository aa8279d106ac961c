package io.livemirror.workload.query;

import io.livemirror.execution.function.TextHash;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TextEncoder;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table's row count and a hash of all its columns. A row's hash is a linear combination of its values modulo a prime.
 * It is squared before summing, so that exchanging values between rows changes the sum.
 */
record ChecksumQuery(Table table) implements SummingQuery {
    private static final long PRIME = Integer.MAX_VALUE;
    private static final long COLUMN_FACTOR = 1_000_003;
    private static final ThreadLocal<byte[]> TEXT_BUFFERS =
            ThreadLocal.withInitial(() -> new byte[TextEncoder.MAX_LENGTH]);

    @Override
    public String formatSql() {
        String terms = table.getColumns().stream()
                .map(column -> "coalesce((%s)::bigint %% %d, -1) * %d"
                        .formatted(formatIntegerValue(column), PRIME, getFactor(column)))
                .collect(Collectors.joining(" + "));
        return "SELECT count(*), coalesce(sum(row_hash * row_hash %% %d), 0) FROM (SELECT (%s) %% %d AS row_hash FROM %s) hashed"
                .formatted(PRIME, terms, PRIME, table.getName());
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, 0)};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {source.getRowCount(table)};
    }

    @Override
    public long[] computeSums(SourceGenerator source) {
        long hashSum = source.sumRows(table, row -> {
            long rowHash = hashRow(row, TEXT_BUFFERS.get());
            return rowHash * rowHash % PRIME;
        });
        return new long[] {source.getRowCount(table), hashSum};
    }

    private long hashRow(long[] row, byte[] text) {
        long rowHash = 0;
        for (Column column : table.getColumns()) {
            long value = row[column.index()];
            TextEncoder encoder = column.textEncoder();
            if (value == Column.NULL) {
                value = -1;
            } else if (encoder != null) {
                value = TextHash.hashText(text, 0, encoder.encodeText(value, text));
            }
            rowHash += value % PRIME * getFactor(column);
        }
        return rowHash % PRIME;
    }

    private static long getFactor(Column column) {
        return COLUMN_FACTOR * (column.index() + 1);
    }

    private static String formatIntegerValue(Column column) {
        return switch (column.type().kind()) {
            case TEXT -> "hashtext(" + column.name() + ")";
            case UUID, JSONB -> "hashtext(" + column.name() + "::text)";
            case BOOLEAN -> column.name() + "::integer";
            case NUMERIC ->
                column.name() + " * " + Math.powExact(10, column.type().scale());
            case TIMESTAMPTZ -> "extract(epoch FROM " + column.name() + ") * 1000000";
            default -> column.name();
        };
    }
}
