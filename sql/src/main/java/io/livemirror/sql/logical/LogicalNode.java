package io.livemirror.sql.logical;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable operator with its inputs. Nodes are equal only by identity. */
public final class LogicalNode {
    private final LogicalOperator operator;
    private final List<LogicalNode> inputs;
    private @Nullable ColumnSet outputColumns;
    private @Nullable ColumnSet freeColumns;

    public LogicalNode(LogicalOperator operator, List<LogicalNode> inputs) {
        this.operator = operator;
        this.inputs = List.copyOf(inputs);
    }

    public static LogicalNode of(LogicalOperator operator, LogicalNode... inputs) {
        return new LogicalNode(operator, List.of(inputs));
    }

    /** Creates the input of a query without FROM: one row of no columns. */
    public static LogicalNode createEmptyRow() {
        return of(new Values(List.of(), List.of(List.of())));
    }

    public boolean isEmptyRow() {
        return operator instanceof Values values
                && values.columns().isEmpty()
                && values.rows().size() == 1;
    }

    public LogicalOperator getOperator() {
        return operator;
    }

    public List<LogicalNode> getInputs() {
        return inputs;
    }

    /** Returns the only input, or the left one. */
    public LogicalNode getInput() {
        return inputs.getFirst();
    }

    /** Returns the right input of a join, or the body of a With or BindReference. */
    public LogicalNode getSecondInput() {
        return inputs.get(1);
    }

    public LogicalNode withInputs(LogicalNode... newInputs) {
        return of(operator, newInputs);
    }

    public LogicalNode mapInputs(UnaryOperator<LogicalNode> mapper) {
        ThreadBudget.checkCancellation();
        List<LogicalNode> newInputs = new ArrayList<>();
        for (LogicalNode input : inputs) {
            newInputs.add(mapper.apply(input));
        }
        return newInputs.equals(inputs) ? this : new LogicalNode(operator, newInputs);
    }

    /** Applies {@code rewriter} to every node of this tree, inputs first. */
    public LogicalNode rewriteBottomUp(UnaryOperator<LogicalNode> rewriter) {
        return rewriter.apply(mapInputs(input -> input.rewriteBottomUp(rewriter)));
    }

    /** Applies {@code mapper} to every expression of this tree. */
    public LogicalNode rewriteExpressions(UnaryOperator<Expression> mapper) {
        return rewriteBottomUp(
                node -> new LogicalNode(OperatorRewriter.mapExpressions(node.operator, mapper), node.inputs));
    }

    /** Returns the operators of this tree, parents first. */
    public List<LogicalOperator> listOperators() {
        List<LogicalOperator> operators = new ArrayList<>();
        collectOperators(operators);
        return operators;
    }

    private void collectOperators(List<LogicalOperator> operators) {
        operators.add(operator);
        for (LogicalNode input : inputs) {
            input.collectOperators(operators);
        }
    }

    /** Returns the expressions of all operators of this tree. */
    public List<Expression> listExpressions() {
        return listOperators().stream()
                .flatMap(each -> OperatorRewriter.getExpressions(each).stream())
                .toList();
    }

    /** Returns the columns that the operators of this tree define. */
    public List<ColumnReference> listDefinedColumns() {
        return listOperators().stream()
                .flatMap(each -> OperatorRewriter.getDefinedColumns(each).stream())
                .distinct()
                .toList();
    }

    /** Returns the outputs that are in {@code required}. */
    public List<ColumnReference> listOutputColumns(ColumnSet required) {
        return listDefinedColumns().stream()
                .filter(getOutputColumns().intersect(required)::contains)
                .distinct()
                .toList();
    }

    public LogicalNode addFilter(List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? this : of(new Filter(List.copyOf(conjuncts)), this);
    }

    public LogicalNode addColumns(List<Assignment> assignments) {
        return assignments.isEmpty() ? this : of(new Compute(List.copyOf(assignments)), this);
    }

    public LogicalNode addRowNumber(ColumnReference column, List<Expression> partitionKeys, List<OrderKey> orderKeys) {
        WindowInvocation call = new WindowInvocation(
                AggregateInvocation.of(column, "row_number", List.of()), false, WindowFrame.DEFAULT);
        return of(new Window(partitionKeys, orderKeys, List.of(call)), this);
    }

    public ColumnSet getOutputColumns() {
        if (outputColumns == null) {
            List<LogicalNode> visibleInputs = switch (operator) {
                case Aggregate _, SetOperation _, RecursiveUnion _ -> List.of();
                case With _, BindReference _ -> List.of(getSecondInput());
                case Join join when !join.type().hasLeftColumns() -> List.of(getSecondInput());
                case Join join when !join.type().hasRightColumns() -> List.of(getInput());
                default -> inputs;
            };
            ColumnSet columns = ColumnSet.of(OperatorRewriter.getDefinedColumns(operator));
            for (LogicalNode input : visibleInputs) {
                columns = columns.unite(input.getOutputColumns());
            }
            outputColumns = columns;
        }
        return outputColumns;
    }

