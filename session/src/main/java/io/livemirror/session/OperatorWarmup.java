package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import io.livemirror.sql.relation.SampleSource;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableStatistics;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the query operators before users need them. Once this node has a large table and runs no other queries, it
 * runs typical ones on samples of its largest tables, and discards their results. It ends after that, or once users' queries do the same job.
 */
public final class OperatorWarmup implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(OperatorWarmup.class);
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z]+)([0-9])}");
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** A node that rejoins a busy cluster has received its first queries by then. */
    private static final Duration START_DELAY = Duration.ofSeconds(5);

    /** A smaller heap has no memory to spare. */
    private static final long MIN_HEAP_BYTES = 1536L << 20;

    private static final int MIN_LOCAL_ROW_COUNT = 1_000_000;
    private static final int MAX_BUSY_POLL_COUNT = 30;
    private static final int MAX_USER_QUERY_COUNT = 20;
    private static final int PASS_COUNT = 12;
    private static final int MAX_TABLE_COUNT = 3;
    private static final int SAMPLED_ROW_COUNT = 200_000;
    private static final int MAX_SAMPLED_BYTES = 64 << 20;

    /** Ranges of 8,192 rows have whole blocks, as most scans do. */
    private static final int RANGE_SHIFT = 13;

    private final SqlService service;
    private final LongSupplier taskCounter;
    private final CountDownLatch closed = new CountDownLatch(1);

    /** A table's size on this node. */
    private record LocalTable(TableSchema schema, long rowCount, long fileBytes) {}

    private OperatorWarmup(SqlService service, LongSupplier taskCounter) {
        this.service = service;
        this.taskCounter = taskCounter;
    }

    /** {@code taskCounter} returns how many queries and fragments this node has started. */
    public static OperatorWarmup start(SqlService service, LongSupplier taskCounter) {
        OperatorWarmup warmup = new OperatorWarmup(service, taskCounter);
        if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
            Thread.ofPlatform().daemon().name("warmup-operators").start(warmup::runWhenIdle);
        }
        return warmup;
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void runWhenIdle() {
        int passIndex = 0;
        int busyPollCount = 0;
        long taskCount = 0;
        for (boolean isOpen = waitWhileOpen(START_DELAY);
                isOpen && busyPollCount < MAX_BUSY_POLL_COUNT && passIndex < PASS_COUNT;
                isOpen = waitWhileOpen(POLL_INTERVAL)) {
            Catalog catalog = service.getCatalog();
            if (!listLargeTables(catalog).isEmpty()) {
                boolean isIdle = taskCounter.getAsLong() == taskCount;
                long maxQueryCount =
                        service.getMetrics().getQueryCount(QueryMetrics.Outcome.SUCCEEDED) + MAX_USER_QUERY_COUNT;
                while (isIdle && passIndex < PASS_COUNT && tryRunPass(passIndex, maxQueryCount)) {
                    passIndex++;
                }
                busyPollCount += isIdle ? 0 : 1;
            }
            taskCount = taskCounter.getAsLong();
        }
        LOGGER.info("The warm-up of the query operators has ended after {} of {} passes", passIndex, PASS_COUNT);
    }

    private boolean waitWhileOpen(Duration duration) {
        try {
            return !closed.await(duration.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private List<LocalTable> listLargeTables(Catalog catalog) {
        Map<Integer, LocalTable> tables = new HashMap<>();
        for (SourceStore store :
                service.environment.resources().stores().getStores().values()) {
            for (TableStatistics table : store.getTableStatistics()) {
                TableDefinition definition = catalog.tables().get(table.tableId());
                if (definition != null) {
                    tables.merge(
                            table.tableId(),
                            new LocalTable(definition.schema(), table.liveRowCount(), table.fileBytes()),
                            (left, right) -> new LocalTable(
                                    left.schema, left.rowCount + right.rowCount, left.fileBytes + right.fileBytes));
                }
            }
        }
        return tables.values().stream()
                .filter(table -> table.rowCount >= MIN_LOCAL_ROW_COUNT)
                .sorted(Comparator.comparingLong(table -> -table.fileBytes))
                .limit(MAX_TABLE_COUNT)
                .toList();
    }

    /** Each pass reads other columns. Returns false if users have run queries, or if the table is not readable yet. */
    private boolean tryRunPass(int passIndex, long maxQueryCount) {
        Catalog catalog = service.getCatalog();
        List<LocalTable> tables = listLargeTables(catalog);
        for (String template : readTemplates()) {
            if (tables.isEmpty()
                    || closed.getCount() == 0
                    || service.getMetrics().getQueryCount(QueryMetrics.Outcome.SUCCEEDED) > maxQueryCount) {
                return false;
            }
            LocalTable table = tables.get(passIndex % tables.size());
            String sql = formatQuery(template, table.schema, passIndex + passIndex / MAX_TABLE_COUNT);
            try {
                if (sql != null) {
                    runQuery(sql, table, catalog);
                }
            } catch (LivemirrorException exception) {
                if (exception.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                    return false;
                }
                LOGGER.info(
                        "A warm-up query failed with sqlstate={}: {}",
                        exception.getSqlState().getCode(),
                        sql);
            }
        }
        return true;
    }

    /** Returns null if {@code table} has no column of a type that the template needs. */
    private static @Nullable String formatQuery(String template, TableSchema table, int firstColumnIndex) {
        Map<String, List<ColumnSchema>> columns = table.columns().stream()
                .collect(Collectors.groupingBy(column -> switch (column.type().kind()) {
                    case SMALLINT, INTEGER, BIGINT -> "integer";
                    case TEXT, VARCHAR -> "text";
                    case NUMERIC -> "numeric";
                    case DATE, TIMESTAMP, TIMESTAMPTZ -> "time";
                    case UUID -> "uuid";
                    case JSONB -> "json";
                    default -> "other";
                }));
        if (!PLACEHOLDER
                .matcher(template)
                .results()
                .allMatch(match -> match.group(1).equals("table") || columns.containsKey(match.group(1)))) {
            return null;
        }
        return PLACEHOLDER.matcher(template).replaceAll(match -> {
            List<ColumnSchema> candidates = columns.get(match.group(1));
            return Matcher.quoteReplacement(
                    candidates == null
                            ? PostgresNames.quoteIdentifier(table.schemaName()) + "."
                                    + PostgresNames.quoteIdentifier(table.name())
                            : PostgresNames.quoteIdentifier(candidates
                                    .get((firstColumnIndex + Integer.parseInt(match.group(2))) % candidates.size())
                                    .name()));
        });
    }

    private void runQuery(String sql, LocalTable table, Catalog catalog) {
        double fraction = Math.min(
                (double) SAMPLED_ROW_COUNT / (double) table.rowCount, MAX_SAMPLED_BYTES / (table.fileBytes + 1.0));
        TableSample sample = TableSample.ofRanges(fraction, RANGE_SHIFT, 1);
        RelationLookup lookup = new CatalogLookup(
                catalog, new SearchPath(List.of()), _ -> new RelationStatistics(SAMPLED_ROW_COUNT, Map.of()));
        PlanNode plan = new CachingQueryPlanner()
                .planQuery(
                        sql,
                        SqlParser.parseSelect(sql),
                        List.of(),
                        lookup,
                        SAMPLED_ROW_COUNT / 10,
                        SampleSource.NONE,
                        null)
                .plan();
        // Only the nodes that share a source with this one take part, however large the cluster is.
        Set<Integer> localIds =
                service.environment.resources().stores().getStores().keySet();
        List<String> sourceNames = catalog.sources().values().stream()
                .filter(source -> localIds.contains(source.id()))
                .map(SourceDefinition::name)
                .toList();
        SnapshotOptions options = new SnapshotOptions(
                SnapshotOptions.NO_STALENESS_LIMIT, 0, SnapshotOptions.NO_MIN_TIMESTAMP, sourceNames, List.of());
        try (QueryResult result = service.environment
                .gateway()
                .startQuery(new QueryRequest(
                        sampleScans(plan, sample),
                        catalog,
                        EvaluationContext.UTC,
                        _ -> List.of(),
                        options,
                        _ -> table.rowCount,
                        null,
                        false,
                        0,
                        0,
                        false))) {
            var _ = result.waitForSnapshot();
        }
    }

    private static PlanNode sampleScans(PlanNode node, TableSample sample) {
        return node instanceof PlanNode.TableScan scan
                ? new PlanNode.TableScan(
                        scan.table(), scan.columnIds(), scan.outputColumnCount(), scan.filter(), sample)
                : new PlanRewriter(input -> sampleScans(input, sample), UnaryOperator.identity()).rewriteNode(node);
    }

    private static List<String> readTemplates() {
        try (InputStream input = Objects.requireNonNull(OperatorWarmup.class.getResourceAsStream("warm-up.sql"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
