package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.BinlogReader;
import io.livemirror.connector.mysql.binlog.EventTypes;
import io.livemirror.connector.mysql.binlog.QueryEvents;
import io.livemirror.connector.mysql.client.ByteCursor;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The rows of an XA transaction are logged when it is prepared, and count only when a later entry commits it. They are kept in memory
 * until then. Those that exceed the limit, or precede the session, are read from the binary log again. Callers hold the lock.
 */
final class XaTransactions {
    static final String START = "XA START ";
    private static final int MAX_BUFFERED_BYTES = 16 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 64;

    /** Applies one event of a transaction. */
    @FunctionalInterface
    interface EventHandler {
        void handleEvent(int type, ByteCursor body, boolean isTruncated) throws SQLException, IOException;
    }

    private record Event(int type, byte[] body) {}

    private final MysqlContext context;
    private final Map<String, List<Event>> eventsByXid = new HashMap<>();
    private long bufferedBytes;

    XaTransactions(MysqlContext context) {
        this.context = context;
    }

    void beginTransaction(String xid) {
        removeTransaction(xid);
        eventsByXid.put(xid, new ArrayList<>());
    }

    void addEvent(String xid, int type, ByteCursor body, boolean isTruncated) {
        List<Event> events = eventsByXid.get(xid);
        if (isTruncated || bufferedBytes + body.limit - body.position > MAX_BUFFERED_BYTES) {
            removeTransaction(xid);
        } else if (events != null) {
            events.add(new Event(type, body.copyRemaining()));
            bufferedBytes += events.getLast().body.length + EVENT_OVERHEAD_BYTES;
        }
    }

    void removeTransaction(String xid) {
        for (Event event : Objects.requireNonNullElse(eventsByXid.remove(xid), List.<Event>of())) {
            bufferedBytes -= event.body.length + EVENT_OVERHEAD_BYTES;
        }
    }

    /** Applies the transaction that commits at {@code commitPosition}. Returns false if the binary log no longer has its rows. */
    boolean commitTransaction(String xid, long commitPosition, EventHandler handler) throws SQLException, IOException {
        List<Event> events = eventsByXid.get(xid);
        if (events != null) {
            for (Event event : events) {
                handler.handleEvent(event.type, new ByteCursor(event.body), false);
            }
            removeTransaction(xid);
            return true;
        }
        for (List<String> file : context.control().queryRows("SHOW BINARY LOGS").reversed()) {
            String fileName = file.getFirst();
            long fileStart = BinlogReader.encodePosition(fileName, 0);
            long byteCount = Math.min(Long.parseLong(file.get(1)), commitPosition - fileStart);
            // An application can reuse an id, so the last transaction with it is the one that commits.
            int startCount = byteCount <= 0 ? 0 : countStarts(xid, fileName, fileStart + byteCount);
            if (startCount > 0) {
                replayTransaction(xid, fileName, startCount, handler);
                return true;
            }
        }
        return false;
    }

    private int countStarts(String xid, String fileName, long endPosition) throws SQLException, IOException {
        try (BinlogReader reader = new BinlogReader(context.server().connect())) {
            reader.startAtFile(fileName);
            int count = 0;
            do {
                count += isNextEventStart(reader, xid) ? 1 : 0;
            } while (reader.getPosition() - endPosition < 0 || reader.isInPayload());
            return count;
        }
    }

    private void replayTransaction(String xid, String fileName, int startCount, EventHandler handler)
            throws SQLException, IOException {
        try (BinlogReader reader = new BinlogReader(context.server().connect())) {
            reader.startAtFile(fileName);
            for (int count = 0; count < startCount; ) {
                count += isNextEventStart(reader, xid) ? 1 : 0;
            }
            for (int type = reader.readEvent(); type != EventTypes.XA_PREPARE; type = reader.readEvent()) {
                handler.handleEvent(type, reader.getBody(), reader.isTruncated());
            }
        }
    }

    private boolean isNextEventStart(BinlogReader reader, String xid) throws SQLException, IOException {
        context.scope().requireActive();
        return reader.readEvent() == EventTypes.QUERY
                && QueryEvents.parseStatement(EventTypes.QUERY, reader.getBody(), context.characterSets(), false)
                        .sql()
                        .equals(START + xid);
    }
}
