package io.livemirror.execution.operator;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.plan.PlanNodes;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Some columns of a batch as keys, whose representations are equal exactly if the SQL values are. */
public record KeyColumns(List<Integer> columns, List<DataType> keyTypes) {
    public static KeyColumns ofInput(List<DataType> inputTypes, List<Integer> columns) {
        return new KeyColumns(columns, PlanNodes.selectTypes(inputTypes, columns));
    }

    public static KeyColumns ofAllColumns(List<DataType> inputTypes) {
        return new KeyColumns(IntStream.range(0, inputTypes.size()).boxed().toList(), inputTypes);
    }

    /** Returns a type that holds the keys of {@code type}. */
    public static DataType getStorageType(DataType type) {
        return type.getPhysicalType() == PhysicalType.LONG ? DataType.BIGINT : DataType.BYTEA;
    }

    /** Returns keys that ignore collations, whose own are expensive, and need a locale that a node can lack. */
    public ColumnVector[] computeKeys(Batch batch) {
        return computeKeys(batch, DataType::removeCollation);
    }

    /** Returns keys that also have the order of the values. */
    public ColumnVector[] computeOrderKeys(Batch batch) {
        return computeKeys(batch, UnaryOperator.identity());
    }

    /** Returns the keys that other nodes compute, also those of release 0.6.0. */
    public ColumnVector[] computeSharedKeys(Batch batch) {
        return computeKeys(batch, KeyColumns::getSharedType);
    }

    /** See {@link #computeSharedKeys}. */
    public static DataType getSharedType(DataType type) {
        return type.needsLevel5() ? type.removeCollation() : type;
    }

    private ColumnVector[] computeKeys(Batch batch, UnaryOperator<DataType> typeMapper) {
        ColumnVector[] keys = new ColumnVector[columns.size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = ValueOrder.toKeyVector(
                    typeMapper.apply(keyTypes.get(index)), batch.columns()[columns.get(index)], batch.rowCount());
        }
        return keys;
    }

    /** Returns a hash of each row's keys. It differs from that of {@link #computeKeys}. */
    public long[] computeHashes(Batch batch) {
        return computeHashes(batch, new long[batch.rowCount()]);
    }

    /** Returns the same hashes in {@code buffer}, or in a new array if that is too short. */
    public long[] computeHashes(Batch batch, long[] buffer) {
        ColumnVector[] keys = new ColumnVector[columns.size()];
        for (int index = 0; index < keys.length; index++) {
            DataType type = ValueOrder.getEqualityType(keyTypes.get(index));
            ColumnVector vector = batch.columns()[columns.get(index)];
            keys[index] = type.kind() == TypeKind.NUMERIC && type.getPhysicalType() == PhysicalType.BYTES
                    ? NumericVectors.toEqualityKeys(vector, batch.rowCount(), Arrays::hashCode)
                    : ValueOrder.toKeyVector(type, vector, batch.rowCount());
        }
        long[] hashes = buffer.length < batch.rowCount() ? new long[batch.rowCount()] : buffer;
        KeyHashes.hashRows(keys, batch.rowCount(), hashes);
        return hashes;
    }

    /** Returns a copy of one row of {@code keys}, for {@link KeyComparisons#areRowsEqual} at row 0. */
    public ColumnVector[] copyKeyRow(ColumnVector[] keys, int row) {
        ColumnVector[] copies = new ColumnVector[keys.length];
        for (int index = 0; index < keys.length; index++) {
            VectorBuilder builder = new VectorBuilder(getStorageType(keyTypes.get(index)));
            builder.appendValue(keys[index], row);
            copies[index] = builder.build();
        }
        return copies;
    }
}
