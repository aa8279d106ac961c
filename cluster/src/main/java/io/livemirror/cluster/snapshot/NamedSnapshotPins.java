package io.livemirror.cluster.snapshot;

import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.core.error.LivemirrorException;

/** Pins the sources of named snapshots on this node, whether or not it has a replica of them. */
public interface NamedSnapshotPins {
    /** Never blocks. Throws a {@link LivemirrorException} if this node has just failed to open the source's checkpoint. */
    PinResult pinSource(long snapshotId, int sourceId);
}
