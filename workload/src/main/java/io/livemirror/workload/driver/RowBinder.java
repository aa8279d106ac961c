package io.livemirror.workload.driver;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TextEncoder;
import io.livemirror.workload.model.Vocabulary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts the generated rows of a table to the Java client's. Each result is valid until the next call of its method. */
public final class RowBinder {
    private final ChangeRow values;
    private final ChangeRow key;
    private final @Nullable TextEncoder[] encoders;
    private final byte[][] valueBuffers;
    private final byte[][] keyBuffers;

    public RowBinder(Table table, TableSchema schema) {
        values = new ChangeRow(schema);
        key = new ChangeRow(schema);
        encoders = new TextEncoder[table.getColumns().size()];
        table.getColumns().forEach(column -> encoders[column.index()] = column.createClientEncoder());
        valueBuffers = Arrays.stream(encoders)
                .map(encoder -> new byte[encoder == null || encoder instanceof Vocabulary ? 0 : TextEncoder.MAX_LENGTH])
                .toArray(byte[][]::new);
        keyBuffers = new byte[table.getKeyColumnCount()][TextEncoder.MAX_LENGTH];
    }

    public ChangeRow bindKey(long[] row) {
        return bindColumns(row, keyBuffers, key);
    }

    public ChangeRow bindValues(long[] row) {
        return bindColumns(row, valueBuffers, values);
    }

    private ChangeRow bindColumns(long[] row, byte[][] buffers, ChangeRow target) {
        target.clear();
        for (int index = 0; index < buffers.length; index++) {
            long value = row[index];
            TextEncoder encoder = encoders[index];
            if (value == Column.OMITTED) {
                continue;
            }
            if (value == Column.NULL) {
                target.setNull(index);
            } else if (encoder == null) {
                target.setLong(index, value);
            } else if (encoder instanceof Vocabulary vocabulary) {
                target.setBytes(index, vocabulary.getBytes(value));
            } else {
                target.setBytes(index, buffers[index], 0, encoder.encodeText(value, buffers[index]));
            }
        }
        return target;
    }
}
