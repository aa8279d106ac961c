package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** A decoded column of a batch, with the type that the client gave it. */
record SentColumn(int id, DataType type, ColumnVector vector, boolean @Nullable [] omitted) {
    /** In the union of states: only the present rows have a value or a length. */
    static final int SPARSE = 4;

    private static final int MAX_FRACTIONAL_DIGITS = 6;
    private static final int CACHE_SLOT_BITS = 8;
    /** Direct-mapped. A race only repeats a lookup, because the elements are immutable. */
    private static final @Nullable CachedType[] CACHED_TYPES = new CachedType[1 << CACHE_SLOT_BITS];

    private record CachedType(long code, DataType type) {}

    /** Reads a column of a version before 4. */
    static SentColumn read(BatchInput input, int rowCount) {
        int id = input.readBounded("columnId", Integer.MAX_VALUE);
        DataType type = readType(input);
        int stateUnion = input.readBounded("states", ChangeRow.NULL | ChangeRow.OMITTED | SPARSE);
        boolean holdsLongs = type.getPhysicalType() == PhysicalType.LONG;
        long[] values = null;
        boolean[] nulls = null;
        boolean[] omitted = null;
        if (stateUnion != ChangeRow.PRESENT) {
            long[] states = input.readTemporary(rowCount);
            nulls = (stateUnion & ChangeRow.NULL) == 0 ? null : matchState(states, rowCount, ChangeRow.NULL);
            omitted = (stateUnion & ChangeRow.OMITTED) == 0 ? null : matchState(states, rowCount, ChangeRow.OMITTED);
            values = (stateUnion & SPARSE) == 0 ? null : input.readSparseValues(states, rowCount, holdsLongs);
        }
        if (values == null) {
            values = holdsLongs ? input.readColumnValues(rowCount) : input.readTemporary(rowCount);
        }
        ColumnVector vector =
                holdsLongs ? new LongVector(values, nulls, type.scale()) : readBytes(input, values, rowCount, nulls);
        return new SentColumn(id, type, vector, omitted);
    }

    /** Returns 1 for {@link ChangeRow#PRESENT} and otherwise 0, without a branch. */
    static int countPresent(long state) {
        return Long.numberOfLeadingZeros(state) / Long.SIZE;
    }

    boolean isOmitted(int rowIndex) {
        return omitted != null && omitted[rowIndex];
    }

    static DataType readType(BatchInput input) {
        int oid = input.readBounded("typeOid", Integer.MAX_VALUE);
        int typeModifier = (int) input.readSigned();
        long code = (long) oid << 32 | Integer.toUnsignedLong(typeModifier);
        int slotIndex = (int) ((code * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_SLOT_BITS));
        CachedType cached = CACHED_TYPES[slotIndex];
        if (cached != null && cached.code == code) {
            return cached.type;
        }
        DataType type = DataType.findByOid(oid, typeModifier);
        if (type == null) {
            throw createMalformed("typeOid=%d is unknown".formatted(oid));
        }
        boolean hasFractionalSeconds = switch (type.getScalarKind()) {
            case TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
        if (hasFractionalSeconds && type.precision() > MAX_FRACTIONAL_DIGITS) {
            throw createMalformed("typeOid=%d has typeModifier=%d".formatted(oid, typeModifier));
        }
        CACHED_TYPES[slotIndex] = new CachedType(code, type);
        return type;
    }

    private static boolean[] matchState(long[] states, int rowCount, byte state) {
        boolean[] flags = new boolean[rowCount];
        for (int index = 0; index < flags.length; index++) {
            flags[index] = states[index] == state;
        }
        return flags;
    }

    private static BytesVector readBytes(
            BatchInput input, long[] sentLengths, int rowCount, boolean @Nullable [] nulls) {
        int[] starts = input.allocateInts(rowCount);
        int[] lengths = input.allocateInts(rowCount);
        long totalLength = 0;
        for (int index = 0; index < rowCount; index++) {
            int length = BatchInput.checkLength(sentLengths[index]);
            starts[index] = (int) totalLength;
            lengths[index] = length;
            totalLength += length;
        }
        return new BytesVector(input.readCompressed(totalLength), starts, lengths, nulls);
    }
}
