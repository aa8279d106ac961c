package io.livemirror.session;

import io.livemirror.core.vector.Batch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Receives what statements produce, on the session's thread. A call may block, which pauses the query. */
public interface ResultReceiver {
    void onNotice(Notice notice);

    /** Reports the snapshot of the rows that follow, as microseconds and as the text that clients see. */
    void onSnapshot(long timestampMicros, String timestampText);

    /** Starts the rows of a statement of a script. The extended protocol describes its portals itself. */
    void onRowDescription(RowFormat format);

    void onRows(RowFormat format, Batch batch);

    void onCopyStart(boolean isBinary, int columnCount);

    void onCopyData(byte[] data);

    void onCopyEnd();

    /** Asks the client for the data of COPY FROM. The result blocks for its next part, and returns null at the end. */
    Supplier<byte @Nullable []> startCopyInput(boolean isBinary, int columnCount);

    void onCompletion(String commandTag);

    /** Ends an execution that reached its row limit. */
    void onSuspension();

    void onEmptyQuery();

    /** The result continues later, so the client should get the rows so far. */
    default void onPause() {}
}
