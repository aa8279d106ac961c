package io.livemirror.sql.explain;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.ExpressionFormatter;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Apply;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.DistinctOn;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.RecursiveUnion;
import io.livemirror.execution.plan.PlanNode.SetOperation;
import io.livemirror.execution.plan.PlanNode.Sort;
import io.livemirror.execution.plan.PlanNode.TableFunction;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNode.TopN;
import io.livemirror.execution.plan.PlanNode.Values;
import io.livemirror.execution.plan.PlanNode.VirtualScan;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNode.With;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.TableSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats a physical plan as an indented tree, in the layout of PostgreSQL's EXPLAIN. */
public final class PlanFormatter {
    private static final String ARROW = "->  ";

    private final @Nullable PlanStatistics statistics;
    private final PlanColumnNames names = new PlanColumnNames();
    private final List<String> lines = new ArrayList<>();

    private PlanFormatter(@Nullable PlanStatistics statistics) {
        this.statistics = statistics;
    }

    /** Returns the lines of the plan, with each operator's counters if {@code statistics} is not null. */
    public static List<String> formatPlan(PlanNode plan, @Nullable PlanStatistics statistics) {
        PlanFormatter formatter = new PlanFormatter(statistics);
        formatter.appendNode(plan, "");
        return formatter.lines;
    }

    private void appendNode(PlanNode node, String prefix) {
        String indentation = " ".repeat(prefix.length() + 2);
        lines.add(prefix + formatTitle(node));
        formatDetails(node).forEach((label, value) -> {
            if (!value.isEmpty()) {
                lines.add(indentation + label + ": " + value);
            }
        });
        if (statistics != null) {
            statistics
                    .getCounters(node)
                    .forEach((label, value) -> lines.add(indentation + formatCounter(label, value)));
        }
        for (PlanNode input : PlanNodes.getInputs(node)) {
            appendNode(input, indentation + ARROW);
        }
    }

    private static String formatCounter(String label, long value) {
        return label.equals(PlanStatistics.CPU_NANOS)
                ? String.format(Locale.ROOT, "CPU time: %.3f ms", value / 1e6)
                : label + ": " + value;
    }

    private static String formatTitle(PlanNode node) {
        return switch (node) {
            case TableScan scan -> "Table Scan on " + scan.table().formatName();
            case VirtualScan scan -> "System Scan on " + scan.qualifiedName();
            case Values values ->
                "Values (" + values.rows().size() + (values.rows().size() == 1 ? " row)" : " rows)");
            case Aggregate aggregate ->
                aggregate.step() == Aggregate.Step.SINGLE ? "Aggregate" : formatWords(aggregate.step()) + " Aggregate";
            case Join join ->
                (join.isColocated() ? "Co-located " : "") + (join.keys().isEmpty() ? "Nested Loop " : "Hash ")
                        + formatWords(join.type()) + " Join";
            case Apply apply -> "Per-row " + formatWords(apply.type()) + " Join";
            case BindReferences _ -> "Initial Subquery";
            case TopN _ -> "Top-N";
            case GroupTopN _ -> "Top-N per Group";
            case SetOperation operation -> formatWords(operation.kind()) + (operation.isAll() ? " All" : "");
            case With with -> "With cte" + with.cteId();
            case RecursiveUnion union -> "Recursive Union cte" + union.cteId();
            case CteScan scan -> "CTE Scan on cte" + scan.cteId();
            default -> node.getClass().getSimpleName().replaceAll("(?<=[a-z])(?=[A-Z])", " ");
        };
    }

