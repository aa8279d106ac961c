package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.expression.Literal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements and portals by name. The unnamed ones are replaced; others must be closed first. */
public final class SessionObjects {
    private static final int ENTRY_BYTES = 512;
    private static final int PARAMETER_BYTES = 64;
    private static final int MAX_PORTAL_COUNT = 256;
    /** The plan of a query, and the first rows of its result buffer. */
    private static final int STARTED_PORTAL_BYTES = 16 << 10;

    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private final SessionMemory memory;
    private long nextSequence;

    SessionObjects(SessionMemory memory) {
        this.memory = memory;
    }

    public PreparedStatement getStatement(String name) {
        PreparedStatement statement = statements.get(name);
        if (statement == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
        }
        return statement;
    }

    public void putStatement(String name, PreparedStatement statement) {
        if (name.isEmpty()) {
            closeStatement(name);
        } else if (statements.containsKey(name)) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        memory.reserveBytes(estimateBytes(name, statement));
        statements.put(name, statement);
    }

    public void closeStatement(String name) {
        PreparedStatement statement = statements.remove(name);
        if (statement != null) {
            memory.releaseBytes(estimateBytes(name, statement));
        }
    }

    public Portal getPortal(String name) {
        Portal portal = findPortal(name);
        if (portal == null) {
            throw new LivemirrorException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
        }
        return portal;
    }

    public void putPortal(String name, Portal portal) {
        if (name.isEmpty()) {
            closePortal(name);
        } else if (portals.containsKey(name)) {
            throw new LivemirrorException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        }
        if (portals.size() == MAX_PORTAL_COUNT) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_PORTAL_COUNT + " open cursors");
        }
        memory.reserveBytes(estimateBytes(name, portal));
        portal.sequence = allocateSequence();
        portals.put(name, portal);
    }

    public void closePortal(String name) {
        Portal portal = portals.remove(name);
        if (portal != null) {
            memory.releaseBytes(estimateBytes(name, portal));
            portal.close();
        }
    }

    @Nullable
    Portal findPortal(String name) {
        return portals.get(name);
    }

    /** Returns the bytes of the started portals' results that their queries no longer reserve. */
    long measureResultBytes() {
        long byteCount = 0;
        for (Portal portal : portals.values()) {
            byteCount += portal.rows == null ? 0 : STARTED_PORTAL_BYTES + portal.rows.measureRetainedBytes();
        }
        return byteCount;
    }

    boolean mayHoldQuery() {
        return portals.values().stream().anyMatch(portal -> portal.rows != null && portal.rows.mayHoldQuery());
    }

    boolean hasPortals() {
        return !portals.isEmpty();
    }

    long allocateSequence() {
        return nextSequence++;
    }

    void closeStatements() {
        List.copyOf(statements.keySet()).forEach(this::closeStatement);
    }

    void closePortals(Predicate<Portal> predicate) {
        for (Map.Entry<String, Portal> entry : List.copyOf(portals.entrySet())) {
            if (predicate.test(entry.getValue())) {
                closePortal(entry.getKey());
            }
        }
    }

    private static long estimateBytes(String name, PreparedStatement statement) {
        return ENTRY_BYTES + 2L * name.length() + statement.retainedBytes();
    }

    private static long estimateBytes(String name, Portal portal) {
        long byteCount = estimateBytes(name, portal.statement);
        for (Literal parameter : portal.parameters) {
            byteCount += PARAMETER_BYTES + parameter.bytesValue().length;
        }
        return byteCount;
    }
}
