package io.livemirror.protocol.change;

/**
 * Decodes a batch a few tables at a time. A decoded column takes over 100 bytes even without rows, so one row in each of
 * many wide tables takes many times the size that the batch declares.
 */
public interface TableSequence {
    /**
     * Returns the batch's header with the next tables. The first call is valid even if the batch has none. If the sender had an earlier
     * definition of the last table, its changes can continue in the next call.
     */
    ChangeBatch readTables();

    boolean hasMoreTables();
}
