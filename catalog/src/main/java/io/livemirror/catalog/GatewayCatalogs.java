package io.livemirror.catalog;

/** The catalog as a gateway needs it. Thread-safe. */
public interface GatewayCatalogs {
    /** Returns the newest version that this node knows. Never blocks. */
    Catalog getCatalog();

    /** Returns a version that is at least as new as the object store's, or in its outage a majority's, was when this call began. Blocks. */
    Catalog confirmCatalog();

    /** Returns whether this node's periodic read of the object store has failed or is overdue. Never blocks. */
    boolean isStoreUnavailable();
}
