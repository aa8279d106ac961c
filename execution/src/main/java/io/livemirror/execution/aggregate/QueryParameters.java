package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The conjuncts in which the queries of one dashboard template can differ, by scan column: equalities, and any condition on a
 * group key. Such queries form a <em>family</em>, whose partials also group by those columns instead of filtering them. Each query
 * then selects its groups, and a change is aggregated once for all of them.
 */
record QueryParameters(SortedMap<Integer, List<Expression>> conjunctsByColumn) {
    /** {@code node} is an aggregate over a projected table scan. */
    static QueryParameters analyzeQuery(Aggregate node) {
        TableScan scan = findScan(node.input());
        SortedMap<Integer, List<Expression>> conjunctsByColumn = new TreeMap<>();
        for (Expression conjunct : listConjuncts(scan)) {
            BitSet columns = Expressions.findColumns(conjunct);
            int column = columns.nextSetBit(0);
            if (columns.cardinality() == 1
                    && (isEquality(conjunct) || isGroupKey(node, column))
                    && !Expressions.canFail(conjunct)
                    && isParameterType(PlanNodes.getColumnTypes(scan).get(column))) {
                conjunctsByColumn
                        .computeIfAbsent(column, _ -> new ArrayList<>())
                        .add(conjunct);
            }
        }
        return new QueryParameters(conjunctsByColumn);
    }

    private static boolean isEquality(Expression conjunct) {
        return conjunct instanceof InList
                || (conjunct instanceof Comparison comparison && comparison.operator() == ComparisonOperator.EQUAL);
    }

    private static boolean isGroupKey(Aggregate node, int scanColumn) {
        return node.groupColumns().stream().anyMatch(column -> findScanColumn(node.input(), column) == scanColumn);
    }

    private static int findScanColumn(PlanNode node, int column) {
        if (!(node instanceof Project project)) {
            return column;
        }
        return project.expressions().get(column) instanceof ColumnReference reference
                ? findScanColumn(project.input(), reference.index())
                : -1;
    }

    private static boolean isParameterType(DataType type) {
        return ValueOrder.isIdentity(ValueOrder.getEqualityType(type))
                && type.kind() != TypeKind.TIMESTAMP
                && type.kind() != TypeKind.TIMESTAMPTZ;
    }

    private static TableScan findScan(PlanNode node) {
        return node instanceof Project project ? findScan(project.input()) : (TableScan) node;
    }

    private static List<Expression> listConjuncts(TableScan scan) {
        return scan.filter() == null ? List.of() : Expressions.splitConjuncts(scan.filter());
    }

    List<Integer> listColumns() {
        return List.copyOf(conjunctsByColumn.keySet());
    }

    /** Returns the columns whose conjuncts differ from those of {@code other}, which has the same columns. */
    List<Integer> listDifferences(QueryParameters other) {
        return conjunctsByColumn.keySet().stream()
                .filter(column -> !getConjuncts(column).equals(other.getConjuncts(column)))
                .toList();
    }

    private List<Expression> getConjuncts(int column) {
        return Objects.requireNonNull(conjunctsByColumn.get(column));
    }

    /** Returns {@code node} with {@code columns} as its last group keys, and without their conjuncts. */
    Aggregate createFamilyQuery(Aggregate node, List<Integer> columns) {
        List<Integer> groupColumns = new ArrayList<>(node.groupColumns());
        groupColumns.addAll(listAppendedColumns(node.input(), columns));
        return new Aggregate(appendColumns(node.input(), columns), node.step(), groupColumns, node.calls());
    }

    /** Returns the indexes of {@code columns} in the output of {@link #appendColumns}. */
    private static List<Integer> listAppendedColumns(PlanNode node, List<Integer> columns) {
        return node instanceof Project project
                ? IntStream.range(0, columns.size())
                        .mapToObj(index -> project.expressions().size() + index)
                        .toList()
                : columns;
    }

    private PlanNode appendColumns(PlanNode node, List<Integer> columns) {
        if (node instanceof Project project) {
            PlanNode input = appendColumns(project.input(), columns);
            List<DataType> types = PlanNodes.getOutputTypes(input);
            List<Expression> expressions = new ArrayList<>(project.expressions());
            listAppendedColumns(project.input(), columns)
                    .forEach(column -> expressions.add(new ColumnReference(column, types.get(column))));
            return new Project(input, expressions);
        }
        TableScan scan = (TableScan) node;
        List<Expression> conjuncts = new ArrayList<>(listConjuncts(scan));
        columns.forEach(column -> conjuncts.removeAll(getConjuncts(column)));
        return new TableScan(
                scan.table(),
                scan.columnIds(),
                Math.max(scan.outputColumnCount(), columns.getLast() + 1),
                conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts));
    }

    /** Returns a sink that takes the states of {@code family}, and outputs those of its current query. */
    static BatchSink createSelectingSink(ScanAggregate family, EvaluationContext context, BatchSink querySink) {
        List<Integer> columns = family.shape().parameterColumns();
        int keyCount = family.node().groupColumns().size();
        QueryParameters parameters = analyzeQuery(family.node());
        Evaluator filter = ExpressionCompiler.compile(
                Expressions.remapColumns(
                        Expressions.combineConjuncts(columns.stream()
                                .flatMap(column -> parameters.getConjuncts(column).stream())
                                .toList()),
                        column -> keyCount + columns.indexOf(column)),
                context);
        return new StreamingSink(querySink) {
            @Override
            public void accept(Batch states) {
                int[] rowIndexes = new int[states.rowCount()];
                int count = filter.filter(states, rowIndexes);
                outputSelected(
                        states.keepLeadingColumns(keyCount)
                                .appendColumns(Arrays.copyOfRange(
                                        states.columns(), keyCount + columns.size(), states.columns().length)),
                        rowIndexes,
                        count);
            }
        };
    }
}
