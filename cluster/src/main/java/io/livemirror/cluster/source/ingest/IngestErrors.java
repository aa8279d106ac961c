package io.livemirror.cluster.source.ingest;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** The errors that end a sender whatever it sends. */
public final class IngestErrors {
    private IngestErrors() {}

    public static LivemirrorException createDropped(int sourceId) {
        return new LivemirrorException(
                SqlState.UNDEFINED_OBJECT, "the source with sourceId=%d has been dropped".formatted(sourceId));
    }

    static LivemirrorException createSuperseded() {
        return new LivemirrorException(
                SqlState.OBJECT_IN_USE, "a newer connection has taken over sending this source's change log");
    }
}
