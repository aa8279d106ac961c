package io.livemirror.sql.explain;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.expression.ExpressionFormatter;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNode.With;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names the columns of a physical plan after the table columns and the expressions that they come from. */
final class PlanColumnNames {
    /** A name can contain others, so its length could otherwise double at each level. */
    private static final int MAX_NAME_LENGTH = 200;

    private final IdentityHashMap<PlanNode, List<String>> outputNames = new IdentityHashMap<>();

    /** Returns the names of the columns that the expressions of {@code node} refer to. */
    List<String> getInputNames(PlanNode node) {
        if (node instanceof TableScan scan) {
            TableSchema table = scan.table();
            return scan.columnIds().stream()
                    .map(id -> id == TableScan.SOURCE_COLUMN_ID
                            ? "_source"
                            : table.columns().get(table.findColumnIndex(id)).name())
                    .toList();
        }
        return PlanNodes.getInputs(node).stream()
                .flatMap(input -> getOutputNames(input).stream())
                .toList();
    }

    List<String> getOutputNames(PlanNode node) {
        List<String> names = outputNames.get(node);
        if (names == null) {
            // Columns that no rule below names are numbered.
            List<String> derived = deriveNames(node, getInputNames(node));
            names = IntStream.range(0, PlanNodes.getOutputTypes(node).size())
                    .mapToObj(
                            index -> index < derived.size() ? truncateName(derived.get(index)) : "column" + (index + 1))
                    .toList();
            outputNames.put(node, names);
        }
        return names;
    }

    private List<String> deriveNames(PlanNode node, List<String> inputs) {
        return switch (node) {
            case Project project ->
                project.expressions().stream()
                        .map(expression -> ExpressionFormatter.format(expression, inputs::get))
                        .toList();
            case Aggregate aggregate -> deriveAggregateNames(aggregate, inputs);
            case ExpandGroupingSets expand ->
                Stream.concat(inputs.stream(), expand.groupColumns().stream().map(inputs::get))
                        .toList();
            case Window window ->
                Stream.concat(
                                inputs.stream(),
                                window.calls().stream()
                                        .map(call -> formatCall(call.functionName(), call.argumentColumns(), inputs)))
                        .toList();
            case Join join -> {
                List<String> names = join.type().hasLeftColumns()
                        ? join.type().hasRightColumns()
                                ? inputs
                                : Stream.concat(getOutputNames(join.left()).stream(), Stream.of("mark"))
                                        .toList()
                        : getOutputNames(join.right());
                yield join.outputColumns() == null
                        ? names
                        : join.outputColumns().stream().map(names::get).toList();
            }
            case With with -> getOutputNames(with.body());
            case BindReferences bind -> getOutputNames(bind.body());
            default -> inputs;
        };
    }

    private static List<String> deriveAggregateNames(Aggregate aggregate, List<String> inputs) {
        List<String> names = new ArrayList<>(
                aggregate.groupColumns().stream().map(inputs::get).toList());
        int stateIndex = names.size();
        for (AggregateCall call : aggregate.calls()) {
            String name = aggregate.step() == Aggregate.Step.FINAL
                    ? inputs.get(stateIndex)
                    : formatCall(call.functionName(), call.argumentColumns(), inputs);
            names.addAll(Collections.nCopies(
                    aggregate.step() == Aggregate.Step.PARTIAL
                            ? call.stateTypes().size()
                            : 1,
                    name));
            stateIndex += call.stateTypes().size();
        }
        return names;
    }

    private static String formatCall(String functionName, List<Integer> argumentColumns, List<String> inputs) {
        return functionName + "("
                + (argumentColumns.isEmpty() && functionName.equals("count")
                        ? "*"
                        : argumentColumns.stream().map(inputs::get).collect(Collectors.joining(", ")))
                + ")";
    }

    private static String truncateName(String name) {
        return name.length() <= MAX_NAME_LENGTH ? name : name.substring(0, MAX_NAME_LENGTH) + "...";
    }
}
