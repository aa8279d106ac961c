package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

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

    /** The bytes that all sessions of a node have reserved beyond their allowances. */
    record Pool(long limitBytes, AtomicLong reservedBytes) {
        Pool(long limitBytes) {
            this(limitBytes, new AtomicLong());
        }
    }

    final SessionBudget budget;

    private final Pool pool;
    private long reservedBytes;
    private long requestBytes;

    SessionMemory(Pool pool, SessionBudget budget) {
        this.budget = budget;
        this.pool = pool;
    }

    /** Reserves a message and its decoded copy until {@link #finishRequest}. */
    public void reserveMessage(int messageLength) {
        if (messageLength > SMALL_REQUEST_LENGTH) {
            reserveForRequest(2L * messageLength);
        }
    }

    public void finishRequest() {
        budget.finishRequest();
        releaseBytes(requestBytes);
        requestBytes = 0;
    }

    /** Reserves what parsing and planning {@code sql} needs, until {@link #finishRequest}. */
    void reservePlanning(String sql) {
        if (sql.length() > SMALL_REQUEST_LENGTH) {
            reserveForRequest(countTokens(sql) * PLANNING_BYTES_PER_TOKEN);
        }
    }

    static long estimateSyntaxTreeBytes(String sql) {
        return 2L * sql.length() + countTokens(sql) * SYNTAX_TREE_BYTES_PER_TOKEN;
    }

    void reserveBytes(long byteCount) {
        long pooledBytes = getPooledBytes(reservedBytes + byteCount) - getPooledBytes(reservedBytes);
        if (pooledBytes > 0 && pool.reservedBytes.addAndGet(pooledBytes) > pool.limitBytes) {
            long freeBytes = pool.limitBytes - pool.reservedBytes.addAndGet(-pooledBytes);
            throw new LivemirrorException(
                    SqlState.OUT_OF_MEMORY,
                    ("the statement needs %d bytes, and %d of this node's %d bytes for statements are free; shorten it,"
                                    + " pass long lists as array parameters, or close prepared statements and cursors")
                            .formatted(byteCount, Math.max(freeBytes, 0), pool.limitBytes));
        }
        reservedBytes += byteCount;
    }

    void releaseBytes(long byteCount) {
        long pooledBytes = getPooledBytes(reservedBytes) - getPooledBytes(reservedBytes - byteCount);
        if (pooledBytes > 0) {
            pool.reservedBytes.addAndGet(-pooledBytes);
        }
        reservedBytes -= byteCount;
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
