package io.livemirror.storage.engine;

import io.livemirror.storage.checkpoint.CheckpointCoordinator;
import io.livemirror.storage.maintenance.Purges;
import io.livemirror.storage.object.ObjectName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows a store's checkpoints to its purges. */
record PurgeCheckpoints(CheckpointCoordinator coordinator) implements Purges.Checkpoints {
    /** A store's first checkpoint is a base anyway. */
    @Override
    public void requestBase() {
        ObjectName name = findLastName();
        if (name != null) {
            coordinator.replaceMetadata(name);
        }
    }

    @Override
    public @Nullable ObjectName findCommittedName() {
        return coordinator.hasUnreadManifest() ? null : findLastName();
    }

    @Override
    public List<ObjectName> listCommittedObjects() {
        return coordinator.listCommittedObjects();
    }

    private @Nullable ObjectName findLastName() {
        List<ObjectName> names =
                coordinator.getCommittedCheckpoints().capturePredecessors().names();
        return names.isEmpty() ? null : names.getLast();
    }
}
