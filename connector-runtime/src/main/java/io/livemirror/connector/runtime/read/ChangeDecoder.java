package io.livemirror.connector.runtime.read;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/** Decodes one table's changes. A {@code type} is {@code 'I'}, {@code 'U'} or {@code 'D'}, and a {@code body} has the connector's format. */
public interface ChangeDecoder {
    String INCOMPLETE_ROW_MESSAGE =
            "a row entered the row filter without its large values, or the loaded part of its table; set REPLICA IDENTITY FULL";

    static LivemirrorException createIncompleteRowError() {
        return new LivemirrorException(SqlState.DATA_EXCEPTION, INCOMPLETE_ROW_MESSAGE);
    }

    /** Adds the change to {@code batch}, or throws a {@link LivemirrorException} and adds nothing. */
    void decodeChange(byte type, ByteBuffer body, ChangeBatchBuilder batch);

    /**
     * Adds the change as {@code resultType}, which for an update can be the delete of its old row or the insert of its new one.
     * Returns whether it inserted NULL for a value that {@code body} omits.
     */
    boolean decodeChangeAs(byte type, byte resultType, ByteBuffer body, ChangeBatchBuilder batch);

    /** Returns the row's key before and after the change, without consuming {@code body}. */
    List<List<String>> readKeys(byte type, ByteBuffer body);

    /** Returns the stored value of a key column in the row that a change writes or deletes. Only a table with members needs it. */
    default long readKeyValue(byte type, ByteBuffer body, int columnId) {
        throw new UnsupportedOperationException("no table of this connector has members");
    }

    /** Returns whether its rows have a value for each of the mirrored columns {@code columnIds}. A decoder may underreport. */
    default boolean fillsColumns(Set<Integer> columnIds) {
        return false;
    }
}
