package io.livemirror.storage;

import java.util.concurrent.Executor;

/**
 * What a store's secondary indexes are built with.
 *
 * @param executor runs the builds and merges of over {@code stepRowCount} rows
 * @param stepRowCount the new rows for which an index that is not being read gets a run
 * @param maxHeapRunBytes larger runs are local files
 */
public record IndexResources(Executor executor, int stepRowCount, long maxHeapRunBytes) {}
