package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.LoggedColumn;
import io.livemirror.connector.mysql.client.ByteCursor;
import io.livemirror.connector.mysql.schema.MysqlColumn;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.mysql.value.ColumnValue;
import io.livemirror.connector.mysql.value.ColumnWriter;
import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes one table's changes. A body is a full row image, or the old and the new one. Callers hold the lock. */
final class RowImageDecoder implements ChangeDecoder {
    private static final int NULL_OFFSET = -1;
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final FollowedTable followed;
    private final TableSchema schema;
    private final LoggedColumn[] columns;
    private final @Nullable ColumnWriter[] writers;
    private final List<MysqlColumn> keyColumns;
    private final int[] keyIndexes;
    private final ByteCursor cursor = new ByteCursor();

    /** Where each value of the last parsed image starts. */
    private final int[] offsets;

    private ColumnValue value = new ColumnValue();
    private ChangeRow key;
    private ChangeRow row;

    RowImageDecoder(FollowedTable followed, MysqlTable table, List<LoggedColumn> loggedColumns) {
        this.followed = followed;
        schema = followed.getSchema();
        columns = loggedColumns.toArray(LoggedColumn[]::new);
        writers = new ColumnWriter[columns.length];
        for (int index = 0; index < columns.length; index++) {
            writers[index] = ColumnWriter.createWriter(table.columns().get(index), followed.getMapping(), schema);
        }
        keyColumns = table.keyNames().stream().map(table::getColumn).toList();
        keyIndexes = keyColumns.stream().mapToInt(table.columns()::indexOf).toArray();
        offsets = new int[columns.length];
        key = new ChangeRow(schema);
        row = new ChangeRow(schema);
    }

    /** Advances {@code image} over one row image, and records the offsets of its values. */
    void parseImage(ByteCursor image) {
        int nullBitsStart = image.position;
        image.skipBytes(Math.ceilDiv(columns.length, Byte.SIZE));
        for (int index = 0; index < columns.length; index++) {
            if ((image.data[nullBitsStart + (index >> 3)] & (1 << (index & 7))) != 0) {
                offsets[index] = NULL_OFFSET;
            } else {
                offsets[index] = image.position;
                columns[index].skipValue(image);
            }
        }
    }

    @Override
    public void decodeChange(byte type, ByteBuffer body, ChangeBatchBuilder batch) {
        decodeChangeAs(type, type, body, batch);
    }

    @Override
    public boolean decodeChangeAs(byte type, byte resultType, ByteBuffer body, ChangeBatchBuilder batch) {
        int firstImageEnd = parseFirstImage(body);
        key.clear();
        for (int index : keyIndexes) {
            writeColumn(index, key);
        }
        if (resultType != 'D') {
            if (type == 'U') {
                cursor.position = firstImageEnd;
                parseImage(cursor);
            }
            row.clear();
            for (int index = 0; index < columns.length; index++) {
                writeColumn(index, row);
            }
        }
        if (resultType == 'D') {
            batch.delete(key);
        } else if (followed.isLoading()) {
            // The copied rows can be newer than this change, so it must not depend on which keys exist.
            // An update that became an insert has its old key outside the chunk, where a later row can have it again.
            if (resultType == 'U') {
                batch.delete(key);
            }
            batch.delete(row);
            batch.insert(row);
        } else if (resultType == 'U') {
            batch.update(key, row);
        } else {
            batch.insert(row);
        }
        releaseLargeEvent();
        return false;
    }

    @Override
    public List<List<String>> readKeys(byte type, ByteBuffer body) {
        int firstImageEnd = parseFirstImage(body);
        List<String> oldKey = formatKey();
        if (type != 'U') {
            return List.of(oldKey, oldKey);
        }
        cursor.position = firstImageEnd;
        parseImage(cursor);
        return List.of(oldKey, formatKey());
    }

    private int parseFirstImage(ByteBuffer body) {
        cursor.setRange(body.array(), body.arrayOffset() + body.position(), body.arrayOffset() + body.limit());
        parseImage(cursor);
        return cursor.position;
    }

    private List<String> formatKey() {
        List<String> texts = new ArrayList<>();
        for (int index = 0; index < keyIndexes.length; index++) {
            readColumn(keyIndexes[index]);
            texts.add(Objects.requireNonNullElse(
                    value.formatText(keyColumns.get(index).type().toMirroredType()), ""));
        }
        return texts;
    }

    private void readColumn(int index) {
        if (offsets[index] == NULL_OFFSET) {
            value.setNull();
        } else {
            cursor.position = offsets[index];
            columns[index].readValue(cursor, value);
        }
    }

    private void writeColumn(int index, ChangeRow target) {
        ColumnWriter writer = writers[index];
        if (writer != null) {
            try {
                readColumn(index);
                writer.writeValue(value, target);
            } catch (LivemirrorException exception) {
                throw writer.describeFailure(exception);
            }
        }
    }

    /** Each table has a decoder, which would keep its last event on the heap. */
    private void releaseLargeEvent() {
        if (cursor.data.length > MAX_RETAINED_BYTES) {
            cursor.setRange(new byte[0], 0, 0);
            value = new ColumnValue();
            key = new ChangeRow(schema);
            row = new ChangeRow(schema);
        }
    }
}
