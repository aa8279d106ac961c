package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** A decoded column of a batch, with the type that the client gave it. */
record SentColumn(int id, DataType type, ColumnVector vector, boolean @Nullable [] omitted) {
    private static final int MAX_CACHED_TYPE_COUNT = 4096;
    private static final ConcurrentMap<Long, DataType> TYPES_BY_CODE = new ConcurrentHashMap<>();

    /** Reads what {@link ColumnBuffer#drainTo} wrote. */
    static SentColumn read(BatchInput input, int rowCount) {
        int id = input.readBounded("columnId", Integer.MAX_VALUE);
        DataType type = resolveType(input.readBounded("typeOid", Integer.MAX_VALUE), (int) input.readSigned());
        int stateUnion = input.readBounded("states", ChangeRow.NULL | ChangeRow.OMITTED);
        boolean[] nulls = null;
        boolean[] omitted = null;
        if (stateUnion != ChangeRow.PRESENT) {
            long[] states = input.readPacked(rowCount);
            nulls = (stateUnion & ChangeRow.NULL) == 0 ? null : matchState(states, ChangeRow.NULL);
            omitted = (stateUnion & ChangeRow.OMITTED) == 0 ? null : matchState(states, ChangeRow.OMITTED);
        }
        long[] values = input.readPacked(rowCount);
        ColumnVector vector = type.getPhysicalType() == PhysicalType.LONG
                ? new LongVector(values, nulls, type.scale())
                : readBytes(input, values, nulls);
        return new SentColumn(id, type, vector, omitted);
    }

    boolean isOmitted(int rowIndex) {
        return omitted != null && omitted[rowIndex];
    }

    private static DataType resolveType(int oid, int typeModifier) {
        long code = (long) oid << 32 | Integer.toUnsignedLong(typeModifier);
        DataType type = TYPES_BY_CODE.get(code);
        if (type == null) {
            type = DataType.findByOid(oid, typeModifier);
            if (type == null) {
                throw createMalformed("typeOid=%d is unknown".formatted(oid));
            }
            if (TYPES_BY_CODE.size() < MAX_CACHED_TYPE_COUNT) {
                TYPES_BY_CODE.put(code, type);
            }
        }
        return type;
    }

    private static boolean[] matchState(long[] states, byte state) {
        boolean[] flags = new boolean[states.length];
        for (int index = 0; index < flags.length; index++) {
            flags[index] = states[index] == state;
        }
        return flags;
    }

    private static BytesVector readBytes(BatchInput input, long[] sentLengths, boolean @Nullable [] nulls) {
        int[] starts = new int[sentLengths.length];
        int[] lengths = new int[sentLengths.length];
        long totalLength = 0;
        for (int index = 0; index < lengths.length; index++) {
            long length = sentLengths[index];
            if (length < 0 || length > ChangeBatchCodec.MAX_BATCH_BYTES) {
                throw createMalformed("a value has length %d".formatted(length));
            }
            starts[index] = (int) totalLength;
            lengths[index] = (int) length;
            totalLength += length;
        }
        return new BytesVector(input.readCompressed(totalLength), starts, lengths, nulls);
    }
}
