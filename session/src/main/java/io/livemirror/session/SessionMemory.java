package io.livemirror.session;

import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.RoleMemories;

/**
 * Accounts for the heap that one session's messages, syntax trees and parameters take, so that no client can exhaust the
 * heap that replay also uses. Each session has a small allowance; the excess comes from a pool that a node's sessions share.
 */
public final class SessionMemory {
    private static final long ALLOWANCE_BYTES = 64 << 10;
    /** Shorter requests are not accounted while they run, so a full pool never refuses an ordinary query. */
    private static final int SMALL_REQUEST_LENGTH = 8192;

    private static final int PLANNING_BYTES_PER_TOKEN = 128;
    private static final int SYNTAX_TREE_BYTES_PER_TOKEN = 48;

    final SessionBudget budget;

    /** The bytes beyond the allowance. */
    private final MemoryReservation pooledMemory;
    /** Planning is brief, so it uses the larger budget of queries. */
    private MemoryReservation planningMemory;

    private SessionResources resources;

    private long reservedBytes;
    private long requestBytes;
    private long retainedBytes;

    SessionMemory(SqlService service, SessionActivity activity, SessionResources loginResources) {
        resources = loginResources;
        RoleMemories.RoleMemory memory = loginResources.getMemory();
        budget = new SessionBudget(service, activity, memory.getPool());
        pooledMemory = memory.createSessionReservation();
        planningMemory = memory.getPool().createReservation();
    }

    SessionResources getResources() {
        return resources;
    }

    /** Sets the account of the next statement. What the session keeps between statements stays with its login role. */
    void setResources(SessionResources newResources) {
        resources = newResources;
        budget.setPool(newResources.getMemory().getPool());
    }

    /** Reserves a message and its decoded copy until {@link #finishRequest}. */
    public void reserveMessage(int messageLength) {
        if (messageLength > SMALL_REQUEST_LENGTH) {
            reserveForRequest(2L * messageLength);
        }
    }

    public void finishRequest() {
        budget.finishRequest();
        planningMemory.close();
        releaseBytes(requestBytes);
        requestBytes = 0;
    }

    /** Reserves what parsing and planning {@code sql} needs, until {@link #finishRequest}. */
    void reservePlanning(String sql) {
        if (sql.length() > SMALL_REQUEST_LENGTH) {
            planningMemory.close();
            planningMemory = resources.getMemory().getPool().createReservation();
            planningMemory.resize(
                    countTokens(sql) * PLANNING_BYTES_PER_TOKEN + 4L * sql.length(), "planning the statement");
        }
    }

    static long estimateSyntaxTreeBytes(String sql) {
        return 2L * sql.length() + countTokens(sql) * SYNTAX_TREE_BYTES_PER_TOKEN;
    }

    void reserveBytes(long byteCount) {
        pooledMemory.resize(
                getPooledBytes(reservedBytes + byteCount),
                "the statement (shorten it, pass long lists as array parameters, or close prepared statements and cursors)");
        reservedBytes += byteCount;
    }

    /** Sets the bytes of the results and savepoints that the session keeps between statements. */
    void resizeRetainedBytes(long byteCount) {
        reserveBytes(byteCount - retainedBytes);
        retainedBytes = byteCount;
    }

    void shrinkRetainedBytes(long byteCount) {
        resizeRetainedBytes(Math.min(byteCount, retainedBytes));
    }

    void releaseBytes(long byteCount) {
        reserveBytes(-byteCount);
    }

    private void reserveForRequest(long byteCount) {
        reserveBytes(byteCount);
        requestBytes += byteCount;
    }

    private static long getPooledBytes(long sessionBytes) {
        return Math.max(sessionBytes - ALLOWANCE_BYTES, 0);
    }

    /** Estimates from above without lexing: each word and each symbol counts, also inside a literal or a comment. */
    private static long countTokens(String sql) {
        long tokenCount = 0;
        boolean isInWord = false;
        for (int index = 0; index < sql.length(); index++) {
            char character = sql.charAt(index);
            boolean isWordCharacter = character == '_' || Character.isLetterOrDigit(character);
            if (isWordCharacter ? !isInWord : character > ' ') {
                tokenCount++;
            }
            isInWord = isWordCharacter;
        }
        return tokenCount;
    }
}
