package io.livemirror.pgwire.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements and portals by name. The unnamed ones are replaced; others must be closed first. */
public final class SessionObjects {
    static final int MAX_STATEMENT_COUNT = 10_000;
    static final int MAX_STATEMENT_CHARACTERS = 32 << 20;
    static final int MAX_PORTAL_COUNT = 256;

    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private long statementCharacters;
    private long nextSequence;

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
        long characters = statementCharacters + name.length() + statement.getTextLength();
        if (statements.size() == MAX_STATEMENT_COUNT || characters > MAX_STATEMENT_CHARACTERS) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most %d prepared statements of %d characters in total"
                            .formatted(MAX_STATEMENT_COUNT, MAX_STATEMENT_CHARACTERS));
        }
        statements.put(name, statement);
        statementCharacters = characters;
    }

    public void closeStatement(String name) {
        PreparedStatement statement = statements.remove(name);
        if (statement != null) {
            statementCharacters -= name.length() + statement.getTextLength();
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
        portal.sequence = allocateSequence();
        portals.put(name, portal);
    }

    public void closePortal(String name) {
        Portal portal = portals.remove(name);
        if (portal != null) {
            portal.close();
        }
    }

    @Nullable
    Portal findPortal(String name) {
        return portals.get(name);
    }

    long allocateSequence() {
        return nextSequence++;
    }

    void closeStatements() {
        statements.clear();
        statementCharacters = 0;
    }

    void closePortals(Predicate<Portal> predicate) {
        portals.values().stream().filter(predicate).forEach(Portal::close);
        portals.values().removeIf(predicate);
    }
}