    private static String formatWords(Enum<?> constant) {
        return Arrays.stream(constant.name().split("_", -1))
                .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(" "));
    }

    private Map<String, String> formatDetails(PlanNode node) {
        List<String> inputs = names.getInputNames(node);
        List<String> outputs = names.getOutputNames(node);
        Map<String, String> details = new LinkedHashMap<>();
        switch (node) {
            case TableScan scan -> {
                details.put("Columns", String.join(", ", outputs));
                TableSample sample = scan.sample();
                if (sample != null) {
                    details.put(
                            "Sampling",
                            (sample.isByBlock() ? "system (" : "bernoulli (") + formatOptional(sample.percent(), inputs)
                                    + ")");
                }
                details.put("Filter", formatOptional(scan.filter(), inputs));
            }
            case Filter filter -> details.put("Condition", formatOptional(filter.predicate(), inputs));
            case Project _ -> details.put("Columns", String.join(", ", outputs));
            case TableFunction function -> details.put("Call", formatOptional(function.call(), inputs));
            case Aggregate aggregate -> {
                details.put(
                        "Group Key",
                        String.join(
                                ", ",
                                outputs.subList(0, aggregate.groupColumns().size())));
                details.put(
                        "Calls",
                        String.join(
                                ", ",
                                outputs.stream()
                                        .skip(aggregate.groupColumns().size())
                                        .distinct()
                                        .toList()));
            }
            case ExpandGroupingSets expand ->
                details.put("Sets", joinItems(expand.groupingSets(), set -> "(" + joinItems(set, inputs::get) + ")"));
            case Join join -> {
                List<String> rightNames = names.getOutputNames(join.right());
                details.put(
                        "Keys",
                        joinItems(
                                join.keys(),
                                key -> inputs.get(key.leftColumn()) + " = " + rightNames.get(key.rightColumn())));
                details.put("Condition", formatOptional(join.condition(), inputs));
            }
            case Apply apply ->
                details.put(
                        "Binds",
                        joinItems(
                                IntStream.range(0, apply.referenceIds().size())
                                        .boxed()
                                        .toList(),
                                index -> formatReference(apply.referenceIds().get(index)) + " = "
                                        + inputs.get(apply.referenceColumns().get(index))));
            case BindReferences bind ->
                details.put("Binds", joinItems(bind.referenceIds(), PlanFormatter::formatReference));
            case Sort sort -> details.put("Sort Key", formatSortKeys(sort.keys(), inputs));
            case TopN topN -> {
                details.put("Sort Key", formatSortKeys(topN.keys(), inputs));
                details.put("Limit", formatOptional(topN.limit(), inputs));
            }
            case GroupTopN topN -> {
                details.put("Group Key", joinItems(topN.groupColumns(), inputs::get));
                details.put("Sort Key", formatSortKeys(List.of(topN.key()), inputs));
                details.put("Limit", String.valueOf(topN.limit()));
            }
            case Limit limit -> {
                details.put("Limit", formatOptional(limit.limit(), inputs));
                details.put("Offset", formatOptional(limit.offset(), inputs));
            }
            case DistinctOn distinct -> details.put("Key", joinItems(distinct.keyColumns(), inputs::get));
            case Window window -> {
                details.put("Partition Key", joinItems(window.partitionColumns(), inputs::get));
                details.put("Sort Key", formatSortKeys(window.orderKeys(), inputs));
                details.put("Calls", String.join(", ", outputs.subList(inputs.size(), outputs.size())));
            }
            case Exchange exchange -> {
                details.put("Key", joinItems(exchange.keyColumns(), inputs::get));
                details.put("Shard Key", joinItems(exchange.shardKeyColumns(), inputs::get));
            }
            case Gather gather
            when gather.sourceNames() != null -> details.put("Sources", String.join(", ", gather.sourceNames()));
            default -> {}
        }
        return details;
    }

    private static String formatSortKeys(List<SortKey> keys, List<String> columnNames) {
        return joinItems(
                keys,
                key -> columnNames.get(key.column())
                        + (key.isDescending() ? " DESC" : "")
                        + (key.isNullsFirst() == key.isDescending()
                                ? ""
                                : key.isNullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
    }

    private static String formatReference(int referenceId) {
        return formatOptional(new OuterReference(referenceId, DataType.UNKNOWN), List.of());
    }

    private static String formatOptional(@Nullable Expression expression, List<String> columnNames) {
        return expression == null ? "" : ExpressionFormatter.format(expression, columnNames::get);
    }

    private static <T> String joinItems(List<T> items, Function<T, String> itemFormatter) {
        return items.stream().map(itemFormatter).collect(Collectors.joining(", "));
    }
}
