package io.livemirror.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.PlanNode.TableScan;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableScansTest {
    private final ModelTable table = new ModelTable(1);
    private ThreadedContext context;
    private long snapshot;

    @BeforeEach
    void loadTable(@TempDir Path directory) {
        context = new ThreadedContext(1 << 30, directory);
        table.commitChanges(7000, 0);
        table.startRowGroup();
        table.commitChanges(100, 0);
        table.startRowGroup();
        snapshot = table.commitChanges(4500, 2000);
        table.commitChanges(2000, 500);
    }

    @Test
    void filteredScanEqualsEvaluationOfVisibleRows() {
        RandomFilters filters = new RandomFilters(new Random(2));
        Batch visible = table.listVisibleRows(snapshot);
        int[] selection = new int[visible.rowCount()];
        for (int round = 0; round < 300; round++) {
            Expression filter = filters.generateFilter(1 + round % 3);
            int count =
                    ExpressionCompiler.compile(filter, EvaluationContext.UTC).filter(visible, selection);
            List<DataType> types = ModelTable.TYPES.subList(0, round % 10 == 0 ? ModelTable.TYPES.size() : 1);
            List<String> expected = ThreadedContext.formatRows(
                    MorselSource.ofBatches(List.of(visible.select(selection, count))), types);
            assertThat(scanRows(filter, types.size(), List.of()))
                    .as("%s", filter)
                    .isEqualTo(expected);
        }
    }

    @Test
    void statisticsPruneRowGroups() {
        assertThat(scanRows(compareId(">", 11_000), 1, List.of())).isNotEmpty();
        assertThat(context.getCounter("Row groups pruned")).isEqualTo(2);
        assertThat(context.getCounter("Rows scanned")).isLessThan(2500);
    }

    @Test
    void keyLookupReadsOnlyRowGroupsFromIndex() {
        scanRows(compareId("=", 7050), 1, List.of());
        assertThat(context.getCounter("Row groups scanned")).isEqualTo(1);
        assertThat(context.getCounter("Row groups pruned")).isZero();
    }

    @Test
    void dictionaryEntryFailsQueryOnlyIfItsRowIsEvaluated() {
        Expression cast = ExpressionResolver.resolveOperator(
                "=",
                Coercions.castExplicitly(ModelTable.STATUS, DataType.INTEGER),
                Literal.ofLong(DataType.INTEGER, 42));
        Expression guard = ExpressionResolver.resolveOperator("=", ModelTable.STATUS, Literal.ofText("42"));
        assertThat(scanRows(new And(List.of(guard, cast)), 1, List.of()))
                .isNotEmpty()
                .isEqualTo(scanRows(guard, 1, List.of()));
        assertThatThrownBy(() -> scanRows(cast, 1, List.of())).hasMessageContaining("invalid input syntax");
    }

    @Test
    void runtimeFilterRemovesRows() {
        ColumnFilter evenIds = new ColumnFilter(ModelTable.ID.index(), new EvenValueFilter(11_000, false));
        List<String> expected = scanRows(compareId(">=", 11_000), 1, List.of()).stream()
                .filter(row -> row.matches(".*[02468]]"))
                .toList();
        assertThat(scanRows(null, 1, List.of(evenIds))).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void runtimeFilterThatAcceptsNullKeepsNullRows() {
        Expression accepted = new Or(List.of(
                new IsNull(ModelTable.HUB),
                ExpressionResolver.resolveOperator(">=", ModelTable.HUB, Literal.ofLong(DataType.INTEGER, 100))));
        assertThat(scanRows(null, 3, List.of(new ColumnFilter(ModelTable.HUB.index(), new EvenValueFilter(100, true)))))
                .isEqualTo(scanRows(accepted, 3, List.of()));
    }

    @Test
    void sourceColumnHoldsSourceName() {
        TableScan scan = new TableScan(ModelTable.SCHEMA, List.of(TableScan.SOURCE_COLUMN_ID), 1, null);
        MorselSource rows = TableScans.open(scan, List.of(table.pinSource(7, snapshot)), List.of(), context);
        assertThat(ThreadedContext.formatRows(rows, List.of(DataType.TEXT)))
                .hasSize(table.listVisibleRows(snapshot).rowCount())
                .containsOnly("[source7]");
    }

    /** Accepts the values from {@code minimum}; unless it accepts null, only the even ones. */
    private record EvenValueFilter(long minimum, boolean acceptsNull) implements ValueFilter {
        @Override
        public Bounds getBounds() {
            return new Bounds(minimum, Long.MAX_VALUE, acceptsNull);
        }

        @Override
        public MemberTest findMemberTest() {
            return acceptsNull ? null : EvenValueFilter::filterValues;
        }

        private static int filterValues(long[] values, int count, int[] selection) {
            int keptCount = 0;
            for (int index = 0; index < count; index++) {
                selection[keptCount] = index;
                keptCount += values[index] % 2 == 0 ? 1 : 0;
            }
            return keptCount;
        }
    }

    private static Expression compareId(String operator, long value) {
        return ExpressionResolver.resolveOperator(operator, ModelTable.ID, Literal.ofLong(DataType.BIGINT, value));
    }

    private List<String> scanRows(Expression filter, int outputColumnCount, List<ColumnFilter> runtimeFilters) {
        TableScan scan = new TableScan(ModelTable.SCHEMA, ModelTable.COLUMN_IDS, outputColumnCount, filter);
        return ThreadedContext.formatRows(
                TableScans.open(scan, List.of(table.pinSource(1, snapshot)), runtimeFilters, context),
                ModelTable.TYPES.subList(0, outputColumnCount));
    }
}
