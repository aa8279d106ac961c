package io.livemirror.storage.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.snapshot.TableEpoch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one checkpoint changes in, or repeats of, the tables of the previous one. Entries are applied in order. */
record Listing(List<Entry> tables) {
    /**
     * The state of one table, with objects that it has and objects that it no longer has.
     *
     * @param schema is null if it has not changed
     * @param corruptObject is the cause, if an operator has discarded the rows of the table
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Entry(
            int id,
            @Nullable TableSchema schema,
            long nextRowId,
            List<TableEpoch> epochs,
            List<RangeObject> files,
            List<RangeObject> runs,
            List<RangeObject> removed,
            @Nullable ObjectName corruptObject) {
        /** About the size of an entry without objects, and of each object or column in it. */
        static final int ITEM_BYTES = 120;

        Entry {
            // The entries of a version 1 manifest have only the schema's id.
            id = schema == null ? id : schema.id();
            files = Objects.requireNonNullElse(files, List.of());
            runs = Objects.requireNonNullElse(runs, List.of());
            removed = Objects.requireNonNullElse(removed, List.of());
        }

        long estimateBytes() {
            int columnCount = schema == null ? 0 : schema.columns().size();
            return ITEM_BYTES * (1L + columnCount + files.size() + runs.size() + removed.size());
        }
    }
}
