package io.livemirror.execution.expression;

import org.jspecify.annotations.Nullable;

/** The operator of a comparison. The two DISTINCT operators treat null as a value. */
public enum ComparisonOperator {
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    DISTINCT("IS DISTINCT FROM"),
    NOT_DISTINCT("IS NOT DISTINCT FROM");

    private final String symbol;

    ComparisonOperator(String symbol) {
        this.symbol = symbol;
    }

    public static @Nullable ComparisonOperator findBySymbol(String symbol) {
        for (ComparisonOperator operator : values()) {
            if (operator.symbol.equals(symbol)) {
                return operator;
            }
        }
        return symbol.equals("!=") ? NOT_EQUAL : null;
    }

    public String getSymbol() {
        return symbol;
    }

    /** Returns whether a null operand makes the result null. */
    public boolean isStrict() {
        return this != DISTINCT && this != NOT_DISTINCT;
    }

    /** Returns whether the result is true only for equal operands, so that it can be the key of a hash join. */
    public boolean isEquality() {
        return this == EQUAL || this == NOT_DISTINCT;
    }

    /** Returns whether the result depends on which of two different operands is the lower. */
    public boolean dependsOnOrder() {
        return acceptsOrder(-1) != acceptsOrder(1);
    }

    /** Returns the operator that gives the same result for swapped operands. */
    public ComparisonOperator swapOperands() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            default -> this;
        };
    }

    /** Returns the operator that gives the opposite result. */
    public ComparisonOperator negateResult() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> GREATER;
            case GREATER -> LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> LESS;
            case DISTINCT -> NOT_DISTINCT;
            case NOT_DISTINCT -> DISTINCT;
        };
    }

    /** Returns the result for two non-null values whose {@code order} is negative, zero or positive. */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL, NOT_DISTINCT -> order == 0;
            case NOT_EQUAL, DISTINCT -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
        };
    }
}
