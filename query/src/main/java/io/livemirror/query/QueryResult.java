package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a running query. A bounded number is buffered; the query pauses, with its snapshot pinned, until the
 * reader continues. Blocking methods throw the query's {@link LivemirrorException}.
 */
public interface QueryResult extends AutoCloseable {
    /**
     * Blocks until the first batch or the end, and returns the snapshot's timestamp. It is empty if the plan reads no
     * mirrored table and does not call {@code snapshot_timestamp()}.
     */
    OptionalLong waitForSnapshot();

    /** Returns the details of the snapshot that {@link #waitForSnapshot} has returned, or null if there is none. */
    @Nullable
    ResultSnapshot findSnapshot();

    /** Blocks for the next batch, which is not empty and belongs to the caller. Returns null at the end. */
    @Nullable
    Batch readBatch();

    /** Records that the client has read rows of a batch that {@link #readBatch} returned earlier, so that it is not idle. */
    void recordRead();

    /**
     * Returns how long the query has run since it last waited for its client or for admission, or had a batch read, in steps of the
     * gateway's timer. It is empty once the query has ended. Any thread may call it.
     */
    OptionalLong findUnreadRunNanos();

    /** Returns the counters of an analyzed query, after {@link #readBatch} has returned null. */
    PlanStatistics getStatistics();

    /** Returns the usage since the previous call. */
    QueryUsage takeUsage();

    /** Stops the query and makes the blocking methods throw {@code cause}. Any thread may call it. */
    void cancel(LivemirrorException cause);

    /** Stops the query if it is still running. It does not block. */
    @Override
    void close();
}
