package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RetainedColumns;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.definition.ddl.RetainedColumnEditor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the source's {@link RetainedColumns}. They are marked as outdated before the first batch that passes their DDL, or that
 * commits a change which does not fill them. The catalog orders that with FINISH. They are dropped once the log has saved the DDL.
 * Callers hold the lock.
 */
public final class ColumnRetention {
    private final ConnectorContext context;
    private final FollowedTables tables;

    /**
     * Has the tables whose retained columns agree with all committed changes, with the ids of those columns by their numbers on the
     * source. Only the session that retained a column knows its number.
     */
    private final Map<Integer, Map<Integer, Integer>> columnIdsByTableId = new HashMap<>();

    /** The tables that the open transaction has changed without filling their retained columns. */
    private final Set<Integer> outdatedTableIds = new HashSet<>();

    /** The position of a transaction that is known to follow the drop of all retained columns of a table. */
    private final Map<Integer, Long> dropOffsetsByTableId = new HashMap<>();

    /** A position after the DDL that the mappings follow, or 0 if the stream has passed it. */
    private long untilOffset;

    private long checkedCatalogVersion = -1;
    private Map<Integer, RetainedColumns> entriesByTableId = Map.of();

    ColumnRetention(ConnectorContext context, FollowedTables tables) {
        this.context = context;
        this.tables = tables;
        getEntries().keySet().forEach(tableId -> columnIdsByTableId.put(tableId, new HashMap<>()));
    }

    /** Makes later reconciliations retain the columns that they drop until {@code offset}, or none for 0. */
    public void setUntilOffset(long offset) {
        untilOffset = offset;
    }

    /** Retains the columns of {@code before} that a reconciliation has dropped in {@code editor}. */
    void retainColumns(CatalogEditor editor, Catalog before) {
        if (untilOffset == 0) {
            return;
        }
        editor.getCatalog().tables().forEach((tableId, table) -> {
            TableDefinition former = before.tables().get(tableId);
            if (former != null
                    && former.schema().columns().stream()
                            .anyMatch(column -> table.schema().findColumnIndex(column.id()) < 0)) {
                new RetainedColumnEditor(editor, tableId, context.sourceId()).retainColumns(before, untilOffset);
                dropOffsetsByTableId.remove(tableId);
                RetainedColumns previous =
                        before.bindings().getOrigin(tableId).retainedColumns().get(context.sourceId());
                if (previous == null || previous.columnIds().isEmpty()) {
                    columnIdsByTableId.put(tableId, new HashMap<>());
                    outdatedTableIds.remove(tableId);
                }
                FollowedTable followed = tables.findMirroredTable(tableId);
                Map<Integer, Integer> columnIds = columnIdsByTableId.get(tableId);
                if (followed != null && columnIds != null) {
                    followed.mapping.columnIds().forEach((number, columnId) -> {
                        PublishedColumn column = followed.mapping.source().findColumn(number);
                        if (table.schema().findColumnIndex(columnId) < 0 && column != null && !column.isComputed()) {
                            columnIds.put(number, followed.mapping.findFilledColumnId(number));
                        }
                    });
                }
            }
        });
    }

    /** Returns the mapped or the retained column that the source's column {@code number} fills, or 0. */
    public int findFilledColumnId(TableMapping mapping, int number) {
        int columnId = mapping.findFilledColumnId(number);
        return columnId != 0
                ? columnId
                : columnIdsByTableId.getOrDefault(mapping.tableId(), Map.of()).getOrDefault(number, 0);
    }

    /** {@code decoder} is null unless the change is a streamed row. */
    void recordChange(int tableId, @Nullable ChangeDecoder decoder) {
        if (!columnIdsByTableId.isEmpty() && columnIdsByTableId.containsKey(tableId)) {
            RetainedColumns retained = getEntries().get(tableId);
            if (retained == null || decoder == null || !decoder.fillsColumns(retained.columnIds())) {
                if (outdatedTableIds.add(tableId) && retained != null && followsDrop(tableId, retained, decoder)) {
                    dropOffsetsByTableId.put(tableId, tables.getStreamOffset());
                }
            }
        }
    }

    /** Returns whether the change of {@code decoder} lacks each retained column, although the stream carried them all. */
    private boolean followsDrop(int tableId, RetainedColumns retained, @Nullable ChangeDecoder decoder) {
        return decoder != null
                && retained.outdatedNames().isEmpty()
                && columnIdsByTableId.getOrDefault(tableId, Map.of()).values().containsAll(retained.columnIds())
                && retained.columnIds().stream().noneMatch(columnId -> decoder.fillsColumns(Set.of(columnId)));
    }

    /** Runs before each commit. */
    void recordCommit() {
        if (!outdatedTableIds.isEmpty()) {
            columnIdsByTableId.keySet().removeAll(outdatedTableIds);
            outdatedTableIds.clear();
        }
    }

    /** Runs before each batch. */
    public void prepareBatch() {
        if (getEntries().isEmpty()) {
            return;
        }
        Set<Integer> droppedIds = new HashSet<>();
        Map<Integer, Long> offsetsByTableId = new HashMap<>();
        getEntries().forEach((tableId, retained) -> {
            if (tables.log.getSavedPosition().offset() > retained.untilOffset()
                    || (retained.columnIds().isEmpty() && hasSavedDdl(tableId))) {
                droppedIds.add(tableId);
            } else if (!retained.columnIds().isEmpty()
                    && (!columnIdsByTableId.containsKey(tableId)
                            || tables.log.getPosition().offset() > retained.untilOffset())) {
                offsetsByTableId.put(tableId, dropOffsetsByTableId.getOrDefault(tableId, retained.untilOffset()));
            }
        });
        if (!droppedIds.isEmpty() || !offsetsByTableId.isEmpty()) {
            context.catalogs().update(editor -> {
                new SnapshotGuard(context).requireUnfinished(editor.getCatalog());
                for (int tableId : editor.getCatalog().tables().keySet()) {
                    Long offset = offsetsByTableId.get(tableId);
                    if (offset != null) {
                        new RetainedColumnEditor(editor, tableId, context.sourceId()).markOutdated(offset);
                    } else if (droppedIds.contains(tableId)) {
                        new RetainedColumnEditor(editor, tableId, context.sourceId()).dropColumns();
                    }
                }
            });
            columnIdsByTableId.keySet().removeAll(droppedIds);
            columnIdsByTableId.keySet().removeAll(offsetsByTableId.keySet());
        }
    }

    /** Unlike an offset, the watermark stays comparable if the source moves to another database. */
    private boolean hasSavedDdl(int tableId) {
        return new SnapshotGuard(context)
                        .getLatestChangeMicros(context.catalogs().getCatalog(), tableId)
                <= tables.log.getSavedWatermarkMicros();
    }

    private Map<Integer, RetainedColumns> getEntries() {
        Catalog catalog = context.catalogs().getCatalog();
        if (catalog.version() != checkedCatalogVersion) {
            // FINISH FORCE removes the entries that it restores, and no later batch may reach the log.
            if (!columnIdsByTableId.isEmpty() || !entriesByTableId.isEmpty()) {
                new SnapshotGuard(context).requireUnfinished(catalog);
            }
            checkedCatalogVersion = catalog.version();
            entriesByTableId = new HashMap<>();
            catalog.bindings().origins().forEach((tableId, origin) -> {
                RetainedColumns retained = origin.retainedColumns().get(context.sourceId());
                if (retained != null && catalog.tables().containsKey(tableId)) {
                    entriesByTableId.put(tableId, retained);
                }
            });
        }
        return entriesByTableId;
    }
}
