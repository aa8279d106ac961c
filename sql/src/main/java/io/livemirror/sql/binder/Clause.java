package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.Logical;
import io.livemirror.sql.logical.ColumnSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where an expression appears, which decides the kinds of function that it may call.
 *
 * @param name as error messages show it
 * @param selectCalls null where aggregates are not allowed
 * @param guards the conditions under which enclosing expressions evaluate this one, in the order of their evaluation
 * @param outerJoin null unless the clause is the condition of an outer join
 */
record Clause(
        String name,
        @Nullable SelectCalls selectCalls,
        boolean allowsWindows,
        boolean allowsSets,
        List<Conditions> guards,
        @Nullable OuterJoin outerJoin) {
    static final Clause CONSTANT = ofScalar("a constant expression");

    /** What one enclosing expression requires. {@code isConditional} is false for the conjuncts of a join, whose order is not defined. */
    record Conditions(Supplier<List<Expression>> supplier, boolean isConditional) {}

    /** The columns of an outer join's inputs. The left input of a FULL JOIN counts as the preserved one. */
    static final class OuterJoin {
        final ColumnSet preservedColumns;
        final ColumnSet optionalColumns;

        /** Whether a guard must be computed for each pair of rows; see {@link PairwiseOuterJoin}. */
        boolean needsPairs;

        private final ExpressionNode condition;

        OuterJoin(ColumnSet preservedColumns, ColumnSet optionalColumns, ExpressionNode condition) {
            this.preservedColumns = preservedColumns;
            this.optionalColumns = optionalColumns;
            this.condition = condition;
        }

        boolean spansInputs(ColumnSet columns) {
            return columns.intersects(preservedColumns) && columns.intersects(optionalColumns);
        }

        /** Returns whether the operands of {@code logical} are conjuncts of the join's condition. */
        boolean isConjunction(Logical logical) {
            return containsConjunction(condition, logical);
        }

        private static boolean containsConjunction(ExpressionNode node, Logical logical) {
            return node instanceof Logical parent
                    && parent.isAnd()
                    && (parent.equals(logical)
                            || parent.operands().stream().anyMatch(operand -> containsConjunction(operand, logical)));
        }
    }

    Clause(String name, @Nullable SelectCalls selectCalls, boolean allowsWindows, boolean allowsSets) {
        this(name, selectCalls, allowsWindows, allowsSets, List.of(), null);
    }

    static Clause ofScalar(String name) {
        return new Clause(name, null, false, false);
    }

    static Clause ofJoin(@Nullable OuterJoin outerJoin) {
        return new Clause("JOIN conditions", null, false, false, List.of(), outerJoin);
    }

    /** Returns the clause of an operand of a conditional expression. Few operands ever need their {@code guard}. */
    Clause addGuard(Supplier<List<Expression>> guard) {
        return new Clause(
                allowsSets ? "CASE or COALESCE" : name,
                selectCalls,
                allowsWindows,
                false,
                Stream.concat(guards.stream(), Stream.of(new Conditions(guard, true)))
                        .toList(),
                outerJoin);
    }

    /** Returns the clause of an operand of AND or OR that is not the first. */
    Clause addLogicalGuard(Logical logical, Supplier<List<Expression>> guard) {
        return new Clause(
                name,
                selectCalls,
                allowsWindows,
                allowsSets,
                Stream.concat(
                                guards.stream(),
                                Stream.of(
                                        new Conditions(guard, outerJoin == null || !outerJoin.isConjunction(logical))))
                        .toList(),
                outerJoin);
    }

    List<Expression> listGuards() {
        return guards.stream().flatMap(guard -> guard.supplier.get().stream()).toList();
    }

    /** Returns the guards other than the conjuncts of a join. */
    List<Expression> listConditionalGuards() {
        return guards.stream()
                .filter(Conditions::isConditional)
                .flatMap(guard -> guard.supplier.get().stream())
                .toList();
    }

    /** Returns a condition that is true if all of {@code conditions} are, and evaluates none after one that is not. */
    static Expression combineGuards(List<Expression> conditions) {
        return conditions.isEmpty()
                ? Literal.TRUE
                : new Expression.Case(
                        conditions.stream()
                                .map(condition -> new Expression.When(
                                        new Expression.Not(new Expression.Coalesce(
                                                List.of(condition, Literal.FALSE), DataType.BOOLEAN)),
                                        Literal.FALSE))
                                .toList(),
                        Literal.TRUE,
                        DataType.BOOLEAN);
    }
}
