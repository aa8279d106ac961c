package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import java.util.concurrent.Executor;

/**
 * What the ingest of a node's sources runs on.
 *
 * @param validationExecutor validates the batches that would delay a network thread
 */
public record IngestEnvironment(
        CatalogService catalogs,
        SteadyClock clock,
        Executor logExecutor,
        Executor validationExecutor,
        LargeBatchMemory largeBatchMemory) {}
