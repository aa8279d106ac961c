package io.livemirror.storage.table;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.TableChanges;

/** Receives the definitions and the changes of a source's tables, in log order. */
public interface ChangeListener {
    void onDefinition(TableSchema schema);

    /** {@code commitTimestamps} are by transaction index. The arguments are valid only during the call. */
    void onChanges(TableChanges changes, long[] commitTimestamps);
}
