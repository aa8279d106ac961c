package io.livemirror.execution.scan;

import io.livemirror.storage.SnapshotPin;

/** A source that a fragment scans, at the query's snapshot. Its holder has checked that the scanned tables are ready. */
public record PinnedSource(int id, String name, SnapshotPin pin, Stripes stripes) {
    public PinnedSource(int id, String name, SnapshotPin pin) {
        this(id, name, pin, Stripes.ALL);
    }
}
