package io.livemirror.storage.maintenance;

import io.livemirror.storage.table.SourceContext;
import java.util.concurrent.Semaphore;

/**
 * What the maintenance of one store's tables shares.
 *
 * @param rewritePermits limits the node's concurrent rewrites and merges, so that flushes always find a free thread
 */
public record MaintenanceContext(SourceContext source, JobRunner jobs, UploaderRole role, Semaphore rewritePermits) {}
