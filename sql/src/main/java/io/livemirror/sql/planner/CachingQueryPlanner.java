package io.livemirror.sql.planner;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.binder.NamedColumn;
import io.livemirror.sql.binder.StatementBinder;
import io.livemirror.sql.binder.ViewExpansion;
import io.livemirror.sql.distribution.Distributor;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.optimizer.CardinalityEstimator;
import io.livemirror.sql.optimizer.Optimizer;
import io.livemirror.sql.optimizer.SampleAttachment;
import io.livemirror.sql.physical.PhysicalPlanner;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationRead;
import io.livemirror.sql.relation.SampleSource;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the plans of recent statements, and reuses one while the catalog still gives the answers that it was planned from. */
public final class CachingQueryPlanner implements QueryPlanner {
    private record Key(
            String statementText,
            List<DataType> parameterTypes,
            long minExchangeRowCount,
            @Nullable ZoneId constantTimeZone) {}

    private record Entry(PlannedQuery query, PlanDependencies dependencies, long byteCount) {}

    private static final long MAX_TOTAL_BYTES = HeapShare.PLAN_CACHE.getBytes();

    private static final int MAX_ENTRY_COUNT = 1024;
    private static final long BYTES_PER_COLUMN = 128;

    /** Tables are sampled from this fraction of the row count of an exchange. */
    private static final int SAMPLED_ROW_DIVISOR = 10;

    /** In order of last use. */
    private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(MAX_ENTRY_COUNT, 0.75f, true);

    private long totalBytes;

    @Override
    public PlannedQuery planQuery(
            String statementText,
            Statement.Select select,
            List<DataType> parameterTypes,
            RelationLookup lookup,
            long minExchangeRowCount,
            SampleSource samples,
            @Nullable ZoneId constantTimeZone) {
        Key key = new Key(statementText, List.copyOf(parameterTypes), minExchangeRowCount, constantTimeZone);
        Entry entry = findEntry(key);
        if (entry == null || !entry.dependencies.isCurrent(lookup, samples)) {
            PlanDependencies dependencies = new PlanDependencies();
            PlannedQuery query =
                    createPlan(select.query(), key, dependencies.wrapLookup(lookup), dependencies.wrapSamples(samples));
            entry = new Entry(
                    query,
                    dependencies,
                    2L * statementText.length()
                            + PlanNodes.estimateRetainedBytes(query.plan())
                            + estimateColumnBytes(query));
            addEntry(key, entry);
        }
        return entry.query;
    }

    /** A plan keeps the definitions of its tables, also after the catalog has replaced them. */
    private static long estimateColumnBytes(PlannedQuery query) {
        long columnCount = query.columns().size();
        Set<Integer> tableIds = new HashSet<>();
        for (RelationRead read : query.reads()) {
            columnCount += read.columnNames().size();
            if (read.relation() instanceof Relation.MirroredTable table
                    && tableIds.add(table.schema().id())) {
                columnCount += table.schema().columns().size();
            }
        }
        return BYTES_PER_COLUMN * columnCount;
    }

    private static PlannedQuery createPlan(Query query, Key key, RelationLookup lookup, SampleSource samples) {
        try {
            StatementBinder.BoundStatement statement = StatementBinder.bindStatement(query, key.parameterTypes, lookup);
            List<NamedColumn> outputs = statement.query().columns();
            List<Expression> values = NamedColumn.getValues(outputs);
            int sourceCount = lookup.getSourceCount();
            CardinalityEstimator estimator = new CardinalityEstimator();
            LogicalNode boundPlan = key.constantTimeZone == null
                    ? statement.query().plan()
                    : PreparedConstants.foldConstants(statement.query().plan(), key.constantTimeZone);
            LogicalNode plan = Optimizer.optimizePlan(
                    SampleAttachment.attachSamples(
                            new SettingChanges(boundPlan, values).rewritePlan(),
                            samples,
                            key.minExchangeRowCount / SAMPLED_ROW_DIVISOR),
                    ColumnSet.of(values),
                    statement.allocator(),
                    sourceCount,
                    estimator);
            SideEffectLimits.checkPlan(plan);
            plan = new Distributor(sourceCount, key.minExchangeRowCount, estimator).distributePlan(plan);
            List<Relation.Column> columns = outputs.stream()
                    .map(column ->
                            new Relation.Column(column.name(), column.value().type()))
                    .toList();
            PhysicalPlanner converter = new PhysicalPlanner(estimator);
            PlanNode physicalPlan = converter.convertPlan(plan, values);
            statement.droppedColumns().forEach(column -> requireUnscanned(physicalPlan, column));
            return new PlannedQuery(
                    physicalPlan, columns, statement.parameterTypes(), statement.reads(), converter.getEstimates());
        } catch (StackOverflowError error) {
            // The parser bounds each text, but views and WITH queries nest texts within each other.
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "query has too many nested views, WITH queries or subqueries",
                    error);
        }
    }

    private static void requireUnscanned(PlanNode plan, ViewExpansion.DroppedColumn column) {
        PlanNodes.visitNodes(plan, node -> {
            if (node instanceof PlanNode.TableScan scan
                    && scan.table().id() == column.tableId()
                    && scan.columnIds().contains(column.columnId())) {
                throw column.createError();
            }
        });
    }

    private synchronized @Nullable Entry findEntry(Key key) {
        return entries.get(key);
    }

    private synchronized void addEntry(Key key, Entry entry) {
        if (entry.byteCount <= MAX_TOTAL_BYTES / 4) {
            Entry replaced = entries.put(key, entry);
            totalBytes += entry.byteCount - (replaced == null ? 0 : replaced.byteCount);
        }
        while (entries.size() > MAX_ENTRY_COUNT || totalBytes > MAX_TOTAL_BYTES) {
            totalBytes -= entries.pollFirstEntry().getValue().byteCount;
        }
    }
}
