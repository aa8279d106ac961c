package io.livemirror.connector.postgres.decode;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds one table's Insert, Update and Delete messages to a batch
 * (https://www.postgresql.org/docs/current/protocol-logicalrep-message-formats.html).
 */
public final class MessageDecoder implements ChangeDecoder {

    private static final int MAX_RETAINED_MESSAGE_BYTES = 2 << 10;

    private final RowConverter converter;
    private final TextTuple oldTuple;
    private final TextTuple newTuple;
    private ChangeRow key;
    private ChangeRow row;
    private final RowConverter generatedConverter;
    private final TextTuple generatedTuple;
    private final int memberColumnIndex;
    private final long memberKey;
    private final List<Integer> keyIndexes;

    /**
     * Creates the decoder of one relation's changes to one mirrored table.
     *
     * @param generatedConverter converts a further tuple after each new row, if it has any columns
     * @param memberColumnIndex the column that is set to {@code memberKey}, or -1
     * @param keyIndexes the indexes of the source's key columns in a tuple
     */
    public MessageDecoder(
            RowConverter converter,
            RowConverter generatedConverter,
            int memberColumnIndex,
            long memberKey,
            List<Integer> keyIndexes) {
        this.keyIndexes = keyIndexes;
        this.generatedConverter = generatedConverter;
        this.memberColumnIndex = memberColumnIndex;
        this.memberKey = memberKey;
        generatedTuple = generatedConverter.createTuple();
        this.converter = converter;
        oldTuple = converter.createTuple();
        newTuple = converter.createTuple();
        key = new ChangeRow(converter.getSchema());
        row = new ChangeRow(converter.getSchema());
    }

    /** {@code body} is the part of the message after the relation's OID. A change that throws adds nothing. */
    @Override
    public void decodeChange(byte type, ByteBuffer body, ChangeBatchBuilder batch) {
        boolean hasOldTuple = TextTuple.readChange(type, body, oldTuple, newTuple);
        // An update that moves a row into a row filter is sent as an insert, still without its unchanged TOAST values.
        if (type == 'I' && newTuple.hasUnchangedValue()) {
            throw ChangeDecoder.createIncompleteRowError();
        }
        addChange(type, hasOldTuple, body, batch);
        releaseLargeMessage();
    }

    @Override
    public boolean decodeChangeAs(byte type, byte resultType, ByteBuffer body, ChangeBatchBuilder batch) {
        boolean hasOldTuple = TextTuple.readChange(type, body, oldTuple, newTuple);
        boolean isIncomplete = resultType == 'I' && newTuple.hasUnchangedValue();
        addChange(resultType, hasOldTuple, body, batch);
        releaseLargeMessage();
        return isIncomplete;
    }

    /** Returns the texts of the change's key before it and after it, each followed by the member key, without consuming {@code body}. */
    @Override
    public List<List<String>> readKeys(byte type, ByteBuffer body) {
        boolean hasOldTuple = TextTuple.readChange(type, body.duplicate(), oldTuple, newTuple);
        return List.of(readKey(hasOldTuple ? oldTuple : newTuple), readKey(type == 'D' ? oldTuple : newTuple));
    }

    @Override
    public boolean fillsColumns(Set<Integer> columnIds) {
        return columnIds.stream().allMatch(converter::fillsColumn);
    }

    /** Each table has a decoder, whose tuples and rows would keep its last message on the heap. */
    private void releaseLargeMessage() {
        if (Math.max(oldTuple.data.length, newTuple.data.length) > MAX_RETAINED_MESSAGE_BYTES) {
            oldTuple.data = newTuple.data = generatedTuple.data = new byte[0];
            key = new ChangeRow(converter.getSchema());
            row = new ChangeRow(converter.getSchema());
        }
    }

    private List<String> readKey(TextTuple tuple) {
        return Stream.concat(tuple.readKey(keyIndexes).stream(), Stream.of(Long.toString(memberKey)))
                .toList();
    }

    private void addChange(byte type, boolean hasOldTuple, ByteBuffer body, ChangeBatchBuilder batch) {
        if (hasOldTuple) {
            converter.convertKey(oldTuple, key);
            setMemberKey(key);
            if (type == 'D') {
                batch.delete(key);
                return;
            }
        }
        if (type == 'I') {
            newTuple.clearUnchangedValues();
        }
        converter.convertRow(newTuple, row);
        setMemberKey(row);
        if (generatedTuple.lengths.length > 0) {
            generatedTuple.readTupleData(body);
            if (type == 'I') {
                generatedTuple.clearUnchangedValues();
            }
            generatedConverter.addColumns(generatedTuple, row);
        }
        if (type == 'U') {
            batch.update(hasOldTuple ? key : row, row);
        } else {
            batch.insert(row);
        }
    }

    @Override
    public long readKeyValue(byte type, ByteBuffer body, int columnId) {
        TextTuple.readChange(type, body, oldTuple, newTuple);
        converter.convertKey(type == 'D' ? oldTuple : newTuple, key);
        return key.getLong(key.getSchema().findColumnIndex(columnId));
    }

    private void setMemberKey(ChangeRow target) {
        if (memberColumnIndex >= 0) {
            target.setLong(memberColumnIndex, memberKey);
        }
    }
}
