package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.object.ObjectOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes the records of a change object. The layout is in docs/internals/formats.md. */
record ChangeObjectWriter(ObjectOutput output) {
    static final int END = 0;
    static final int DEFINITION = 1;
    static final int CHANGES = 2;

    void writeDefinition(TableSchema schema) throws IOException {
        byte[] json = ObjectEnvelope.encodeJson(schema, ObjectEnvelope.DEFERRAL_VERSION);
        output.writeVarint(DEFINITION);
        output.writeVarint(json.length);
        output.write(json);
    }

    void writeChanges(TableChanges changes, long[] commitTimestamps) throws IOException {
        output.writeVarint(CHANGES);
        output.writeVarint(changes.schema().id());
        output.writeVarint(changes.getChangeCount());
        output.write(changes.operations());
        long previousTimestamp = 0;
        for (int index = 0; index < changes.getChangeCount(); index++) {
            long timestamp = commitTimestamps[changes.transactionIndexes()[index]];
            output.writeVarint(timestamp - previousTimestamp);
            previousTimestamp = timestamp;
        }
        writeBatch(changes.rows());
        writeBatch(changes.keys());
        for (int index = 0; index < changes.rows().columns().length; index++) {
            writeFlags(
                    changes.omitted() == null ? null : changes.omitted()[index],
                    changes.rows().rowCount());
        }
    }

    void finishObject() throws IOException {
        output.writeVarint(END);
        output.writeTrailer(ObjectEnvelope.DEFERRAL_VERSION);
    }

    private void writeBatch(Batch batch) throws IOException {
        output.writeVarint(batch.rowCount());
        output.writeVarint(batch.columns().length);
        for (ColumnVector column : batch.columns()) {
            writeFlags(column.nulls(), batch.rowCount());
            output.writeVarint(column instanceof LongVector ? 1 : 0);
            if (column instanceof LongVector longs) {
                output.writeVarint(longs.scale());
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    output.writeVarint(longs.values()[rowIndex]);
                }
            } else {
                writeStrings((BytesVector) column, batch.rowCount());
            }
        }
    }

    /** Rows can share their bytes, as those that take a long default do. */
    private void writeStrings(BytesVector strings, int rowCount) throws IOException {
        int start = rowCount == 0 ? 0 : Integer.MAX_VALUE;
        int end = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            start = Math.min(start, strings.starts()[rowIndex]);
            end = Math.max(end, strings.starts()[rowIndex] + strings.lengths()[rowIndex]);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            output.writeVarint((long) strings.starts()[rowIndex] - start);
            output.writeVarint(strings.lengths()[rowIndex]);
        }
        output.writeVarint((long) end - start);
        output.write(strings.data(), start, end - start);
    }

    private void writeFlags(boolean @Nullable [] flags, int rowCount) throws IOException {
        output.writeVarint(flags == null ? 0 : 1);
        for (int rowIndex = 0; flags != null && rowIndex < rowCount; rowIndex++) {
            output.writeVarint(flags[rowIndex] ? 1 : 0);
        }
    }
}
