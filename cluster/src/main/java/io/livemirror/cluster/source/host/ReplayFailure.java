package io.livemirror.cluster.source.host;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;

/** Why a replica's last session ended, as {@code system.sources.error} reports it. */
record ReplayFailure(String message, boolean isCorruption, boolean isIoError) {
    static final String CORRUPTION_PREFIX = "corrupt object: ";

    static ReplayFailure fromException(Exception cause, int nodeId) {
        boolean isCorruption = cause instanceof LivemirrorException error && error.isCorruption();
        return new ReplayFailure(
                isCorruption
                        ? CORRUPTION_PREFIX + cause.getMessage()
                        : "replay on node %d failed and will restore a checkpoint: %s".formatted(nodeId, cause),
                isCorruption,
                cause instanceof IOException
                        || (cause instanceof LivemirrorException error && error.getSqlState() == SqlState.IO_ERROR));
    }
}
