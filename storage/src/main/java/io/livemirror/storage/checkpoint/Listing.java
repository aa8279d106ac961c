package io.livemirror.storage.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.SchemaInterner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one checkpoint changes in, or repeats of, the tables of the previous one. Entries are applied in order. */
record Listing(List<Entry> tables) {
    /** A listing is encoded and decoded whole, by many sources at once. */
    static final int TARGET_BYTES = 1 << 20;

    /** Divides {@code entries} into consecutive listings of about {@link #TARGET_BYTES}. */
    static List<Listing> splitEntries(List<Entry> entries) {
        List<Listing> listings = new ArrayList<>();
        for (int start = 0, end = 0; start < entries.size(); start = end) {
            for (long byteCount = 0; end < entries.size() && byteCount < TARGET_BYTES; end++) {
                byteCount += entries.get(end).estimateBytes();
            }
            listings.add(new Listing(entries.subList(start, end)));
        }
        return listings;
    }

    int chooseFormatVersion() {
        return tables.stream().anyMatch(entry -> entry.schema != null && entry.schema.comparesKeysByValue())
                ? ObjectEnvelope.VALUE_KEYS_VERSION
                : ObjectEnvelope.BASE_VERSION;
    }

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
        /** About the size of an entry without objects, and of each object, column or further epoch in it. */
        static final int ITEM_BYTES = 120;

        Entry {
            // The entries of a version 1 manifest have only the schema's id.
            id = schema == null ? id : schema.id();
            schema = schema == null ? null : SchemaInterner.internSchema(schema);
            files = Objects.requireNonNullElse(files, List.of());
            runs = Objects.requireNonNullElse(runs, List.of());
            removed = Objects.requireNonNullElse(removed, List.of());
        }

        long estimateBytes() {
            int columnCount = schema == null ? 0 : schema.columns().size();
            return ITEM_BYTES * ((long) epochs.size() + columnCount + files.size() + runs.size() + removed.size());
        }
    }
}
