package io.livemirror.cluster.source.replay;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.log.raft.SharedWindow;
import io.livemirror.storage.StorageEngine;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What replay runs on.
 *
 * @param restoreExecutor runs blocking object store calls
 * @param prefetchExecutor runs blocking reads of the local disk
 * @param checkpointInterval how often a source with changes writes a checkpoint
 */
public record ReplayEnvironment(
        StorageEngine storage,
        SteadyClock clock,
        RandomGenerator random,
        Executor logExecutor,
        ReplayThreads replayThreads,
        ReplayPacer pacer,
        Executor restoreExecutor,
        Executor prefetchExecutor,
        Duration checkpointInterval,
        LargeBatchMemory largeBatchMemory,
        SharedWindow entryWindow,
        Supplier<Catalog> catalogs) {}