    /** Returns the columns that this node's own expressions read. */
    public ColumnSet getUsedColumns() {
        return ColumnSet.of(OperatorRewriter.getExpressions(operator));
    }

    /** Returns the columns that this tree reads from enclosing queries. */
    public ColumnSet getFreeColumns() {
        if (freeColumns == null) {
            ColumnSet columns = getUsedColumns();
            ColumnSet available = ColumnSet.EMPTY;
            for (LogicalNode input : inputs) {
                columns = columns.subtract(input.getOutputColumns())
                        .unite(input.getFreeColumns().subtract(operator instanceof Join ? available : ColumnSet.EMPTY));
                available = input.getOutputColumns();
            }
            freeColumns = columns;
        }
        return freeColumns;
    }

    /** Returns whether this is a join whose right input reads columns of its left input. */
    public boolean isDependentJoin() {
        return operator instanceof Join
                && getSecondInput().getFreeColumns().intersects(getInput().getOutputColumns());
    }

    /** Returns whether each output row extends one input row of a pairwise {@link LogicalOperator.With}, independently of the others. */
    public boolean isPairwiseLeftJoin() {
        return operator instanceof LogicalOperator.With with
                && with.isPairwise()
                && getInput().operator instanceof Window
                && getSecondInput().operator instanceof Join join
                && (join.type() == JoinType.LEFT || join.type() == JoinType.INNER)
                && getSecondInput().getInput().operator instanceof LogicalOperator.CteScan scan
                && scan.cteId() == with.cteId();
    }

    /** Returns the columns that the inputs must supply if {@code requiredOutputs} of this node are used. */
    public ColumnSet findRequiredInputColumns(ColumnSet requiredOutputs) {
        ColumnSet columns = operator instanceof Aggregate
                ? getUsedColumns()
                : getUsedColumns().unite(requiredOutputs);
        return operator instanceof Join ? columns.unite(getSecondInput().getFreeColumns()) : columns;
    }

    /** Returns whether this node computes a column with a side effect. */
    public boolean computesSideEffect() {
        return operator instanceof Compute compute
                && compute.assignments().stream().anyMatch(each -> ExpressionProperties.hasSideEffect(each.value()));
    }

    /** Returns whether this node is a set-returning function, or several paired ones, whose arguments have a side effect. */
    public boolean expandsWithSideEffect() {
        return (operator instanceof TableFunction function && ExpressionProperties.hasSideEffect(function.call()))
                || pairsWithSideEffect();
    }

    /**
     * Returns whether this joins sorted rows whose filter has a side effect for each left row, as a select list's paired functions do.
     * No rewrite decorrelates such a join, so it keeps the order of its inputs.
     */
    public boolean pairsWithSideEffect() {
        return operator instanceof Join join
                && join.type() == JoinType.INNER
                && getSecondInput().operator instanceof Sort
                && getSecondInput().listOperators().stream()
                        .flatMap(each -> each instanceof Filter filter ? filter.conjuncts().stream() : Stream.empty())
                        .anyMatch(conjunct -> ExpressionProperties.hasSideEffect(conjunct)
                                && getInput().getOutputColumns().isReadBy(conjunct));
    }

    /** Returns whether an expression of this tree has a side effect. */
    public boolean hasSideEffect() {
        return listExpressions().stream().anyMatch(ExpressionProperties::hasSideEffect);
    }

    /** Returns whether this joins a correlated subquery that has a side effect. It runs for each row, in their order. */
    public boolean joinsSideEffectPerRow() {
        return isDependentJoin() && getSecondInput().hasSideEffect();
    }

    public boolean hasExactlyOneRow() {
        return switch (operator) {
            case Compute _ -> getInput().hasExactlyOneRow();
            case Aggregate aggregate -> aggregate.keys().isEmpty();
            case Values values -> values.rows().size() == 1;
            default -> false;
        };
    }

    public boolean hasAtMostOneRow() {
        return switch (operator) {
            case Compute _, Filter _ -> getInput().hasAtMostOneRow();
            case Limit limit ->
                limit.limit() instanceof Literal count
                        && !count.isNull()
                        && count.longValue() <= 1
                        && limit.tieKeys().isEmpty();
            default -> hasExactlyOneRow();
        };
    }

    /** Returns the order in which PostgreSQL would output this node's rows, if a query can rely on one. */
    public List<OrderKey> findOrdering() {
        return switch (operator) {
            case Sort sort -> sort.keys();
            case Filter _, Compute _, Limit _, DistinctOn _ -> getInput().findOrdering();
            case With _, BindReference _ -> getSecondInput().findOrdering();
            case TableFunction function
            when function.ordinality() != null && getInput().isEmptyRow() ->
                List.of(OrderKey.createAscending(function.ordinality()));
            case TableFunction _, Join _
            when expandsWithSideEffect() || joinsSideEffectPerRow() ->
                getInput().findOrdering();

            default -> List.of();
        };
    }
}
