package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.log.raft.SharedWindow;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What the ingest of a node's sources runs on.
 *
 * @param random is unpredictable outside the simulator, and used only by the log thread
 * @param validationExecutor validates the batches that would delay a network thread
 * @param itemWindow bounds the items that wait for the log beyond their senders' windows
 */
public record IngestEnvironment(
        CatalogService catalogs,
        SteadyClock clock,
        RandomGenerator random,
        Executor logExecutor,
        Executor validationExecutor,
        LargeBatchMemory largeBatchMemory,
        SharedWindow itemWindow) {}
