package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableEpoch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One table as the uploader's checkpoint has it. Each of {@code files} has an uploaded object. */
record ListedTable(
        TableSchema schema,
        long nextRowId,
        List<TableEpoch> epochs,
        RowGroupList files,
        List<RangeObject> runs,
        @Nullable ObjectName corruptObject) {
    private static final List<TableEpoch> INITIAL_EPOCHS = List.of(TableEpoch.INITIAL);

    static ListedTable createEmpty(TableSchema schema) {
        return new ListedTable(schema, 0, INITIAL_EPOCHS, RowGroupList.EMPTY, List.of(), null);
    }

    /** Returns the entry that turns {@code previous} into this table, or null if they are equal. */
    Listing.@Nullable Entry describeChanges(@Nullable ListedTable previous) {
        if (previous == null) {
            return describePart(true, files.listGroups());
        }
        RowGroupList.Difference difference = files.computeDifference(previous.files);
        List<RangeObject> removed = RowGroupList.subtractElements(previous.runs, runs);
        removed.addAll(listObjects(difference.removed()));
        Listing.Entry entry = createEntry(
                schema.version() != previous.schema.version()
                        || schema.comparesKeysByValue() != previous.schema.comparesKeysByValue(),
                difference.added(),
                RowGroupList.subtractElements(runs, previous.runs),
                removed);
        return entry.equals(previous.describePart(false, List.of())) ? null : entry;
    }

    /** Returns an entry with some of the files. The first part of a table also has its schema and its runs. */
    Listing.Entry describePart(boolean isFirst, List<RowGroup> groups) {
        return createEntry(isFirst, groups, isFirst ? runs : List.of(), List.of());
    }

    private Listing.Entry createEntry(
            boolean hasSchema, List<RowGroup> groups, List<RangeObject> addedRuns, List<RangeObject> removed) {
        return new Listing.Entry(
                schema.id(),
                hasSchema ? schema : null,
                nextRowId,
                epochs,
                listObjects(groups),
                addedRuns,
                removed,
                corruptObject);
    }

    private static List<RangeObject> listObjects(List<RowGroup> groups) {
        return groups.stream()
                .map(group -> Objects.requireNonNull(group.getObject()))
                .toList();
    }
}
