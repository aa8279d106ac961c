package io.livemirror.connector.runtime.session;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One attempt to follow a database. After any failure, a new session starts from the saved position. */
public interface DatabaseSession {
    /**
     * Where a session's stream starts.
     *
     * @param position precedes the stream's first change
     * @param state the one that {@code position} names
     * @param checkpoint the current one, which the next commit saves if {@code state} has another
     * @param isPromoted whether another server has become the primary since {@code state} was written
     * @param serverStartMicros when the server last started; after the watermark, it can be a restored copy
     */
    record Start(
            SenderPosition position,
            MappingState state,
            SourceCheckpoint checkpoint,
            boolean isPromoted,
            long serverStartMicros,
            Function<FollowedTables, ChangeStream> streamFactory) {}

    /**
     * Connects once this node leads the source. It resumes at the saved position of {@code log}, and must fail unless the database has
     * the history up to there. After RELOAD it discards the rows with a {@link SourceReload}, and starts at the present.
     */
    Start openStream(LogWriter log) throws SQLException, IOException, InterruptedException;

    /** Returns what {@link #openStream} is waiting for, or null. Any thread may call it. */
    default @Nullable String findWaitReason() {
        return null;
    }

    /** Returns the progress of a load that the stream itself carries, or null. Any thread may call it. */
    default @Nullable String findLoadProgress() {
        return null;
    }

    /** Returns what an operator must fix before {@link #openStream} can return, or null. Any thread may call it. */
    default @Nullable String findProblem() {
        return null;
    }

    /** Returns what a running stream leaves out of its tables and how to fix that, or null. Any thread may call it. */
    default @Nullable String findTableProblem() {
        return null;
    }
}
