package io.livemirror.connector.postgres.decode;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The names and types of a table's columns, which is all that pgoutput's Relation message says about them. */
public record RowShape(List<Column> columns) {
    private static final int IDENTITY_FLAG = 1;

    /** A column's name and declared type. */
    public record Column(String name, int typeOid, int typeModifier) {}

    /** Reads the columns of a Relation message, and marks its replica identity in {@code identityColumns}. */
    public static RowShape readColumns(ByteBuffer message, BitSet identityColumns) {
        List<Column> columns = new ArrayList<>();
        for (int count = message.getShort(); count > 0; count--) {
            identityColumns.set(columns.size(), (message.get() & IDENTITY_FLAG) != 0);
            columns.add(new Column(readString(message), message.getInt(), message.getInt()));
        }
        return new RowShape(columns);
    }

    public List<String> listNames() {
        return columns.stream().map(Column::name).toList();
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
