package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Puts a semi-join with the outer rows below each operator of a decorrelated subquery that can fail, so that it sees only the rows that
 * an outer row selects. The outer rows are computed again if that gives the same ones, and are otherwise materialized.
 */
final class SubqueryRestriction {
    private static final int MAX_COPIED_OPERATOR_COUNT = 32;
    private static final List<JoinType> ROW_PRESERVING_TYPES = List.of(JoinType.LEFT, JoinType.SINGLE, JoinType.MARK);

    /** A plan, and whether a semi-join has already removed the rows that no outer row selects. */
    private record Rows(LogicalNode plan, boolean isRestricted) {}

    private final LogicalNode outer;
    private final ColumnSet outerColumns;
    private final ColumnSet required;
    private final ColumnAllocator allocator;
    /** The guard, and the conjuncts of the join that read only the outer row. */
    private final List<Expression> outerConjuncts;

    /** The columns of enclosing queries that the join's conjuncts read. They are constant during the join. */
    private ColumnSet enclosingColumns = ColumnSet.EMPTY;

    private @Nullable CteScan materializedRows;

    SubqueryRestriction(LogicalNode outer, Expression guard, ColumnSet required, ColumnAllocator allocator) {
        this.outer = outer;
        this.outerColumns = outer.getOutputColumns();
        this.required = required.unite(ColumnSet.of(guard));
        this.allocator = allocator;
        this.outerConjuncts = new ArrayList<>(Expressions.splitConjuncts(guard));
    }

    /** Restricts {@code inner}, which is joined on {@code conjuncts}. With {@code isOutputFallible}, its consumer can fail too. */
    LogicalNode restrictRows(LogicalNode inner, List<Expression> conjuncts, boolean isOutputFallible) {
        ColumnSet innerColumns = inner.getOutputColumns();
        enclosingColumns = ColumnSet.of(conjuncts).subtract(innerColumns).subtract(outerColumns);
        List<Expression> repeatable = selectConjuncts(conjuncts, Predicate.not(ExpressionProperties::isVolatile));
        outerConjuncts.addAll(selectConjuncts(
                repeatable, conjunct -> !innerColumns.isReadBy(conjunct) && !Guard.isFallible(conjunct)));
        List<Expression> links = new ArrayList<>();
        for (Expression conjunct : selectConjuncts(repeatable, innerColumns::isReadBy)) {
            Comparison comparison = JoinConditions.orientComparison(conjunct, outerColumns, innerColumns);
            links.add(comparison == null ? conjunct : comparison);
        }
        Rows rows = restrictNode(inner, links);
        if (isOutputFallible) {
            return completeRestriction(rows, links);
        }
        return links.stream().allMatch(this::isInfallibleLink)
                ? rows.plan
                : completeRestriction(rows, selectLinks(links, this::isInfallibleLink));
    }

    /** Returns the plan that {@code joinBuilder} makes of the outer rows, after {@link #restrictRows}. */
    LogicalNode joinOuterRows(UnaryOperator<LogicalNode> joinBuilder) {
        CteScan scan = materializedRows;
        return scan == null
                ? joinBuilder.apply(outer)
                : LogicalNode.of(
                        new With(scan.cteId(), List.copyOf(scan.columns()), true),
                        outer,
                        joinBuilder.apply(LogicalNode.of(scan)));
    }

    /** Only the rows of {@code node} that satisfy {@code links} with some outer row affect the result. */
    private Rows restrictNode(LogicalNode node, List<Expression> links) {
        LogicalOperator operator = node.getOperator();
        if (operator instanceof RecursiveUnion || !Guard.isFallible(node)) {
            return new Rows(node, false);
        }
        if (node.isPairwiseLeftJoin()) {
            LogicalNode preserved = node.getInput().getInput();
            List<Expression> inputLinks = substituteLinks(node, links, _ -> preserved.getOutputColumns(), List.of());
            LogicalNode rows = completeRestriction(restrictNode(preserved, inputLinks), inputLinks);
            return new Rows(node.withInputs(node.getInput().withInputs(rows), node.getSecondInput()), false);
        }
        // The left input of a nested subquery's join has that subquery's outer rows.
        boolean isFallible = Guard.isFallible(operator);
        boolean hasFallibleRight = operator instanceof Join && Guard.isFallible(node.getSecondInput());
        List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
        boolean isRestricted = false;
        for (int index = 0; index < (node.isDependentJoin() ? 1 : inputs.size()); index++) {
            List<Expression> inputLinks = findInputLinks(node, index, links);
            Rows rows = restrictNode(inputs.get(index), inputLinks);
            boolean needsRestriction = isFallible || (index == 0 && hasFallibleRight);
            inputs.set(index, needsRestriction ? completeRestriction(rows, inputLinks) : rows.plan);
            isRestricted |= index == 0 && (needsRestriction || rows.isRestricted) && inputLinks.size() == links.size();
        }
        return new Rows(new LogicalNode(operator, inputs), isRestricted && derivesFromFirstInput(operator));
    }

