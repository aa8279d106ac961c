package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.Or;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Searches a sorted list of constants. */
final class InListEvaluator implements Evaluator {
    private final DataType keyType;
    private final Evaluator operand;
    private final boolean containsNull;
    private final long[] longKeys;
    private final byte[][] byteKeys;

    private InListEvaluator(InList inList, ExpressionCompiler compiler) {
        keyType = ValueOrder.getEqualityType(inList.operand().type());
        operand = compiler.compileNode(inList.operand());
        List<Object> values = new ArrayList<>();
        for (Expression item : inList.values()) {
            Literal literal = (Literal) item;
            Object value = Literals.toObject(new Literal(
                    ValueOrder.getEqualityType(literal.type()),
                    literal.isNull(),
                    literal.longValue(),
                    literal.bytesValue()));
            if (value != null) {
                values.add(value);
            }
        }
        containsNull = values.size() < inList.values().size();
        boolean isLong = keyType.getPhysicalType() == PhysicalType.LONG;
        longKeys = isLong
                ? values.stream().flatMapToLong(this::findLongKey).sorted().toArray()
                : new long[0];
        byteKeys = isLong
                ? new byte[0][]
                : values.stream()
                        .map(value -> ValueOrder.toKeyBytes(keyType, value))
                        .sorted(Arrays::compareUnsigned)
                        .toArray(byte[][]::new);
    }

    static Evaluator create(InList inList, ExpressionCompiler compiler) {
        if (inList.values().stream().allMatch(Literal.class::isInstance)) {
            return new InListEvaluator(inList, compiler);
        }
        if (ExpressionProperties.isVolatile(inList.operand())) {
            throw LivemirrorException.createUnsupported("IN with a volatile operand and values that are not constants");
        }
        return compiler.compileNode(new Or(inList.values().stream()
                .<Expression>map(value -> new Comparison(ComparisonOperator.EQUAL, inList.operand(), value))
                .toList()));
    }

    /** A numeric that the operand's scale cannot represent has no key, because no row equals it. */
    private LongStream findLongKey(Object value) {
        if (value instanceof Numeric numeric) {
            Numeric rounded = numeric.round(keyType.scale(), RoundingMode.DOWN);
            return rounded.fitsLong() && rounded.compareTo(numeric) == 0
                    ? LongStream.of(rounded.toUnscaled())
                    : LongStream.empty();
        }
        return LongStream.of(ValueOrder.toKeyLong(keyType, Values.toLong(value)));
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        ColumnVector keys = ValueOrder.toKeyVector(keyType, operand.evaluate(batch), rowCount);
        long[] results = new long[rowCount];
        if (keys instanceof LongVector longs) {
            for (int rowIndex = 0; longKeys.length > 0 && rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = containsLong(longs.values()[rowIndex]) ? 1 : 0;
            }
        } else {
            BytesVector bytes = Vectors.toBytes(keys, rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = !bytes.isNull(rowIndex)
                                && containsBytes(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex])
                        ? 1
                        : 0;
            }
        }
        if (!containsNull) {
            return new LongVector(results, keys.nulls());
        }
        boolean[] nulls = new boolean[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nulls[rowIndex] = keys.isNull(rowIndex) || results[rowIndex] == 0;
        }
        return new LongVector(results, nulls);
    }

    /** A binary search whose steps compile to conditional moves. */
    private boolean containsLong(long key) {
        int index = 0;
        for (int length = longKeys.length; length > 1; length -= length >>> 1) {
            int middle = index + (length >>> 1);
            index = longKeys[middle] <= key ? middle : index;
        }
        return longKeys[index] == key;
    }

    private boolean containsBytes(byte[] data, int start, int length) {
        int low = 0;
        int high = byteKeys.length - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order =
                    Arrays.compareUnsigned(byteKeys[middle], 0, byteKeys[middle].length, data, start, start + length);
            if (order == 0) {
                return true;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return false;
    }
}
