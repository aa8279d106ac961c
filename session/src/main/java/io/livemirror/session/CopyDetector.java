package io.livemirror.session;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.relation.StoredRows;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.query.ResultSnapshot;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.storage.ColumnCondition;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sources that have exactly the same rows of one table. Each step keeps only the sources that it cannot tell apart: the rows with
 * a few keys, then the row counts, then all rows. So it scans only likely copies, and a sharded table of any size costs some lookups.
 */
final class CopyDetector {
    private static final int MAX_KEYS_PER_SOURCE = 8;
    /** The primary index serves a condition with this many values. */
    private static final int MAX_KEY_COUNT = ColumnCondition.MAX_VALUE_COUNT;

    /** Each key of several columns can need its own scan. */
    private static final int MAX_COMPOSITE_KEY_COUNT = 48;

    private static final int COLUMNS_PER_CHECKSUM = 50;

    /** The types that have an equality, and whose text is always a valid literal. Any other key is compared as text. */
    private static final Set<TypeKind> INDEXED_KINDS = EnumSet.of(
            TypeKind.BOOLEAN,
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.CHAR,
            TypeKind.CITEXT,
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.UUID,
            TypeKind.BYTEA);

    private final Catalog catalog;
    private final TableSchema table;
    private final SnapshotOptions options;
    private final @Nullable TransactionSnapshot snapshot;
    private final Function<QueryRequest, QueryResult> queryStarter;
    private final Map<Integer, Long> snapshotMicrosBySourceId = new HashMap<>();

    CopyDetector(
            Catalog catalog,
            TableSchema table,
            SnapshotOptions options,
            @Nullable TransactionSnapshot snapshot,
            Function<QueryRequest, QueryResult> queryStarter) {
        this.catalog = catalog;
        this.table = table;
        this.options = options;
        this.snapshot = snapshot;
        this.queryStarter = queryStarter;
    }

    /** Returns the earliest timestamp at which {@link #findEqualSources} has read each source. */
    Map<Integer, Long> getSnapshotMicrosBySourceId() {
        return Map.copyOf(snapshotMicrosBySourceId);
    }

    /** Returns the largest group of {@code sourceNames} that have the same rows and at least one, or an empty list. */
    List<String> findEqualSources(List<String> sourceNames) {
        String checksums = formatChecksums();
        List<List<String>> keys = readKeys(sourceNames);
        List<List<String>> groups =
                keys.isEmpty() ? List.of() : groupSources(List.of(sourceNames), checksums, formatKeyConditions(keys));
        groups = groupSources(groupSources(groups, "count(*)", List.of("true")), checksums, List.of("true"));
        return groups.stream().max(Comparator.comparingInt(List::size)).orElse(List.of());
    }

    private List<List<String>> readKeys(List<String> sourceNames) {
        String items = table.keyColumnIds().stream()
                .map(columnId -> StoredRows.formatColumnName(columnId) + "::text")
                .collect(Collectors.joining(", "));
        int maxKeyCount = table.keyColumnIds().size() == 1 ? MAX_KEY_COUNT : MAX_COMPOSITE_KEY_COUNT;
        int keyCount = Math.clamp(maxKeyCount / sourceNames.size(), 1, MAX_KEYS_PER_SOURCE);
        return queryRows(sourceNames.stream()
                        .map(name -> "(SELECT %s FROM %s WHERE _source = %s LIMIT %d)"
                                .formatted(items, BindingRegistry.formatName(table), quoteText(name), keyCount))
                        .collect(Collectors.joining(" UNION ALL ")))
                .stream()
                .distinct()
                .toList();
    }

    /** The primary index serves a list of values for each column, if they have few combinations, but no list of rows. */
    List<String> formatKeyConditions(List<List<String>> keys) {
        double combinationCount = IntStream.range(0, table.keyColumnIds().size())
                .mapToDouble(index -> listValues(keys, index).size())
                .reduce(1, (first, second) -> first * second);
        return combinationCount > MAX_KEY_COUNT && table.keyColumnIds().stream().allMatch(this::isIndexed)
                ? keys.stream().map(key -> formatKeyCondition(List.of(key))).toList()
                : List.of(formatKeyCondition(keys));
    }

