package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.lang.reflect.Field;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;

/**
 * The CopyData messages of COPY TO STDOUT or START_REPLICATION. It uses the driver's socket stream, because the driver
 * allocates any message whole, up to 1 GiB, and cannot write while a read blocks.
 */
public final class CopyStream {
    /** Holds the text of the largest row that can be mirrored: 30 MiB of bytea, in hexadecimal. */
    private static final int MAX_FRAME_BYTES = 64 << 20;

    static final String OVERSIZED_ROW = "the text of a row exceeds the limit of " + (MAX_FRAME_BYTES >> 20) + " MiB";

    private static final int TRUNCATED_FRAME_BYTES = 64;

    private final CopyOut copy;
    private final PGStream socket;
    private boolean isTruncated;

    CopyStream(QueryExecutor executor, String sql) throws SQLException {
        try {
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            socket = (PGStream) field.get(executor);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the driver has no field QueryExecutorBase.pgStream", exception);
        }
        copy = (CopyOut) executor.startCopy(sql, true);
    }

    /** Returns the next row of a COPY, or null after the last. */
    public byte @Nullable [] readRow() throws SQLException {
        byte[] frame = readFrame();
        if (isTruncated) {
            throw new LivemirrorException(SqlState.PROGRAM_LIMIT_EXCEEDED, OVERSIZED_ROW);
        }
        return frame;
    }

    /** Returns the next message, only its first bytes if it is oversized, or null at the end of the stream. */
    byte @Nullable [] readFrame() throws SQLException {
        try {
            while (socket.peekChar() == 'd' || socket.peekChar() == 'N') {
                boolean isNotice = socket.receiveChar() == 'N';
                int byteCount = socket.receiveInteger4() - Integer.BYTES;
                isTruncated = byteCount > MAX_FRAME_BYTES;
                byte[] frame = socket.receive(isTruncated ? TRUNCATED_FRAME_BYTES : byteCount);
                socket.skip(byteCount - frame.length);
                if (!isNotice) {
                    return frame;
                }
            }
        } catch (IOException exception) {
            throw convertFailure(exception);
        }
        isTruncated = false;
        return copy.readFromCopy(true);
    }

    /** Returns whether the last frame was oversized. */
    boolean isTruncated() {
        return isTruncated;
    }

    /** Sends {@code frames} in one packet. Another thread may be reading. */
    synchronized void writeFrames(byte[]... frames) throws SQLException {
        try {
            for (byte[] frame : frames) {
                socket.sendChar('d');
                socket.sendInteger4(Integer.BYTES + frame.length);
                socket.send(frame);
            }
            socket.flush();
        } catch (IOException exception) {
            throw convertFailure(exception);
        }
    }

    private static SQLException convertFailure(IOException failure) {
        return new SQLException("the connection was lost: " + failure, SqlState.CONNECTION_FAILURE.getCode(), failure);
    }
}
