package io.livemirror.sql.optimizer;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.relation.RelationStatistics;
import io.livemirror.sql.relation.SampleEvaluator;
import io.livemirror.sql.relation.SampleSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Gives the scans of a plan samples of the columns that its filters, joins and groupings read, if its cost can depend on them. */
public final class SampleAttachment {
    private SampleAttachment() {}

    /** A plan whose tables all have fewer than {@code minRowCount} rows is fast in any order. */
    public static LogicalNode attachSamples(LogicalNode plan, SampleSource source, long minRowCount) {
        List<LogicalOperator> operators = plan.listOperators();
        List<Scan> scans = operators.stream()
                .filter(operator ->
                        operator instanceof Scan scan && !scan.table().isWritable())
                .map(Scan.class::cast)
                .toList();
        if (operators.stream().noneMatch(operator -> operator instanceof Join || operator instanceof GroupingSets)
                || scans.stream().allMatch(scan -> scan.statistics().rowCount() < minRowCount)) {
            return plan;
        }
        BitSet columns = findEstimatedColumns(operators);
        Map<TableSchema, Set<Integer>> columnIds = new LinkedHashMap<>();
        for (Scan scan : scans) {
            for (ColumnReference column : scan.columns()) {
                if (columns.get(column.index())) {
                    columnIds
                            .computeIfAbsent(scan.table().schema(), _ -> new HashSet<>())
                            .add(ScanEstimate.getColumnId(scan, column));
                }
            }
        }
        Map<Integer, CompletableFuture<Optional<SampleEvaluator>>> samples = new HashMap<>();
        columnIds.forEach((table, ids) -> {
            if (source.maySample(table)) {
                samples.put(
                        table.id(),
                        source.requestSample(table, ids)
                                .thenApply(result -> result.map(
                                        sample -> new SampleEvaluator(sample, BarrierSafety.CLOCK_CONTEXT))));
            }
        });
        return plan.rewriteBottomUp(node -> {
            if (!(node.getOperator() instanceof Scan scan)) {
                return node;
            }
            CompletableFuture<Optional<SampleEvaluator>> sample =
                    samples.get(scan.table().schema().id());
            return sample == null
                    ? node
                    : LogicalNode.of(new Scan(
                            scan.table(),
                            new RelationStatistics(
                                    scan.statistics().rowCount(),
                                    scan.statistics().columnRanges(),
                                    sample.join().orElse(null)),
                            scan.columns(),
                            scan.sample()));
        });
    }

    private static BitSet findEstimatedColumns(List<LogicalOperator> operators) {
        Deque<Expression> pending = new ArrayDeque<>();
        Map<Integer, List<Expression>> definitions = new HashMap<>();
        Map<Integer, List<Expression>> commonTableValues = new HashMap<>();
        for (LogicalOperator operator : operators) {
            List<Assignment> assignments = new ArrayList<>();
            switch (operator) {
                case Filter _, Join _, GroupingSets _ -> pending.addAll(OperatorRewriter.getExpressions(operator));
                case Aggregate aggregate -> {
                    pending.addAll(Assignment.getValues(aggregate.keys()));
                    pending.addAll(PivotRewriter.listConditions(aggregate));
                }
                case Compute compute -> assignments.addAll(compute.assignments());
                case SetOperation operation
                when operation.kind() != SetOperator.UNION ->
                    operation.inputValues().forEach(pending::addAll);
                case SetOperation union ->
                    union.inputValues()
                            .forEach(values -> assignments.addAll(Assignment.pairValues(union.columns(), values)));
                case With with -> commonTableValues.put(with.cteId(), with.values());
                case CteScan scan ->
                    assignments.addAll(Assignment.pairValues(
                            scan.columns(), commonTableValues.getOrDefault(scan.cteId(), List.of())));
                default -> {}
            }
            assignments.forEach(assignment -> definitions
                    .computeIfAbsent(assignment.column().index(), _ -> new ArrayList<>())
                    .add(assignment.value()));
        }
        BitSet columns = new BitSet();
        while (!pending.isEmpty()) {
            for (int id : ColumnSet.of(pending.pop()).getIds()) {
                if (!columns.get(id)) {
                    columns.set(id);
                    pending.addAll(definitions.getOrDefault(id, List.of()));
                }
            }
        }
        return columns;
    }
}
