package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.connector.runtime.schema.PushedBindings;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.definition.relation.StoredRows;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.query.QueryGateway;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.query.StatementRestartException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a mirrored table's rows, with its hidden columns. Thread-safe. */
public final class MirrorReader {
    private static final int BATCH_TIMEOUT_SECONDS = 20;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final QueryGateway gateway;
    private final CatalogService catalogs;

    public MirrorReader(QueryGateway gateway, CatalogService catalogs) {
        this.gateway = gateway;
        this.catalogs = catalogs;
    }

    /** Returns whether a source that is finished or not FROM POSTGRES has rows of the table, or cannot be read. */
    boolean hasIrreplaceableRows(int tableId) {
        Catalog catalog = catalogs.getCatalog();
        TableDefinition table = catalog.tables().get(tableId);
        List<Batch> batches = new ArrayList<>();
        try {
            for (SourceDefinition source : catalog.sources().values()) {
                if (table != null && (source.origin() == null || source.finished())) {
                    readRows(
                            table.schema(),
                            source.name(),
                            "1",
                            "LIMIT 1",
                            SnapshotOptions.NO_MIN_TIMESTAMP,
                            (_, batch) -> batches.add(batch));
                }
            }
        } catch (LivemirrorException _) {
            return true;
        }
        return !batches.isEmpty();
    }

    long countRows(TableSchema table, String sourceName, long minMicros) {
        long[] count = new long[1];
        readRows(
                table,
                sourceName,
                "count(*)",
                "",
                minMicros,
                (_, batch) -> count[0] = ((LongVector) batch.columns()[0]).values()[0]);
        return count[0];
    }

    /** Returns whether the column is not NULL in one of the source's rows. */
    public boolean hasValues(TableSchema table, String sourceName, int columnId) {
        List<Batch> batches = new ArrayList<>();
        readRows(
                table,
                sourceName,
                "1",
                "WHERE " + Purge.formatColumnName(columnId) + " IS NOT NULL LIMIT 1",
                SnapshotOptions.NO_MIN_TIMESTAMP,
                (_, batch) -> batches.add(batch));
        return !batches.isEmpty();
    }

    /** See {@link PushedBindings.ValueCounter}. It returns nothing if the source cannot be read. */
    Map<Integer, Long> countValues(TableSchema table, String sourceName, int unfilledColumnId) {
        String items = table.columns().stream()
                .map(column -> "count(*) FILTER (WHERE %s)".formatted(formatHasValue(column)))
                .collect(Collectors.joining(", "));
        String filter = table.columns().stream()
                .filter(column -> column.id() == unfilledColumnId)
                .map(column -> "WHERE NOT (%s)".formatted(formatHasValue(column)))
                .collect(Collectors.joining());
        Map<Integer, Long> counts = new HashMap<>();
        try {
            readRows(table, sourceName, items, filter, SnapshotOptions.NO_MIN_TIMESTAMP, (_, batch) -> {
                for (int index = 0; index < table.columns().size(); index++) {
                    counts.put(table.columns().get(index).id(), ((LongVector) batch.columns()[index]).values()[0]);
                }
            });
            return counts;
        } catch (LivemirrorException _) {
            return Map.of();
        }
    }

    private static String formatHasValue(ColumnSchema column) {
        String name = Purge.formatColumnName(column.id());
        return column.defaultText() == null
                ? name + " IS NOT NULL"
                : "%s::text IS DISTINCT FROM '%s'"
                        .formatted(name, formatDefaultAsText(column).replace("'", "''"));
    }

    /** Checks the values of each source that is finished or not FROM POSTGRES. Returns false if one cannot be read. */
    public boolean hasOnlyValidValues(TableSchema table, int columnId, DataType type) {
        if (table.findColumnIndex(columnId) < 0) {
            return true;
        }
        String name = Purge.formatColumnName(columnId);
        try {
            for (SourceDefinition source : catalogs.getCatalog().sources().values()) {
                if ((source.origin() == null || source.finished())
                        && !(source.staged() && gateway.hasSentNothing(source.id()))) {
                    readRows(
                            table,
                            source.name(),
                            name,
                            "WHERE " + name + " IS NOT NULL",
                            SnapshotOptions.NO_MIN_TIMESTAMP,
                            (_, batch) -> requireValidValues(batch, type));
                }
            }
            return true;
        } catch (LivemirrorException _) {
            return false;
        }
    }

