package io.livemirror.storage.table;

import io.livemirror.core.time.Clock;
import io.livemirror.storage.CheckpointAttachments;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.snapshot.SnapshotRegistry;
import java.util.concurrent.atomic.AtomicBoolean;

/** What the parts of one source's store share. */
public record SourceContext(
        int sourceId,
        StorageConfiguration configuration,
        Clock clock,
        MemoryBudget budget,
        SourceObjects objects,
        SnapshotRegistry snapshots,

        AtomicBoolean hasFeatureLevel5,
        CheckpointAttachments attachments,
        boolean repeatsChangesInLoads,
        boolean failsOnAnomalies) {}
