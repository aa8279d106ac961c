package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.table.ChangeListener;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads the records of a {@link ChangeObjectWriter}. */
record ChangeObjectReader(VarintReader input) {
    /** Passes on the records of the tables for whose ids {@code schemaFinder} returns the current definition. */
    void readRecords(IntFunction<@Nullable TableSchema> schemaFinder, ChangeListener listener) {
        for (int type = input.readInt(); type != ChangeObjectWriter.END; type = input.readInt()) {
            if (type == ChangeObjectWriter.CHANGES) {
                readChanges(schemaFinder.apply(input.readInt()), listener);
                continue;
            }
            TableSchema schema = ObjectEnvelope.decodeJson(
                    input.readBytes(input.readInt()), TableSchema.class, "a deferred definition");
            if (schemaFinder.apply(schema.id()) != null) {
                listener.onDefinition(schema);
            }
        }
    }

    private void readChanges(@Nullable TableSchema schema, ChangeListener listener) {
        byte[] operations = input.readBytes(input.readInt());
        long[] timestamps = new long[operations.length];
        for (int index = 0; index < timestamps.length; index++) {
            timestamps[index] = (index == 0 ? 0 : timestamps[index - 1]) + input.readVarint();
        }
        Batch rows = readBatch();
        Batch keys = readBatch();
        boolean[] @Nullable [] omitted = new boolean[rows.columns().length][];
        for (int index = 0; index < omitted.length; index++) {
            omitted[index] = readFlags(rows.rowCount());
        }
        if (schema != null) {
            listener.onChanges(
                    new TableChanges(
                            schema,
                            operations,
                            Vectors.createRange(0, operations.length),
                            rows,
                            keys,
                            Arrays.stream(omitted).allMatch(Objects::isNull) ? null : omitted),
                    timestamps);
        }
    }

    private Batch readBatch() {
        int rowCount = input.readInt();
        ColumnVector[] columns = new ColumnVector[input.readInt()];
        for (int index = 0; index < columns.length; index++) {
            boolean[] nulls = readFlags(rowCount);
            columns[index] = input.readInt() == 1 ? readLongs(rowCount, nulls) : readStrings(rowCount, nulls);
        }
        return new Batch(columns, rowCount);
    }

    private LongVector readLongs(int rowCount, boolean @Nullable [] nulls) {
        int scale = input.readInt();
        long[] values = new long[rowCount];
        Arrays.setAll(values, _ -> input.readVarint());
        return new LongVector(values, nulls, scale);
    }

    private BytesVector readStrings(int rowCount, boolean @Nullable [] nulls) {
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = input.readInt();
            lengths[rowIndex] = input.readInt();
        }
        return new BytesVector(input.readBytes(input.readInt()), starts, lengths, nulls);
    }

    private boolean @Nullable [] readFlags(int rowCount) {
        boolean[] flags = input.readInt() == 0 ? null : new boolean[rowCount];
        for (int rowIndex = 0; flags != null && rowIndex < rowCount; rowIndex++) {
            flags[rowIndex] = input.readInt() == 1;
        }
        return flags;
    }
}
