package io.livemirror.cluster.source.host;

/**
 * A measurement of the work that a node does only while it is cold.
 *
 * @param compilationMillis the total time of the JVM's compilers
 * @param poolLoadedBytes the total that the buffer pool has read
 * @param poolUsedBytes what the pool holds
 * @param isPoolFull whether the pool evicts, so that its reads will not end
 * @param hasIncompleteAggregates whether a cached aggregate is in its first scan
 */
public record WarmUpWork(
        long compilationMillis,
        long poolLoadedBytes,
        long poolUsedBytes,
        boolean isPoolFull,
        boolean hasIncompleteAggregates) {
    static final WarmUpWork NONE = new WarmUpWork(0, 0, 0, false, false);
}