    private static void requireValidValues(Batch batch, DataType type) {
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            byte[] text = TextFormat.format(DataType.TEXT, batch.columns()[0], rowIndex, ZoneOffset.UTC);
            if (!ValueValidator.isValidBytes(type, text, 0, text.length)
                    || (type.kind() == TypeKind.ENUM
                            && type.details() instanceof EnumType labels
                            && !labels.getLabels().contains(new String(text, StandardCharsets.UTF_8)))) {
                throw new LivemirrorException(
                        SqlState.INVALID_TEXT_REPRESENTATION, "a value is not a valid " + type.formatName());
            }
        }
    }

    /** A default is stored in its output format, which for a boolean differs from its cast to text. */
    private static String formatDefaultAsText(ColumnSchema column) {
        String text = Objects.requireNonNull(column.defaultText());
        return column.type().equals(DataType.BOOLEAN) ? Boolean.toString(text.startsWith("t")) : text;
    }

    static String formatKey(TableSchema table) {
        return table.keyColumnIds().stream().map(Purge::formatColumnName).collect(Collectors.joining(", "));
    }

    /** Passes on each row of {@code batch}, whose columns have the values of {@code columnIds}. */
    static void convertRows(
            List<DataType> types,
            Batch batch,
            TableSchema table,
            List<Integer> columnIds,
            Consumer<ChangeRow> consumer) {
        int[] columnIndexes =
                columnIds.stream().mapToInt(id -> table.findColumnIndex(id)).toArray();
        ChangeRow row = new ChangeRow(table);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            row.clear();
            for (int index = 0; index < columnIndexes.length; index++) {
                ColumnVector column = batch.columns()[index];
                if (column.isNull(rowIndex)) {
                    row.setNull(columnIndexes[index]);
                } else {
                    byte[] text = TextFormat.format(types.get(index).getStoredType(), column, rowIndex, ZoneOffset.UTC);
                    row.setStoredText(columnIndexes[index], new String(text, StandardCharsets.UTF_8));
                }
            }
            consumer.accept(row);
        }
    }

    /**
     * Runs {@code SELECT items FROM table clauses} on one source, at a snapshot no older than {@code minMicros}. {@link
     * Purge#formatColumnName} names the columns.
     */
    public void readRows(
            TableSchema table,
            String sourceName,
            String items,
            String clauses,
            long minMicros,
            BiConsumer<List<DataType>, Batch> consumer) {
        String sql = "SELECT %s FROM %s %s".formatted(items, BindingRegistry.formatName(table), clauses);
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                runQuery(table, sourceName, sql, minMicros, consumer);
                return;
            } catch (StatementRestartException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }

    private void runQuery(
            TableSchema table,
            String sourceName,
            String sql,
            long minMicros,
            BiConsumer<List<DataType>, Batch> consumer) {
        QueryRequest request = StoredRows.createRequest(
                catalogs.getCatalog(),
                table,
                sql,
                new SnapshotOptions(SnapshotOptions.NO_STALENESS_LIMIT, 0, minMicros, List.of(sourceName), List.of()),
                null);
        try (QueryResult result = gateway.startQuery(request)) {
            for (Batch batch = readBatch(result); batch != null; batch = readBatch(result)) {
                consumer.accept(PlanNodes.getOutputTypes(request.plan()), batch);
            }
        }
    }

    private static @Nullable Batch readBatch(QueryResult result) {
        Future<?> timeout = ForkJoinPool.commonPool()
                .schedule(
                        () -> result.cancel(new LivemirrorException(
                                SqlState.QUERY_CANCELED,
                                "the mirror returned no rows for " + BATCH_TIMEOUT_SECONDS + " s")),
                        BATCH_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        try {
            return result.readBatch();
        } finally {
            timeout.cancel(false);
        }
    }
}
