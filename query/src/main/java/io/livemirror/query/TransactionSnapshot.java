package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** One snapshot that several queries share. It stays pinned until it is closed and its queries have ended. */
public interface TransactionSnapshot extends AutoCloseable {
    /** Returns the catalog that the snapshot was chosen with, or null until a query has chosen one. */
    @Nullable
    Catalog findCatalog();

    @Override
    void close();
}
