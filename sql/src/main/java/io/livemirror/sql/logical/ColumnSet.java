package io.livemirror.sql.logical;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** An immutable set of column ids. */
public final class ColumnSet {
    public static final ColumnSet EMPTY = new ColumnSet(new BitSet());

    private final BitSet ids;

    private ColumnSet(BitSet ids) {
        this.ids = ids;
    }

    /** Returns the columns that {@code expression} reads. */
    public static ColumnSet of(Expression expression) {
        return new ColumnSet(Expressions.findColumns(expression));
    }

    public static ColumnSet of(Collection<? extends Expression> expressions) {
        BitSet ids = new BitSet();
        for (Expression expression : expressions) {
            if (expression instanceof ColumnReference column) {
                ids.set(column.index());
            } else {
                ids.or(Expressions.findColumns(expression));
            }
        }
        return new ColumnSet(ids);
    }

    public boolean contains(ColumnReference column) {
        return containsId(column.index());
    }

    public boolean containsId(int id) {
        return ids.get(id);
    }

    public boolean containsAll(ColumnSet other) {
        return other.subtract(this).isEmpty();
    }

    public boolean intersects(ColumnSet other) {
        return ids.intersects(other.ids);
    }

    /** Returns whether {@code expression} reads any of these columns. */
    public boolean isReadBy(Expression expression) {
        return ids.intersects(Expressions.findColumns(expression));
    }

    public boolean isEmpty() {
        return ids.isEmpty();
    }

    public ColumnSet unite(ColumnSet other) {
        return combine(other, BitSet::or);
    }

    public ColumnSet intersect(ColumnSet other) {
        return combine(other, BitSet::and);
    }

    public ColumnSet subtract(ColumnSet other) {
        return combine(other, BitSet::andNot);
    }

    public List<Integer> getIds() {
        return ids.stream().boxed().toList();
    }

    private ColumnSet combine(ColumnSet other, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) ids.clone();
        operation.accept(result, other.ids);
        return new ColumnSet(result);
    }

    @Override
    public String toString() {
        return ids.toString();
    }
}