    private static boolean derivesFromFirstInput(LogicalOperator operator) {
        return switch (operator) {
            case Aggregate aggregate -> !aggregate.keys().isEmpty();
            case Join join -> join.type() != JoinType.FULL;
            case Compute _, Filter _, Sort _, Window _, Limit _, DistinctOn _, TableFunction _ -> true;
            default -> false;
        };
    }

    /** Returns the links that can be tested on an input. One that can fail stays above the operators that remove rows. */
    private List<Expression> findInputLinks(LogicalNode node, int inputIndex, List<Expression> links) {
        ColumnSet inputColumns = node.getInputs().get(inputIndex).getOutputColumns();
        return switch (node.getOperator()) {
            case Compute compute -> substituteLinks(node, links, _ -> node.getOutputColumns(), compute.assignments());
            case Aggregate aggregate ->
                substituteLinks(
                        node,
                        links,
                        PredicatePushdown.selectKeys(Assignment.getColumns(aggregate.keys())),
                        aggregate.keys());
            case Window window ->
                substituteLinks(node, links, PredicatePushdown.selectKeys(window.partitionKeys()), List.of());
            case DistinctOn distinct ->
                substituteLinks(node, links, PredicatePushdown.selectKeys(distinct.keys()), List.of());
            case Sort _ -> links;
            case With _, BindReference _ -> inputIndex == 1 ? links : List.of();
            case Limit limit when !limit.equals(Limit.BARRIER) -> List.of();
            case Join join
            when join.type() == JoinType.FULL || (inputIndex == 1 && join.type() != JoinType.INNER) -> List.of();
            case Join join
            when ROW_PRESERVING_TYPES.contains(join.type())
                    || (inputIndex == 0 && node.getSecondInput().hasExactlyOneRow()) ->
                substituteLinks(node, links, _ -> inputColumns, List.of());
            case Filter _, Join _, TableFunction _, Limit _ ->
                substituteLinks(node, selectLinks(links, this::isInfallibleLink), _ -> inputColumns, List.of());
            default -> List.of();
        };
    }

    /** Returns the links that read no output of {@code node} other than {@code passingColumns}, in terms of its input. */
    private List<Expression> substituteLinks(
            LogicalNode node,
            List<Expression> links,
            Function<Expression, ColumnSet> passingColumns,
            List<Assignment> assignments) {
        return selectLinks(
                        links,
                        link -> PredicatePushdown.canPass(link, node, passingColumns)
                                && PredicatePushdown.canSubstitute(link, assignments))
                .stream()
                .map(link -> Assignment.substituteValues(link, assignments))
                // A comparison with a constant is no key, so the semi-join would test every pair.
                .filter(link -> !outerColumns.containsAll(ColumnSet.of(link)))
                .toList();
    }

    /** Drops all links with the last equality, because the semi-join would compare pairs that the subquery's join does not. */
    private List<Expression> selectLinks(List<Expression> links, Predicate<Expression> selector) {
        List<Expression> selected = selectConjuncts(links, selector);
        return links.stream().anyMatch(this::isEquality)
                        && selected.stream().noneMatch(this::isEquality)
                        && !(selected.size() == 1
                                && selected.getFirst() instanceof Comparison inequality
                                && isOriented(inequality))
                ? List.of()
                : selected;
    }

    private boolean isEquality(Expression link) {
        return link instanceof Comparison comparison && comparison.operator().isEquality() && isOriented(comparison);
    }

