package io.livemirror.cluster.query;

import java.nio.file.Path;

/**
 * A node's resources for queries.
 *
 * @param memoryBytes the heap that all queries together may reserve
 * @param queryMemoryBytes the default limit of one query on this node
 * @param threadCount how many query threads run at a time
 * @param maxRunningQueries how many queries with a freshness limit, and how many without, this gateway admits at a time
 */
public record QueryServiceOptions(
        Path spillDirectory, long memoryBytes, long queryMemoryBytes, int threadCount, int maxRunningQueries) {
    private static final int DEFAULT_MAX_RUNNING_QUERIES = 128;

    public static QueryServiceOptions createDefault(Path spillDirectory, long memoryBytes, int threadCount) {
        return new QueryServiceOptions(
                spillDirectory, memoryBytes, memoryBytes / 4 * 3, threadCount, DEFAULT_MAX_RUNNING_QUERIES);
    }
}
