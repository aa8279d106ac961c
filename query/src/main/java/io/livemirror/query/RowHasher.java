package io.livemirror.query;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Computes 128-bit fingerprints of rows, as two randomly seeded hashes. A fingerprint does not depend on the encoding of a vector, which differs
 * between replicas. Thread-safe.
 */
final class RowHasher {
    static final int FINGERPRINT_BYTES = 2 * Long.BYTES;

    private final List<DataType> types;
    private final List<Lane> lanes = List.of(new Lane(), new Lane());

    RowHasher(List<DataType> types) {
        this.types = types;
    }

    /** Returns the fingerprints of the rows, one after the other. */
    byte[] hashRows(Batch batch) {
        ByteBuffer fingerprints = ByteBuffer.allocate(batch.rowCount() * FINGERPRINT_BYTES);
        for (int laneIndex = 0; laneIndex < lanes.size(); laneIndex++) {
            long[] hashes = new long[batch.rowCount()];
            for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
                lanes.get(laneIndex).addColumn(types.get(columnIndex), batch.columns()[columnIndex], hashes);
            }
            for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
                fingerprints.putLong(rowIndex * FINGERPRINT_BYTES + laneIndex * Long.BYTES, hashes[rowIndex]);
            }
        }
        return fingerprints.array();
    }

    private record Lane(long seed, long nullWord) {
        Lane() {
            this(
                    ThreadLocalRandom.current().nextLong(),
                    ThreadLocalRandom.current().nextLong());
        }

        void addColumn(DataType type, ColumnVector vector, long[] hashes) {
            boolean isLong = type.getPhysicalType() == PhysicalType.LONG;
            boolean isNumeric = type.kind() == TypeKind.NUMERIC;
            if (vector instanceof LongVector longs && isLong && (!isNumeric || longs.scale() == type.scale())) {
                for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
                    hashes[rowIndex] =
                            addWord(hashes[rowIndex], longs.isNull(rowIndex) ? nullWord : longs.values()[rowIndex]);
                }
            } else if (isNumeric || vector instanceof LongVector) {
                for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
                    Literal value = Literals.fromVector(type, vector, rowIndex);
                    hashes[rowIndex] = value.isNull() || isLong
                            ? addWord(hashes[rowIndex], value.isNull() ? nullWord : value.longValue())
                            : addBytes(hashes[rowIndex], value.bytesValue(), 0, value.bytesValue().length);
                }
            } else {
                BytesVector bytes = Vectors.toBytes(vector, hashes.length);
                for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
                    hashes[rowIndex] = vector.isNull(rowIndex)
                            ? addWord(hashes[rowIndex], nullWord)
                            : addBytes(
                                    hashes[rowIndex],
                                    bytes.data(),
                                    bytes.starts()[rowIndex],
                                    bytes.lengths()[rowIndex]);
                }
            }
        }

        private long addBytes(long hash, byte[] data, int start, int length) {
            hash = addWord(hash, length);
            int offset = 0;
            for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
                hash = addWord(hash, ByteArrays.getLong(data, start + offset));
            }
            return offset == length
                    ? hash
                    : addWord(hash, ByteArrays.getPartialLong(data, start + offset, length - offset));
        }

        private long addWord(long hash, long word) {
            return ByteArrays.mixBits((hash ^ seed) + word);
        }
    }
}
