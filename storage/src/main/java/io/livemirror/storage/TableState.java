package io.livemirror.storage;

/** Whether one source's rows of a table are complete. A query must fail unless they are {@link #READY}. */
public enum TableState {
    READY,
    /** Between {@code load_begin} and {@code load_end}. */
    LOADING,
    /** An incomplete update found no row, and the table has not been truncated or reloaded since. */
    MISSING_DATA,
    /** Two rows have keys that were stored as different texts, and that SQL calls equal. Only a pin reports this state. */
    DUPLICATE_KEYS
}
