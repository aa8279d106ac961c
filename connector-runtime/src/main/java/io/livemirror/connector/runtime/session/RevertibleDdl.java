package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RowMask;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.ddl.TypeWidening;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maintains {@link TableOrigin#revertMicros} for DDL that was read ahead of the stream. The entries are removed before the
 * first batch that can have the DDL's transaction or one of its effects (journal/bugs/h7-forced-finish.md). Callers hold the lock.
 */
public final class RevertibleDdl {
    /** The position in the stream of a reading of the database's catalog. */
    public interface ReadingPosition {
        boolean includesTransaction(long transactionId);

        /** Returns whether the reading follows the commit or the heartbeat at {@code offset} with the time {@code micros}. */
        boolean followsBoundary(long offset, long micros);
    }

    private final ConnectorContext context;

    /** A reading before the DDL that includes all streamed transactions, or null if the next batch ends the entries. */
    private @Nullable ReadingPosition precedingVersion;

    private long checkedCatalogVersion = -1;
    private boolean hasEntries;

    RevertibleDdl(ConnectorContext context) {
        this.context = context;
    }

    /** Prepares for DDL that {@code version} lacks, and that the stream has not reached. */
    public void beginDdl(ReadingPosition version) {
        if (!hasEntries()) {
            precedingVersion = version;
        }
    }

    /**
     * Updates the entries after a reconciliation has edited {@code before}. It adds some only if {@code isAhead}, and for
     * the tables that were valid at the source's watermark {@code micros}.
     */
    void updateEntries(CatalogEditor editor, Catalog before, boolean isAhead, long micros) {
        Catalog after = editor.getCatalog();
        int sourceId = context.sourceId();
        // The rows of a removed table can have moved to any table that the edit alters.
        boolean removesTable =
                !after.tables().keySet().containsAll(before.tables().keySet());
        after.bindings().origins().forEach((tableId, origin) -> {
            TableOrigin old = before.bindings().getOrigin(tableId);
            if (origin.equals(old)) {
                return;
            }
            // The snapshots that needed a mask which the edit has ended or discarded stay invalid.
            List<RowMask> endedMasks = old.masks().stream()
                    .filter(mask ->
                            mask.sourceId() == sourceId && !origin.masks().contains(mask))
                    .toList();
            long oldMicros = endedMasks.stream()
                    .mapToLong(RowMask::untilMicros)
                    .reduce(old.validFromMicros().getOrDefault(sourceId, Long.MIN_VALUE), Math::max);
            TableOrigin.Builder builder = new TableOrigin.Builder(origin, after);
            boolean isRaised = !Objects.equals(
                    old.validFromMicros().get(sourceId),
                    origin.validFromMicros().get(sourceId));
            if (!keepsStoredRows(before, after, tableId)
                    || (isRaised && (removesTable || !keepsNames(old, origin)))
                    || (builder.revertMicros.containsKey(sourceId) && !endedMasks.isEmpty())) {
                builder.revertMicros.remove(sourceId);
            } else if (isAhead
                    && oldMicros <= micros
                    && origin.validFromMicros().getOrDefault(sourceId, Long.MIN_VALUE) > micros) {
                builder.revertMicros.putIfAbsent(sourceId, oldMicros);
            }
            editor.putOrigin(tableId, builder.build());
        });
    }

    /** Records that the log's next batch can differ from the source's transactions. */
    void recordEffect() {
        precedingVersion = null;
    }

    public void recordTransaction(long transactionId) {
        if (precedingVersion != null && !precedingVersion.includesTransaction(transactionId)) {
            recordEffect();
        }
    }

    public void recordBoundary(long offset, long micros) {
        if (precedingVersion != null && !precedingVersion.followsBoundary(offset, micros)) {
            recordEffect();
        }
    }

    /** Runs before each batch. The catalog orders it with FINISH, so no effect of reverted DDL reaches the log. */
    public void prepareBatch() {
        if (precedingVersion == null && hasEntries()) {
            context.catalogs().update(editor -> {
                Catalog catalog = editor.getCatalog();
                catalog.bindings().origins().keySet().forEach(tableId -> {
                    TableOrigin.Builder origin = new SnapshotGuard(context).editOrigin(catalog, tableId);
                    if (origin.revertMicros.remove(context.sourceId()) != null) {
                        editor.putOrigin(tableId, origin.build());
                    }
                });
            });
        }
    }

    private boolean hasEntries() {
        Catalog catalog = context.catalogs().getCatalog();
        if (catalog.version() != checkedCatalogVersion) {
            checkedCatalogVersion = catalog.version();
            hasEntries = catalog.bindings().origins().values().stream()
                    .anyMatch(origin -> origin.revertMicros().containsKey(context.sourceId()));
        }
        return hasEntries;
    }

    /** Returns whether the source's rows were complete under {@code before}, and have the same meaning under {@code after}. */
    private boolean keepsStoredRows(Catalog before, Catalog after, int tableId) {
        TableOrigin old = before.bindings().getOrigin(tableId);
        TableOrigin origin = after.bindings().getOrigin(tableId);
        TableBinding binding = old.findBinding(context.sourceId());
        TableDefinition oldTable = before.tables().get(tableId);
        TableDefinition table = after.tables().get(tableId);
        return (binding == null
                        || binding.problem() == null
                        || old.revertMicros().containsKey(context.sourceId()))
                && origin.formerTableIds().equals(old.formerTableIds())
                && oldTable != null
                && (table == null || keepsValues(oldTable.schema(), table.schema()));
    }

    /** Returns whether each of the source's names stands for the same stored values in both origins. */
    private boolean keepsNames(TableOrigin old, TableOrigin origin) {
        TableBinding oldBinding = old.findBinding(context.sourceId());
        TableBinding binding = origin.findBinding(context.sourceId());
        if (oldBinding == null || binding == null) {
            return !old.awaitedSourceIds().contains(context.sourceId());
        }
        return oldBinding.name().equals(binding.name())
                && oldBinding.columns().size() == binding.columns().size()
                && binding.columns().stream()
                        .allMatch(column -> oldBinding.findColumnId(column.name()) == column.columnId());
    }

    private static boolean keepsValues(TableSchema before, TableSchema after) {
        return before.columns().stream().allMatch(column -> {
            int index = after.findColumnIndex(column.id());
            return index < 0
                    || TypeWidening.keepsText(
                            column.type(), after.columns().get(index).type());
        });
    }
}
