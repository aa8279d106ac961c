package io.livemirror.cluster.source.pin;

import io.livemirror.storage.SnapshotPin;

/** The result of pinning one source for a reader. */
public sealed interface PinResult {
    /** A readable snapshot. The reader runs {@code release} once, and does not close the pin, which may be shared. */
    record Pinned(SnapshotPin pin, Runnable release, boolean isShared) implements PinResult {
        public Pinned(SnapshotPin pin, Runnable release) {
            this(pin, release, true);
        }
    }

    /** Why this node cannot read the snapshot. */
    enum Refusal implements PinResult {
        /** It does not serve the source, has not applied the timestamp, or has failed to read a checkpoint. */
        UNAVAILABLE,
        /** It is opening the checkpoint that has the snapshot. */
        RESTORING,
        /** The history is gone, because no lease kept it. */
        DISCARDED,
        /** It gave up the snapshot to free its disk. */
        REVOKED
    }
}
