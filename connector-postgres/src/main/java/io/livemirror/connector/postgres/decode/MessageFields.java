package io.livemirror.connector.postgres.decode;

import io.livemirror.connector.runtime.table.RowShape;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Reads the fields of pgoutput messages. */
public final class MessageFields {
    private static final int IDENTITY_FLAG = 1;

    private MessageFields() {}

    /** Reads the columns of a Relation message, and marks its replica identity in {@code identityColumns}. */
    public static RowShape readColumns(ByteBuffer message, BitSet identityColumns) {
        List<RowShape.Column> columns = new ArrayList<>();
        for (int count = message.getShort(); count > 0; count--) {
            identityColumns.set(columns.size(), (message.get() & IDENTITY_FLAG) != 0);
            columns.add(new RowShape.Column(readString(message), message.getInt(), message.getInt()));
        }
        return new RowShape(columns);
    }

    /** Reads a string that ends with a zero byte. */
    public static String readString(ByteBuffer message) {
        int start = message.position();
        int length = 0;
        while (message.get() != 0) {
            length++;
        }
        return new String(message.array(), message.arrayOffset() + start, length, StandardCharsets.UTF_8);
    }
}
