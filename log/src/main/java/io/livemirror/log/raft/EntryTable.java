package io.livemirror.log.raft;

import io.livemirror.log.wal.HeaderPool;
import io.livemirror.log.wal.LogEntry;
import java.util.Arrays;
import java.util.Objects;

/**
 * Consecutive log entries in parallel arrays. A node holds hundreds of thousands between checkpoints, so an entry
 * costs the garbage collector only its header and, while cached, its body.
 */
final class EntryTable {
    private static final int INITIAL_CAPACITY = 16;

    private final HeaderPool headerPool;
    private long pooledHeaderBytes;
    private long firstIndex;
    private long startOffset;
    private int count;
    private long[] terms = new long[INITIAL_CAPACITY];
    private boolean[] memberships = new boolean[INITIAL_CAPACITY];
    private byte[][] headers = new byte[INITIAL_CAPACITY][];
    private byte[][] bodies = new byte[INITIAL_CAPACITY][];
    private long[] positions = new long[INITIAL_CAPACITY];
    private long[] endOffsets = new long[INITIAL_CAPACITY];
    private long[] digests = new long[INITIAL_CAPACITY];

    EntryTable(long firstIndex, HeaderPool headerPool) {
        this.headerPool = headerPool;
        this.firstIndex = firstIndex;
    }

    long getLastIndex() {
        return firstIndex + count - 1;
    }

    /** Adds an entry whose body is cached if it has {@code bodyBytes} bytes. */
    void add(LogEntry entry, int bodyBytes, long position, long digest) {
        if (count == terms.length) {
            resize(0, 2 * count);
        }
        terms[count] = entry.term();
        memberships[count] = entry.membership();
        headers[count] = headerPool.acquireHeader(entry.header());
        pooledHeaderBytes += HeaderPool.countPooledBytes(entry.header());
        bodies[count] = entry.body();
        positions[count] = position;
        digests[count] = digest;
        endOffsets[count] = getEndOffset(getLastIndex()) + LogEntry.FIXED_BYTES + entry.header().length + bodyBytes;
        count++;
    }

    long getTerm(long index) {
        return terms[findSlot(index)];
    }

    long getDigest(long index) {
        return digests[findSlot(index)];
    }

    boolean isMembership(long index) {
        return memberships[findSlot(index)];
    }

    byte[] getHeader(long index) {
        return headers[findSlot(index)];
    }

    /** Returns the entry, with an empty body unless it is cached. */
    LogEntry getEntry(long index) {
        int slot = findSlot(index);
        return new LogEntry(terms[slot], memberships[slot], headers[slot], bodies[slot]);
    }

    boolean isCached(long index) {
        return bodies[findSlot(index)].length == getBodyBytes(index);
    }

    void evictBody(long index) {
        bodies[findSlot(index)] = LogEntry.NO_BYTES;
    }

    int getBodyBytes(long index) {
        return (int) (getEndOffset(index) - getEndOffset(index - 1)) - LogEntry.FIXED_BYTES - getHeader(index).length;
    }

    long getPosition(long index) {
        return positions[findSlot(index)];
    }

    void setPosition(long index, long position) {
        positions[findSlot(index)] = position;
    }

    /** Returns a running total of encoded bytes that includes the entry at {@code index}. */
    long getEndOffset(long index) {
        return index < firstIndex ? startOffset : endOffsets[findSlot(index)];
    }

    void removeFrom(long index) {
        int slot = findSlot(index);
        releaseHeaders(slot, count);
        Arrays.fill(headers, slot, count, LogEntry.NO_BYTES);
        Arrays.fill(bodies, slot, count, LogEntry.NO_BYTES);
        count = slot;
    }

    void removeThrough(long index) {
        int removedCount = index < firstIndex ? 0 : findSlot(index) + 1;
        startOffset = getEndOffset(index);
        releaseHeaders(0, removedCount);
        resize(removedCount, Math.max(INITIAL_CAPACITY, count));
        count -= removedCount;
        firstIndex = index + 1;
    }

    /** Returns the size of this table's large headers, whether or not other tables share them. */
    long getPooledHeaderBytes() {
        return pooledHeaderBytes;
    }

    /** Gives up the table's share of the pool. Its entries stay readable, but it must not change any more. */
    void releaseAllHeaders() {
        releaseHeaders(0, count);
    }

    private void releaseHeaders(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot && pooledHeaderBytes > 0; slot++) {
            headerPool.releaseHeader(headers[slot]);
            pooledHeaderBytes -= HeaderPool.countPooledBytes(headers[slot]);
        }
    }

    private void resize(int startSlot, int capacity) {
        int endSlot = startSlot + capacity;
        terms = Arrays.copyOfRange(terms, startSlot, endSlot);
        memberships = Arrays.copyOfRange(memberships, startSlot, endSlot);
        headers = Arrays.copyOfRange(headers, startSlot, endSlot);
        bodies = Arrays.copyOfRange(bodies, startSlot, endSlot);
        positions = Arrays.copyOfRange(positions, startSlot, endSlot);
        endOffsets = Arrays.copyOfRange(endOffsets, startSlot, endSlot);
        digests = Arrays.copyOfRange(digests, startSlot, endSlot);
    }

    private int findSlot(long index) {
        return (int) Objects.checkIndex(index - firstIndex, count);
    }
}
