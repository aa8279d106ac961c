package io.livemirror.cluster.query;

/** One snapshot that several queries share. It stays pinned until it is closed and its queries have ended. */
public interface TransactionSnapshot extends AutoCloseable {
    @Override
    void close();
}
