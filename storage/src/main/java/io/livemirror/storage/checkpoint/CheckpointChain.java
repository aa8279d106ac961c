package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the listings and deletion objects of an uploader's consecutive checkpoints. Each checkpoint appends an
 * <em>increment</em>, the changes since the previous one. Once those have outgrown the last <em>base</em>, a copy of the
 * whole state, checkpoints also append the parts of a new base, each about as large as its increment. When the base is
 * complete, the objects from before its first part leave the chain, except deletion objects with history above the
 * horizon of that part. A chain is unusable after a failure.
 */
final class CheckpointChain {
    private static final int MAX_INCREMENT_COUNT = 64;

    /** Bounds the objects that a restore reads, for a large source with few changes. */
    private static final int MAX_BASE_PART_COUNT = 256;

    private final SourceObjects objects;
    private final UploadTerm term;

    /** As large as the bitmap of one file, so that a small source writes its base at once. */
    private final long minPartBytes;

    private final List<DeletionObject> deletionObjects = new ArrayList<>();
    private final List<ObjectName> listingNames = new ArrayList<>();
    /** For each dropped table that a listing has, the number of the first object after its drop. */
    private final Map<Integer, Long> dropNumbersByTableId = new HashMap<>();

    private NavigableMap<Integer, ListedTable> tablesById = new TreeMap<>();

    /** The objects have every deletion up to it. Empty before the first checkpoint, which is a whole base. */
    private OptionalLong watermark = OptionalLong.empty();

    /** The last change in the checkpoint that completed the last base. */
    private long baseChangeTimestamp;

    private long baseBytes;
    private long incrementBytes;
    private int incrementCount;
    private @Nullable IncompleteBase incompleteBase;

    private record DeletionObject(ObjectName name, long lastChangeTimestamp) {}

    /** The base has the tables before {@code tableId}, and that table's rows before {@code rowId}. */
    private static final class IncompleteBase {
        final long firstObjectNumber;
        final long firstHorizon;
        int tableId = Integer.MIN_VALUE;
        long rowId;
        long byteCount;

        IncompleteBase(long firstObjectNumber, long firstHorizon) {
            this.firstHorizon = firstHorizon;
            this.firstObjectNumber = firstObjectNumber;
        }
    }

    CheckpointChain(SourceContext context, UploadTerm term) {
        this.term = term;
        objects = context.objects();
        minPartBytes = context.configuration().maxFileRowCount() / Byte.SIZE;
    }

    List<ObjectName> getDeletionNames() {
        return deletionObjects.stream().map(DeletionObject::name).toList();
    }

    List<ObjectName> getListingNames() {
        return listingNames;
    }

    /** Returns the dropped tables that the listings still have. */
    Set<Integer> getDroppedTableIds() {
        return dropNumbersByTableId.keySet();
    }

    /** Uploads the objects of a cut whose flushes have been prepared. */
    void appendCut(
            List<TableCut> cuts,
            List<TableSchema> emptyTables,
            long horizon,
            long newWatermark,
            long lastChangeTimestamp)
            throws IOException {
        if (incompleteBase == null && needsNewBase(horizon)) {
            incompleteBase = new IncompleteBase(term.getNextNumber(), horizon);
            incrementBytes = 0;
            incrementCount = 0;
        }
        long firstObjectNumber = term.getNextNumber();
        Map<Integer, ListedTable> previousTables = tablesById;
        tablesById = new TreeMap<>();
        List<Listing.Entry> entries = new ArrayList<>();
        try (ObjectOutput output = objects.createOutput()) {
            DeletionObjectWriter writer = new DeletionObjectWriter(output, horizon, watermark);
            for (TableCut cut : cuts) {
                ListedTable table = cut.describeTable();
                writer.writeIncrement(cut, table.files());
                addTable(table, previousTables, entries);
            }
            emptyTables.forEach(schema -> addTable(ListedTable.createEmpty(schema), previousTables, entries));
            previousTables.keySet().stream()
                    .filter(tableId -> !tablesById.containsKey(tableId))
                    .forEach(tableId -> dropNumbersByTableId.put(tableId, firstObjectNumber));
            long byteCount = output.getPosition()
                    + entries.stream().mapToLong(Listing.Entry::estimateBytes).sum();
            incrementBytes += byteCount;
            incrementCount++;
            if (incompleteBase != null) {
                long partBytes = Math.max(byteCount + minPartBytes, baseBytes / MAX_BASE_PART_COUNT);
                continueBase(incompleteBase, watermark.isEmpty() ? Long.MAX_VALUE : partBytes, writer, entries);
                baseChangeTimestamp = lastChangeTimestamp;
            }
            if (writer.finishObject()) {
                deletionObjects.add(new DeletionObject(
                        objects.uploadObject(output, term, ObjectName.Kind.DELETIONS), lastChangeTimestamp));
            }
        }
        for (Listing listing : Listing.splitEntries(entries)) {
            listingNames.add(objects.uploadJson(listing, listing.chooseFormatVersion(), term, ObjectName.Kind.LISTING));
        }
        watermark = OptionalLong.of(newWatermark);
    }

    private void addTable(ListedTable table, Map<Integer, ListedTable> previousTables, List<Listing.Entry> entries) {
        tablesById.put(table.schema().id(), table);
        Listing.Entry entry = watermark.isEmpty()
                ? null
                : table.describeChanges(previousTables.get(table.schema().id()));
        if (entry != null) {
            entries.add(entry);
        }
    }

    /** A base has the rows that are deleted at the horizon, so it starts once it can replace all objects of the last one. */
    private boolean needsNewBase(long horizon) {
        return watermark.isEmpty()
                || ((incrementBytes > baseBytes || incrementCount >= MAX_INCREMENT_COUNT)
                        && horizon >= baseChangeTimestamp);
    }

    private void continueBase(
            IncompleteBase base, long partBytes, DeletionObjectWriter writer, List<Listing.Entry> entries)
            throws IOException {
        long startBytes = base.byteCount;
        for (ListedTable table : tablesById.tailMap(base.tableId).values()) {
            if (table.schema().id() != base.tableId) {
                base.tableId = table.schema().id();
                base.rowId = 0;
            }
            if (base.byteCount - startBytes >= partBytes) {
                return;
            }
            RowGroupList files = table.files();
            boolean isFirstPart = base.rowId == 0;
            List<RowGroup> groups = new ArrayList<>();
            int index = files.findFloorIndex(base.rowId);
            for (; index < files.getSize() && base.byteCount - startBytes < partBytes; index++) {
                RowGroup group = files.getGroup(index);
                if (group.getEndRowId() > base.rowId) {
                    groups.add(group);
                    base.byteCount += Listing.Entry.ITEM_BYTES + writer.writeDeletedRows(base.tableId, group);
                    base.rowId = group.getEndRowId();
                }
            }
            Listing.Entry entry = table.describePart(isFirstPart, groups);
            entries.add(entry);
            base.byteCount += entry.estimateBytes() - (long) groups.size() * Listing.Entry.ITEM_BYTES;
            if (index < files.getSize()) {
                return;
            }
        }
        baseBytes = base.byteCount;
        incompleteBase = null;
        deletionObjects.removeIf(object ->
                object.name.number() < base.firstObjectNumber && object.lastChangeTimestamp <= base.firstHorizon);
        listingNames.removeIf(name -> name.number() < base.firstObjectNumber);
        dropNumbersByTableId.values().removeIf(number -> number <= base.firstObjectNumber);
    }
}
