package io.livemirror.execution.scan;

import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes filters that name the primary keys of all the rows that they accept. */
final class KeyLookups {
    private static final int MAX_KEY_COUNT = 1024;

    private KeyLookups() {}

    /** Returns the key columns of every key that the scan's filter can accept, or null if they are not known. */
    static @Nullable Batch findKeys(TableScan scan) {
        Expression filter = scan.filter();
        if (filter == null || !scan.columnIds().containsAll(scan.table().keyColumnIds())) {
            return null;
        }
        List<DataType> types = PlanNodes.getColumnTypes(scan);
        List<Expression> conjuncts = Expressions.splitConjuncts(filter);
        List<VectorBuffer> keyParts = new ArrayList<>();
        int keyCount = 1;
        for (int columnId : scan.table().keyColumnIds()) {
            VectorBuffer values = null;
            for (int index = 0; index < conjuncts.size() && values == null; index++) {
                values = findValues(conjuncts.get(index), scan.columnIds().indexOf(columnId), types);
            }
            if (values == null || (long) keyCount * values.getRowCount() > MAX_KEY_COUNT) {
                return null;
            }
            keyParts.add(values);
            keyCount *= values.getRowCount();
        }
        return keyParts.isEmpty() ? null : computeCrossProduct(keyParts, keyCount);
    }

    private static @Nullable VectorBuffer findValues(Expression conjunct, int column, List<DataType> types) {
        List<? extends Expression> equalities = conjunct instanceof InList list
                ? list.values().stream()
                        .map(value -> new Comparison(ComparisonOperator.EQUAL, list.operand(), value))
                        .toList()
                : List.of(conjunct);
        VectorBuffer values = new VectorBuffer(types.get(column));
        for (Expression equality : equalities) {
            ColumnRange range = new RangeExtractor(types).findEquivalentRange(equality);
            byte[] bytes = findEqualBytes(equality, column, types.get(column));
            if (range != null && range.column() == column && !range.isNegated() && range.lower() == range.upper()) {
                values.appendLong(range.lower());
            } else if (bytes != null) {
                values.appendBytes(bytes, 0, bytes.length);
            } else {
                return null;
            }
        }
        return values;
    }

    /** Returns the constant that {@code predicate} requires {@code column} to equal byte for byte, or null. */
    static byte @Nullable [] findEqualBytes(Expression predicate, int column, DataType type) {
        boolean isComparedByBytes = switch (ValueOrder.getEqualityType(type).kind()) {
            case TEXT, VARCHAR, UUID, BYTEA -> true;
            default -> false;
        };
        if (!isComparedByBytes
                || !(predicate instanceof Comparison comparison)
                || comparison.operator() != ComparisonOperator.EQUAL) {
            return null;
        }
        boolean isLiteralFirst = comparison.left() instanceof Literal;
        return (isLiteralFirst ? comparison.right() : comparison.left()) instanceof ColumnReference reference
                        && reference.index() == column
                        && (isLiteralFirst ? comparison.left() : comparison.right()) instanceof Literal literal
                        && !literal.isNull()
                ? literal.bytesValue()
                : null;
    }

    private static Batch computeCrossProduct(List<VectorBuffer> keyParts, int keyCount) {
        ColumnVector[] columns = new ColumnVector[keyParts.size()];
        int[] valueIndexes = new int[keyCount];
        int stride = 1;
        for (int partIndex = 0; partIndex < columns.length; partIndex++) {
            VectorBuffer values = keyParts.get(partIndex);
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                valueIndexes[keyIndex] = keyIndex / stride % values.getRowCount();
            }
            columns[partIndex] = values.toVector().select(valueIndexes, keyCount);
            stride *= values.getRowCount();
        }
        return new Batch(columns, keyCount);
    }
}
