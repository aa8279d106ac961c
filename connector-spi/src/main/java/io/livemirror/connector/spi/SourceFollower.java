package io.livemirror.connector.spi;

import org.jspecify.annotations.Nullable;

/**
 * Copies one database's changes to a source's log. Each member of the source has a follower, and only the leader's can
 * open a stream of {@link ConnectorServices#log}. No method blocks, and any thread may call it.
 */
public interface SourceFollower {
    /** Returns null if this node does not lead the source and has no error to report. */
    @Nullable
    ConnectorStatus findStatus();

    void stopFollowing();
}
