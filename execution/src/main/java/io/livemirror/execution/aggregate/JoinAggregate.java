package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.scan.KeyLookups;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate to which each row of one table, or each matching pair of rows of two tables of a source, contributes independently of
 * all others. Its other operators are filters, projections, grouping sets and joins with broadcast rows.
 *
 * @param inputs the one or two tables
 * @param scanPlan the aggregate's input for one source, without exchanges
 * @param changePlan the same for the rows of {@link #CHANGES_CTE_ID}, which have the output columns of all {@code inputs}
 * @param exchange the join's left exchange, if rows of different sources can match, or else null
 * @param shardKeys the tables with their shard keys if there is an {@code exchange}, or else none
 * @param isCorrectable false for a join on a shard key whose rows depend on the absence of matches. It only runs source by source.
 */
public record JoinAggregate(
        Aggregate node,
        List<JoinInput> inputs,
        PlanNode scanPlan,
        PlanNode changePlan,
        @Nullable Exchange exchange,
        List<KeyedTable> shardKeys,
        boolean isCorrectable) {
    public static final int CHANGES_CTE_ID = Integer.MAX_VALUE;

    private static final int MAX_COLUMN_COUNT = 128;

    /** What all runs of a cached query share. */
    record Shape(Aggregate node, List<JoinInput> inputs, ZoneId timeZone) {}

    /** Returns null unless {@code node} is such an aggregate. The result depends only on the plan, so all nodes of a stage agree. */
    public static @Nullable JoinAggregate tryCreate(Aggregate node, EvaluationContext context) {
        PlanNode base = findBase(node.input(), true);
        if (node.step() == Aggregate.Step.FINAL
                || !(base instanceof Join || (base instanceof TableScan && !isProjectedScan(node.input())))
                || node.calls().size() > MAX_COLUMN_COUNT
                || !ScanAggregate.hasCorrectableGroups(AggregateLayout.of(node, context))
                || PlanRewriter.containsExpression(node, ExpressionProperties::isVolatile)) {
            return null;
        }
        if (base instanceof TableScan scan) {
            PlanNode changes = new CteScan(CHANGES_CTE_ID, PlanNodes.getOutputTypes(scan));
            return scan.sample() != null || KeyLookups.isLookup(scan, List.of())
                    ? null
                    : new JoinAggregate(
                            node,
                            List.of(JoinInput.of(scan, List.of())),
                            node.input(),
                            replaceBase(node.input(), changes),
                            null,
                            List.of(),
                            true);
        }
        return tryCreate(node, (Join) base);
    }

    private static @Nullable JoinAggregate tryCreate(Aggregate node, Join join) {
        PlanNode left = join.left() instanceof Exchange exchange ? exchange.input() : join.left();
        PlanNode right = join.right() instanceof Exchange exchange ? exchange.input() : join.right();
        boolean isInner = join.type() == JoinType.INNER;
        // An exchange also brings the unmatched rows with null keys together, on which a single step may rely.
        if (!(isInner || (join.left() instanceof Exchange && node.step() == Aggregate.Step.PARTIAL))
                || join.keys().isEmpty()
                || !join.keys().stream().allMatch(key -> isStoredKey(join, key))) {
            return null;
        }
        JoinInput leftInput =
                findInput(left, join.keys().stream().map(JoinKey::leftColumn).toList());
        JoinInput rightInput =
                findInput(right, join.keys().stream().map(JoinKey::rightColumn).toList());
        if (leftInput == null || rightInput == null) {
            return null;
        }
        List<KeyedTable> shardKeys = List.of();
        if (join.left() instanceof Exchange leftExchange && join.right() instanceof Exchange rightExchange) {
            JoinInput leftKey = findInput(left, leftExchange.shardKeyColumns());
            JoinInput rightKey = findInput(right, rightExchange.shardKeyColumns());
            if (leftKey == null || rightKey == null || leftKey.keyColumnIds().isEmpty()) {
                return null;
            }
            shardKeys = Stream.of(leftKey, rightKey)
                    .map(JoinInput::getKeyedTable)
                    .sorted(Comparator.comparingInt(table -> table.schema().id()))
                    .toList();
        }
        // Queries share one log of a join's changes, whichever table their plans hash.
        boolean isSwapped =
                leftInput.scan().table().id() > rightInput.scan().table().id();
        List<JoinInput> inputs = isSwapped ? List.of(rightInput, leftInput) : List.of(leftInput, rightInput);
        Join localJoin = new Join(left, right, join.type(), join.keys(), join.condition(), join.outputColumns(), false);
        return new JoinAggregate(
                node,
                inputs,
                replaceBase(node.input(), localJoin),
                replaceBase(
                        node.input(), isInner ? createPairPlan(localJoin, inputs, isSwapped) : removeScans(localJoin)),
                join.left() instanceof Exchange exchange ? exchange : null,
                shardKeys,
                isInner);
    }

    /** Returns the operators of a plan without its scans, whose time bounds can move, but with their tables' ids. */
    private static PlanNode removeScans(PlanNode node) {
        return node instanceof TableScan scan
                ? new CteScan(scan.table().id(), PlanNodes.getOutputTypes(scan))
                : new PlanRewriter(JoinAggregate::removeScans, UnaryOperator.identity()).rewriteNode(node);
    }

    private static boolean isProjectedScan(PlanNode node) {
        return node instanceof Project project ? isProjectedScan(project.input()) : node instanceof TableScan;
    }

    /** Returns whether the key's values are equal exactly if their stored forms are. */
    private static boolean isStoredKey(Join join, JoinKey key) {
        DataType left = PlanNodes.getOutputTypes(join.left()).get(key.leftColumn());
        DataType right = PlanNodes.getOutputTypes(join.right()).get(key.rightColumn());
        return key.nullMode() == JoinKey.NullMode.NO_MATCH
                && Stream.of(left, right).map(ValueOrder::getEqualityType).allMatch(ValueOrder::isIdentity)
                && (left.equals(right) || (left.kind() != TypeKind.NUMERIC && left.kind() != TypeKind.CHAR));
    }

    /** Returns the first input below {@code node} that is not a function of single rows. */
    private static PlanNode findBase(PlanNode node, boolean allowsGroupingSets) {
        return isRowFunction(node) && (allowsGroupingSets || !(node instanceof ExpandGroupingSets))
                ? findBase(PlanNodes.getInputs(node).getFirst(), allowsGroupingSets)
                : node;
    }

    private static boolean isRowFunction(PlanNode node) {
        return switch (node) {
            case Project project -> project.expressions().size() <= MAX_COLUMN_COUNT;
            case Filter _, ExpandGroupingSets _ -> true;
            case Join join -> join.type().canReplicateRight() && isBroadcast(join.right());
            default -> false;
        };
    }

    private static boolean isBroadcast(PlanNode node) {
        return node instanceof Project project ? isBroadcast(project.input()) : node instanceof CteScan;
    }

    private static PlanNode replaceBase(PlanNode node, PlanNode base) {
        return !isRowFunction(node)
                ? base
                : new PlanRewriter(
                                input -> isBroadcast(input) ? input : replaceBase(input, base),
                                UnaryOperator.identity())
                        .rewriteNode(node);
    }

    /** Returns the table below {@code node}, if all of its {@code keyColumns} are stored columns. */
    private static @Nullable JoinInput findInput(PlanNode node, List<Integer> keyColumns) {
        if (!(findBase(node, false) instanceof TableScan scan)
                || scan.sample() != null
                || KeyLookups.isLookup(scan, List.of())) {
            return null;
        }
        List<Integer> columnIds =
                keyColumns.stream().map(column -> findColumnId(node, column)).toList();
        return columnIds.contains(TableScan.SOURCE_COLUMN_ID) ? null : JoinInput.of(scan, columnIds);
    }

    /** Returns the id of the stored column that {@code node} outputs, or else that of {@code _source}. */
    private static int findColumnId(PlanNode node, int column) {
        if (node instanceof TableScan scan) {
            return scan.columnIds().get(column);
        }
        PlanNode input = PlanNodes.getInputs(node).getFirst();
        int inputColumn = node instanceof Join join
                ? listOutputColumns(join).get(column)
                : PlanNodes.findInputColumn(node, column);
        return inputColumn < 0 || inputColumn >= countColumns(input)
                ? TableScan.SOURCE_COLUMN_ID
                : findColumnId(input, inputColumn);
    }

    private static List<Integer> listOutputColumns(Join join) {
        return Objects.requireNonNullElse(join.outputColumns(), listRange(0, countColumns(join)));
    }

    /** Returns the operators of {@code join} and its inputs for rows that already match in its keys. */
    private static PlanNode createPairPlan(Join join, List<JoinInput> inputs, boolean isSwapped) {
        PlanNode pairs = new CteScan(CHANGES_CTE_ID, listChangeTypes(inputs));
        int firstCount = inputs.getFirst().scan().outputColumnCount();
        PlanNode rightFirst = applyToLeadingColumns(join.right(), isSwapped ? pairs : rotateColumns(pairs, firstCount));
        PlanNode joined = applyToLeadingColumns(join.left(), rotateColumns(rightFirst, countColumns(join.right())));
        return selectColumns(
                join.condition() == null ? joined : new Filter(joined, join.condition()), listOutputColumns(join));
    }

    /** Returns the operators of {@code node} over the leading columns of {@code rows}, whose other columns follow their output. */
    private static PlanNode applyToLeadingColumns(PlanNode node, PlanNode rows) {
        if (node instanceof TableScan) {
            return rows;
        }
        int leadingCount = countColumns(PlanNodes.getInputs(node).getFirst());
        PlanNode input = applyToLeadingColumns(PlanNodes.getInputs(node).getFirst(), rows);
        List<Integer> otherColumns = listRange(leadingCount, countColumns(input));
        IntUnaryOperator shiftRightColumn = column -> column < leadingCount ? column : column + otherColumns.size();
        return switch (node) {
            case Filter filter -> new Filter(input, filter.predicate());
            case Project project ->
                new Project(
                        input,
                        Stream.concat(
                                        project.expressions().stream(),
                                        selectColumns(input, otherColumns).expressions().stream())
                                .toList());
            case Join join ->
                new Join(
                        input,
                        join.right(),
                        join.type(),
                        join.keys(),
                        join.condition() == null ? null : Expressions.remapColumns(join.condition(), shiftRightColumn),
                        Stream.concat(
                                        listOutputColumns(join).stream().map(shiftRightColumn::applyAsInt),
                                        otherColumns.stream())
                                .toList(),
                        false);
            default -> throw new IllegalStateException("node=" + node + " is not a function of single rows");
        };
    }

    /** Moves the first {@code count} columns to the end. */
    private static PlanNode rotateColumns(PlanNode input, int count) {
        List<Integer> columns = new ArrayList<>(listRange(0, countColumns(input)));
        Collections.rotate(columns, -count);
        return selectColumns(input, columns);
    }

    private static Project selectColumns(PlanNode input, List<Integer> columns) {
        List<DataType> types = PlanNodes.getOutputTypes(input);
        return new Project(
                input,
                columns.stream()
                        .<Expression>map(column -> new ColumnReference(column, types.get(column)))
                        .toList());
    }

    private static int countColumns(PlanNode node) {
        return PlanNodes.getOutputTypes(node).size();
    }

    private static List<Integer> listRange(int start, int end) {
        return IntStream.range(start, end).boxed().toList();
    }

    Shape getShape(ZoneId timeZone) {
        return new Shape(
                new Aggregate(changePlan, Aggregate.Step.PARTIAL, node.groupColumns(), node.calls()),
                inputs.stream().map(JoinInput::removeTimeBounds).toList(),
                timeZone);
    }

    List<DataType> getChangeTypes() {
        return listChangeTypes(inputs);
    }

    private static List<DataType> listChangeTypes(List<JoinInput> inputs) {
        return inputs.stream()
                .flatMap(input -> PlanNodes.getOutputTypes(input.scan()).stream())
                .toList();
    }

    List<CteScan> listBroadcasts() {
        List<CteScan> scans = new ArrayList<>();
        PlanNodes.visitNodes(scanPlan, input -> {
            if (input instanceof CteScan scan) {
                scans.add(scan);
            }
        });
        return scans;
    }

    /** Returns the joins of {@code plan} with broadcast rows, whose hash tables all sources can share. */
    public static List<Join> listBroadcastJoins(PlanNode plan) {
        List<Join> joins = new ArrayList<>();
        PlanNodes.visitNodes(plan, input -> {
            if (input instanceof Join join && isBroadcast(join.right())) {
                joins.add(join);
            }
        });
        return joins;
    }
}