    /** Returns whether {@code link} cannot fail on an inner row. */
    private boolean isInfallibleLink(Expression link) {
        return !Guard.isFallible(
                link instanceof Comparison comparison && isOriented(comparison) ? comparison.right() : link);
    }

    private boolean isOriented(Comparison comparison) {
        return outerColumns.containsAll(ColumnSet.of(comparison.left()).subtract(enclosingColumns))
                && !outerColumns.isReadBy(comparison.right());
    }

    private LogicalNode completeRestriction(Rows rows, List<Expression> links) {
        if (rows.isRestricted) {
            return rows.plan;
        }
        List<Expression> infallibleLinks = selectLinks(links, this::isInfallibleLink);
        LogicalNode plan = addSemiJoin(rows.plan, infallibleLinks);
        List<Expression> testedLinks = new ArrayList<>(selectConjuncts(links, this::isInfallibleLink));
        for (Expression link : selectConjuncts(links, Predicate.not(this::isInfallibleLink))) {
            testedLinks.add(link);
            plan = addSemiJoin(plan, selectLinks(links, testedLinks::contains));
        }
        List<OrderKey> ordering = rows.plan.findOrdering();
        return ordering.isEmpty() ? plan : LogicalNode.of(new Sort(ordering), plan);
    }

    private LogicalNode addSemiJoin(LogicalNode inner, List<Expression> links) {
        LogicalNode rows = readOuterRows(ColumnSet.of(links).unite(ColumnSet.of(outerConjuncts)))
                .addFilter(outerConjuncts);
        if (links.isEmpty()) {
            rows = LogicalNode.of(new Limit(Literal.ofLong(DataType.BIGINT, 1), null, List.of()), rows);
        }
        ColumnRenaming renaming = ColumnRenaming.ofDefinedColumns(rows, allocator);
        Join join = new Join(
                JoinType.SEMI, links.stream().map(renaming::renameColumns).toList());
        return LogicalNode.of(Limit.BARRIER, LogicalNode.of(join, inner, renaming.copyPlan(rows)));
    }

    private LogicalNode readOuterRows(ColumnSet columns) {
        LogicalNode rows = removeUnusedOperators(outer, columns);
        if (rows.listOperators().size() <= MAX_COPIED_OPERATOR_COUNT && isRepeatable(rows)) {
            return rows;
        }
        if (materializedRows == null) {
            materializedRows = new CteScan(allocator.allocateId(), outer.listOutputColumns(required));
        }
        return LogicalNode.of(materializedRows);
    }

    /** Returns a plan with the same distinct values of {@code columns} as {@code node}. */
    private static LogicalNode removeUnusedOperators(LogicalNode node, ColumnSet columns) {
        boolean keepsAllRows = node.getOperator() instanceof Compute
                || node.getOperator() instanceof Sort
                || node.getOperator() instanceof Window
                || (node.getOperator() instanceof Join join && ROW_PRESERVING_TYPES.contains(join.type()));
        if (keepsAllRows
                && !columns.intersects(
                        node.getOutputColumns().subtract(node.getInput().getOutputColumns()))) {
            return removeUnusedOperators(node.getInput(), columns);
        }
        return node.getOperator() instanceof Compute || node.getOperator() instanceof Filter
                ? node.withInputs(removeUnusedOperators(node.getInput(), node.findRequiredInputColumns(columns)))
                : node;
    }

    /** A limit, a window or a floating-point sum can differ between two runs. */
    private static boolean isRepeatable(LogicalNode node) {
        boolean isRepeatable = switch (node.getOperator()) {
            case Scan _, CteScan _, Values _, Filter _, Compute _, TableFunction _ -> true;
            case Join _ -> !node.isDependentJoin();
            case SetOperation operation -> operation.kind() == SetOperator.UNION;
            case LogicalOperator operator -> operator.equals(Limit.BARRIER);
        };
        return isRepeatable
                && !CorrelationExtractor.hasVolatileCall(OperatorRewriter.getExpressions(node.getOperator()))
                && node.getInputs().stream().allMatch(SubqueryRestriction::isRepeatable);
    }

    private static List<Expression> selectConjuncts(List<Expression> conjuncts, Predicate<Expression> selector) {
        return conjuncts.stream().filter(selector).toList();
    }
}
