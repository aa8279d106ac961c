package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What the ingest of a node's sources runs on.
 *
 * @param random is unpredictable outside the simulator, and used only by the log thread
 * @param validationExecutor validates the batches that would delay a network thread
 */
public record IngestEnvironment(
        CatalogService catalogs,
        SteadyClock clock,
        RandomGenerator random,
        Executor logExecutor,
        Executor validationExecutor,
        LargeBatchMemory largeBatchMemory) {}
