package io.livemirror.connector.runtime.compare;

import io.livemirror.connector.runtime.table.PublishedColumn;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** The source's side of one table's comparison. */
public interface ComparedTable {
    /** A column, and the type that it has in the mirror. */
    record Column(PublishedColumn source, String mirrorTypeName, int mirrorTypeOid, int mirrorTypeModifier) {}

    /** Returns the source's current time as the text of a timestamptz. */
    String readClock() throws SQLException;

    /** Begins a transaction, whose snapshot is taken no later than the next {@link #readClock}. */
    void beginSnapshot() throws SQLException;

    /** Passes each row as the line that the mirror's COPY would print for it, and ends the transaction. */
    void readLines(List<Column> columns, Consumer<byte[]> consumer) throws SQLException;
}
