package io.livemirror.storage;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the cached aggregates that are stored with a checkpoint, and receives them when it is restored. They can be
 * computed again, so neither a checkpoint nor a restore fails without them. Thread-safe.
 */
public interface CheckpointAttachments {
    CheckpointAttachments NONE = new CheckpointAttachments() {
        @Override
        public @Nullable Future<byte[]> startSaving(int sourceId, SnapshotPin pin) {
            pin.close();
            return null;
        }

        @Override
        public void restoreContent(int sourceId, SnapshotPin pin, byte[] content) {}
    };

    /**
     * Starts describing the snapshot of a checkpoint's cut, or returns null if there is nothing to store. It takes over {@code
     * pin}. Called on the replay thread; must not block.
     */
    @Nullable
    Future<byte[]> startSaving(int sourceId, SnapshotPin pin);

    /** Receives what was saved at or before {@code pin}: at a restore, and periodically on a follower, for a failover. */
    void restoreContent(int sourceId, SnapshotPin pin, byte[] content);
}
