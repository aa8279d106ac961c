package io.livemirror.connector.postgres.decode;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.nio.ByteBuffer;

/**
 * Adds one table's Insert, Update, Delete and Truncate messages to a batch
 * (https://www.postgresql.org/docs/current/protocol-logicalrep-message-formats.html).
 */
public final class ChangeDecoder {
    private final RowConverter converter;
    private final TextTuple oldTuple;
    private final TextTuple newTuple;
    private final ChangeRow key;
    private final ChangeRow row;

    public ChangeDecoder(RowConverter converter) {
        this.converter = converter;
        oldTuple = converter.createTuple();
        newTuple = converter.createTuple();
        key = new ChangeRow(converter.getSchema());
        row = new ChangeRow(converter.getSchema());
    }

    /** {@code body} is the part of the message after the relation's OID. A change that throws adds nothing. */
    public void decodeChange(byte type, ByteBuffer body, ChangeBatchBuilder batch) {
        if (type == 'T') {
            batch.truncate(converter.getSchema());
            return;
        }
        boolean hasOldTuple = body.get() != 'N';
        if (hasOldTuple) {
            oldTuple.readTupleData(body);
            converter.convertKey(oldTuple, key);
            if (type == 'D') {
                batch.delete(key);
                return;
            }
            body.get();
        }
        newTuple.readTupleData(body);
        if (hasOldTuple) {
            newTuple.fillUnchanged(oldTuple);
        }
        converter.convertRow(newTuple, row);
        if (type == 'U') {
            batch.update(hasOldTuple ? key : row, row);
        } else {
            requireCompleteTuple();
            batch.insert(row);
        }
    }

    /** An update that moves a row into a row filter is sent as an insert, still without its unchanged TOAST values. */
    private void requireCompleteTuple() {
        for (int length : newTuple.lengths) {
            if (length == TextTuple.UNCHANGED) {
                throw new LivemirrorException(
                        SqlState.DATA_EXCEPTION,
                        "a row entered the row filter without its large values; set REPLICA IDENTITY FULL");
            }
        }
    }
}
