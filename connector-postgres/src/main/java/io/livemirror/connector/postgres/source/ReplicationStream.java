package io.livemirror.connector.postgres.source;

import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pgoutput messages of a slot (https://www.postgresql.org/docs/current/protocol-replication.html). It frames the
 * stream itself, because pgjdbc's own stream can advance the slot on a keepalive.
 *
 * <p>A <i>boundary</i> is a commit or a heartbeat. Its <i>fingerprint</i> is a checksum of its position and its timestamp,
 * so it tells a WAL history from another that has reached the same position.
 */
public final class ReplicationStream {
    /** The type of a message that replaces a change that cannot be read. A relation's OID and the cause follow it. */
    public static final byte UNREADABLE_CHANGE = 'X';

    /** The zero of the protocol's timestamps. */
    public static final long EPOCH_MICROS =
            Instant.parse("2000-01-01T00:00:00Z").toEpochMilli() * 1000;

    /** The reader pauses after a heartbeat that follows this much data, so not on an idle source. */
    private static final int MIN_BURST_BYTES = 512;
    /** It also pauses after this much data without a heartbeat. */
    private static final int MAX_BURST_BYTES = 256 << 10;

    private static final int DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;
    private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;
    private static final int PREFIX_OFFSET = 2 + Long.BYTES;
    private static final ByteBuffer PROBE_PREFIX =
            StandardCharsets.US_ASCII.encode(ReplicationSlot.PROBE_PREFIX + "\0");

    private record Boundary(long lsn, int fingerprint) {}

    /** The server has decoded its WAL up to {@code endLsn}, and has sent nothing after the boundary at {@code boundaryLsn}. */
    private record EmptyRange(long boundaryLsn, long endLsn) {}

    private final CopyStream copy;
    private final long startLsn;
    private final ByteBuffer heartbeatPrefix;
    private final @Nullable MessageTranscoder transcoder;
    private final Queue<ByteBuffer> pendingMessages = new ArrayDeque<>();
    private final AtomicLong confirmedLsn = new AtomicLong();
    private long decodedLsn;

    /** The boundary that the last returned message has ended, or 0. */
    private long lastBoundaryLsn;

    /** The value of {@link #lastBoundaryLsn} before the last Begin message. */
    private long boundaryBeforeBeginLsn;

    private volatile EmptyRange emptyRange = new EmptyRange(0, 0);
    /** The end of the last commit, or of the last logical message outside a transaction, whatever its prefix. */
    private long recordLsn;

    private long commitMicros;
    /** Those that have been read and not yet logged. */
    private final Deque<Boundary> boundaries = new ArrayDeque<>();

    private volatile boolean isUndecodable;
    private final StreamPacer pacer;
    private long burstByteCount;
    private long sentMicros;
    private boolean hasHeartbeat;
    private boolean isAtBoundary;

    /** Starts with the first transaction that commits after {@code startLsn}. */
    public ReplicationStream(
            SourceConnection replication,
            ReplicationSlot slot,
            String publicationName,
            long startLsn,
            StreamPacer pacer)
            throws SQLException {
        this.pacer = pacer;
        this.startLsn = startLsn;
        heartbeatPrefix = StandardCharsets.US_ASCII.encode(slot.heartbeatPrefix() + "\0");
        String encoding = replication.queryText("SHOW server_encoding");
        boolean hasAsciiName = StandardCharsets.US_ASCII.newEncoder().canEncode(publicationName);
        transcoder = hasAsciiName ? MessageTranscoder.findForEncoding(encoding) : null;
        if (transcoder != null) {
            replication.execute("SET client_encoding = " + encoding);
        }
        // No SQL follows on this connection, so the search path only decides how a regclass is printed.
        replication.execute("SET search_path = public");
        copy = replication.startCopy(
                "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s', messages 'true')"
                        .formatted(
                                slot.name(),
                                ReplicationSlot.formatLsn(startLsn),
                                SourceConnection.quoteName(publicationName).replace("'", "''")));
    }

    public long getStartLsn() {
        return startLsn;
    }

    /** Discards the messages up to {@code lsn}, and returns whether a boundary with {@code fingerprint} ends there. */
    public boolean skipToBoundary(long lsn, int fingerprint) throws SQLException {
        skipMessages(lsn, () -> findBoundary(lsn) != null);
        Boundary boundary = findBoundary(lsn);
        return boundary != null
                && boundary.lsn == lsn
                && HeartbeatFingerprint.matchesChecksum(fingerprint, boundary.fingerprint);
    }

    /** Like {@link #skipToBoundary}, for a position of release 0.2.0: a logical message or a commit by {@code maxMicros} must end there. */
    public boolean skipToRecord(long lsn, long maxMicros) throws SQLException {
        skipMessages(lsn, () -> recordLsn >= lsn);
        return recordLsn == lsn && commitMicros <= maxMicros;
    }

    private void skipMessages(long lsn, BooleanSupplier hasArrived) throws SQLException {
        while (!hasArrived.getAsBoolean() && decodedLsn < lsn) {
            ByteBuffer message = readFrame();
            // A connection receives each Relation message only once.
            if (message != null && message.get(message.position()) == 'R') {
                pendingMessages.add(message);
            }
        }
    }

    /** Blocks for the next message. The buffer is positioned at its type, and belongs to the caller. */
    public ByteBuffer readMessage() throws SQLException {
        if (!pendingMessages.isEmpty()) {
            return pendingMessages.remove();
        }
        while (true) {
            ByteBuffer message = readNextMessage();
            if (message.get(message.position()) != 'B') {
                return message;
            }
            ByteBuffer next = readNextMessage();
            if (next.get(next.position()) != 'C') {
                pendingMessages.add(next);
                return message;
            }
            // The transaction has only others' logical messages, such as another source's heartbeat before version 17.
            boundaries.removeLast();
            lastBoundaryLsn = boundaryBeforeBeginLsn;
        }
    }

    private ByteBuffer readNextMessage() throws SQLException {
        while (true) {
            ByteBuffer message = readFrame();
            if (message != null) {
                return message;
            }
        }
    }

    /** Returns the fingerprint, which is never 0, of the boundary that was read at {@code lsn}. */
    public int getFingerprint(long lsn) {
        Boundary boundary = findBoundary(lsn);
        if (boundary == null || boundary.lsn != lsn) {
            throw new IllegalArgumentException("no boundary ends at lsn=" + ReplicationSlot.formatLsn(lsn));
        }
        return boundary.fingerprint;
    }

    /** Returns a position from {@code boundaryLsn} on up to which the WAL has nothing for this stream. Any thread may call it. */
    public long getEmptyEndLsn(long boundaryLsn) {
        EmptyRange range = emptyRange;
        return range.boundaryLsn == boundaryLsn ? Math.max(range.endLsn, boundaryLsn) : boundaryLsn;
    }

    /** Returns the server's time when it sent the last message that was read. */
    public long getSentMicros() {
        return sentMicros;
    }

    /** Returns whether the server failed at WAL that it will never decode, such as a change without its publication. */
    public boolean isUndecodable() {
        return isUndecodable;
    }

    /** Discards the boundaries before {@code lsn}, and returns the next, if it has been read. */
    private @Nullable Boundary findBoundary(long lsn) {
        while (!boundaries.isEmpty() && boundaries.getFirst().lsn < lsn) {
            boundaries.removeFirst();
        }
        return boundaries.peekFirst();
    }

    /**
     * Advances the slot to {@code lsn}, unless that is 0. A second status withdraws the flush position, because the server
     * never chooses a receiver without one as its synchronous standby. Any thread may call it.
     */
    void confirmPosition(long lsn) throws SQLException {
        confirmPosition(copy, lsn);
        confirmedLsn.accumulateAndGet(lsn, Math::max);
    }

    public void confirmNewPosition(long lsn) throws SQLException {
        if (lsn > confirmedLsn.get()) {
            confirmPosition(lsn);
        }
    }

    static void confirmPosition(CopyStream stream, long lsn) throws SQLException {
        stream.writeFrames(encodeStatus(lsn, lsn), encodeStatus(lsn, 0));
    }

    /** Returns null for a frame that has no message for the caller. */
    private @Nullable ByteBuffer readFrame() throws SQLException {
        pauseAfterBurst();
        byte[] frame;
        try {
            frame = copy.readFrame();
        } catch (SQLException exception) {
            // The text of a value above 1 GiB is an internal error, whose message is never translated.
            isUndecodable = String.valueOf(exception.getSQLState()).matches("(0A|22|42|54)...")
                    || String.valueOf(exception.getMessage()).contains("invalid memory alloc request size");
            throw exception;
        }
        if (frame == null) {
            throw new LivemirrorException(SqlState.CONNECTION_FAILURE, "the source ended the replication stream");
        }
        if (frame[0] != 'w') {
            decodedLsn = ByteBuffer.wrap(frame).getLong(1);
            emptyRange = new EmptyRange(lastBoundaryLsn, decodedLsn);
            if (frame[frame.length - 1] != 0) {
                confirmPosition(0);
            }
            return null;
        }
        ByteBuffer message = ByteBuffer.wrap(frame).position(DATA_HEADER_BYTES);
        burstByteCount += frame.length;
        sentMicros = message.getLong(DATA_HEADER_BYTES - Long.BYTES) + EPOCH_MICROS;
        isAtBoundary = false;
        ByteBuffer result = inspectMessage(message);
        if (result != null) {
            lastBoundaryLsn = isAtBoundary ? boundaries.getLast().lsn : 0;
        }
        return result;
    }

    private void pauseAfterBurst() {
        if ((hasHeartbeat && isAtBoundary) || burstByteCount >= MAX_BURST_BYTES) {
            if (burstByteCount >= MIN_BURST_BYTES) {
                LockSupport.parkNanos(pacer.computePauseNanos(sentMicros, System.nanoTime()));
            }
            burstByteCount = 0;
            hasHeartbeat = false;
        }
    }

    private @Nullable ByteBuffer inspectMessage(ByteBuffer message) {
        int start = message.position();
        switch (message.get(start)) {
            case 'B' -> boundaryBeforeBeginLsn = lastBoundaryLsn;
            case 'C' -> {
                recordLsn = message.getLong(start + 2 + Long.BYTES);
                commitMicros = message.getLong(start + 2 + 2 * Long.BYTES) + EPOCH_MICROS;
                recordBoundary(message, recordLsn);
            }
            case 'M' -> {
                recordLsn = message.get(start + 1) == 0 ? message.getLong(start + 2) : recordLsn;
                if (!hasPrefix(message, heartbeatPrefix)) {
                    lastBoundaryLsn = hasPrefix(message, PROBE_PREFIX) ? 0 : lastBoundaryLsn;
                    return null;
                }
                hasHeartbeat = true;
                if (message.get(start + 1) == 0) {
                    recordBoundary(message, message.getLong(start + 2));
                }
            }
            default -> {
                if (copy.isTruncated()) {
                    return createUnreadableChange(message, CopyStream.OVERSIZED_ROW);
                }
            }
        }
        if (transcoder == null) {
            return message;
        }
        try {
            return transcoder.convertMessage(message);
        } catch (CharacterCodingException _) {
            return createUnreadableChange(
                    message, "a value has an invalid byte sequence for encoding " + transcoder.charset());
        }
    }

    private boolean hasPrefix(ByteBuffer message, ByteBuffer prefix) {
        return !copy.isTruncated()
                && message.remaining() > PREFIX_OFFSET + prefix.limit()
                && message.slice(message.position() + PREFIX_OFFSET, prefix.limit())
                        .equals(prefix);
    }

    private void recordBoundary(ByteBuffer message, long lsn) {
        isAtBoundary = true;
        boundaries.add(new Boundary(lsn, Checksums.computeChecksum(message) | 1));
    }

    private static ByteBuffer createUnreadableChange(ByteBuffer change, String cause) {
        byte[] text = (cause + "\0").getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + Integer.BYTES + text.length)
                .put(UNREADABLE_CHANGE)
                .putInt(change.getInt(change.position() + 1))
                .put(text)
                .flip();
    }

    private static byte[] encodeStatus(long appliedLsn, long flushedLsn) {
        return ByteBuffer.allocate(STATUS_BYTES)
                .put((byte) 'r')
                .putLong(appliedLsn)
                .putLong(flushedLsn)
                .putLong(appliedLsn)
                .array();
    }
}