    /** Returns a condition that accepts each combination of the values of {@code keys}. */
    private String formatKeyCondition(List<List<String>> keys) {
        List<Integer> keyIds = table.keyColumnIds();
        return IntStream.range(0, keyIds.size())
                .mapToObj(index -> "%s%s IN (%s)"
                        .formatted(
                                StoredRows.formatColumnName(keyIds.get(index)),
                                isIndexed(keyIds.get(index)) ? "" : "::text",
                                String.join(", ", listValues(keys, index))))
                .collect(Collectors.joining(" AND "));
    }

    private static List<String> listValues(List<List<String>> keys, int columnIndex) {
        return keys.stream()
                .map(key -> quoteText(key.get(columnIndex)))
                .distinct()
                .toList();
    }

    private boolean isIndexed(int columnId) {
        return INDEXED_KINDS.contains(
                table.columns().get(table.findColumnIndex(columnId)).type().kind());
    }

    /** Returns aggregates that sum 60-bit hashes of the key with a part of the visible columns. */
    private String formatChecksums() {
        List<Integer> keyIds = table.keyColumnIds();
        return HiddenColumns.removeFrom(table).columns().stream()
                .gather(Gatherers.windowFixed(COLUMNS_PER_CHECKSUM))
                .map(columns -> Stream.concat(keyIds.stream(), columns.stream().map(column -> column.id()))
                        .distinct()
                        .filter(columnId ->
                                !HiddenColumns.isHidden(table.columns().get(table.findColumnIndex(columnId))))
                        .map(columnId -> "quote_nullable(" + StoredRows.formatColumnName(columnId) + "::text)")
                        .collect(Collectors.joining(
                                ", ", "sum(('x' || left(md5(concat_ws(',', ", ")), 15))::bit(60)::bigint)")))
                .collect(Collectors.joining(", "));
    }

    /** Returns the groups of at least two sources that have equal {@code aggregates} over some rows that meet one of {@code conditions}. */
    private List<List<String>> groupSources(List<List<String>> groups, String aggregates, List<String> conditions) {
        if (groups.isEmpty()) {
            return groups;
        }
        String names = groups.stream()
                .flatMap(List::stream)
                .map(CopyDetector::quoteText)
                .collect(Collectors.joining(", "));
        Map<String, List<String>> valuesByName = new HashMap<>();
        String rows = conditions.stream()
                .map(condition -> "SELECT _source, * FROM %s WHERE _source IN (%s) AND %s"
                        .formatted(BindingRegistry.formatName(table), names, condition))
                .collect(Collectors.joining(" UNION ALL "));
        queryRows("SELECT _source, %s FROM (%s) r GROUP BY 1".formatted(aggregates, rows))
                .forEach(row -> valuesByName.put(row.getFirst(), row.subList(1, row.size())));
        return groups.stream()
                .flatMap(group -> group.stream()
                        .filter(valuesByName::containsKey)
                        .collect(Collectors.groupingBy(name -> valuesByName.getOrDefault(name, List.of())))
                        .values()
                        .stream())
                .filter(group -> group.size() > 1)
                .toList();
    }

    /** No value of {@code sql} may be null. */
    private List<List<String>> queryRows(String sql) {
        QueryRequest request = StoredRows.createRequest(catalog, table, sql, options, snapshot);
        List<DataType> types = PlanNodes.getOutputTypes(request.plan());
        List<List<String>> rows = new ArrayList<>();
        try (QueryResult result = queryStarter.apply(request)) {
            result.waitForSnapshot();
            ResultSnapshot read = Objects.requireNonNull(result.findSnapshot());
            read.sources()
                    .forEach(source -> snapshotMicrosBySourceId.merge(
                            source.id(), read.timestamps().getMicros(source.id()), Math::min));
            for (Batch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    List<String> row = new ArrayList<>();
                    for (int index = 0; index < types.size(); index++) {
                        byte[] text =
                                TextFormat.format(types.get(index), batch.columns()[index], rowIndex, ZoneOffset.UTC);
                        row.add(new String(text, StandardCharsets.UTF_8));
                    }
                    rows.add(row);
                }
            }
            // The statement's counters must not show rows that its role cannot read.
            var _ = result.takeUsage();
        }
        return rows;
    }

    private static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
