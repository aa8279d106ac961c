package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.DefinitionValidity;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.DefinitionChange;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;

/** Keeps queries off the snapshots at which a source's mirrored rows can differ from the source. */
public final class SnapshotGuard {
    private final ConnectorContext context;

    public SnapshotGuard(ConnectorContext context) {
        this.context = context;
    }

    /** Returns the oldest snapshot at which queries can read the source's rows of a table. */
    long getValidFromMicros(Catalog catalog, int tableId) {
        return catalog.bindings().getOrigin(tableId).validFromMicros().getOrDefault(context.sourceId(), Long.MIN_VALUE);
    }

    /** Makes the tables refuse the snapshots before {@code micros}. It needs the object store only if that changes anything. */
    void raiseValidFrom(Collection<Integer> tableIds, long micros) {
        Catalog catalog = context.catalogs().getCatalog();
        if (tableIds.stream().anyMatch(tableId -> isValidBefore(catalog, tableId, micros))) {
            context.catalogs().update(editor -> raiseValidFrom(editor, tableIds, micros));
        }
    }

    void raiseValidFrom(CatalogEditor editor, Collection<Integer> tableIds, long micros) {
        Catalog catalog = editor.getCatalog();
        for (int tableId : tableIds) {
            if (isValidBefore(catalog, tableId, micros)) {
                TableOrigin.Builder origin = editOrigin(catalog, tableId);
                origin.validFromMicros.put(context.sourceId(), micros);
                editor.putOrigin(tableId, origin.build());
            }
        }
    }

    /** Returns a timestamp after the readings of all DDL that has altered the source's table. */
    public long getLatestChangeMicros(Catalog catalog, int tableId) {
        DefinitionValidity validity =
                catalog.bindings().getOrigin(tableId).validities().get(context.sourceId());
        return Math.max(
                getValidFromMicros(catalog, tableId), validity == null ? Long.MIN_VALUE : validity.latestMicros());
    }

    /**
     * Makes {@code tableIds} refuse the snapshots before {@code micros}, but one with a member of {@code changes} only for
     * the scans that depend on it. {@code before} is the catalog before the edit; see {@link DefinitionChange#raiseValidity}.
     */
    void guardChanges(
            CatalogEditor editor,
            Catalog before,
            Set<Integer> tableIds,
            List<DefinitionChange> changes,
            long micros,
            DefinitionChange.State state) {
        Catalog after = editor.getCatalog();
        Set<Integer> remainingIds = new HashSet<>(tableIds);
        for (DefinitionChange change : changes) {
            int tableId = change.mapping().tableId();
            TableDefinition oldTable = before.tables().get(tableId);
            TableDefinition table = after.tables().get(tableId);
            if (oldTable != null && table != null) {
                DefinitionValidity validity =
                        after.bindings().getOrigin(tableId).getValidity(context.sourceId());
                TableOrigin.Builder origin = editOrigin(after, tableId);
                origin.validities.put(
                        context.sourceId(),
                        change.raiseValidity(validity, oldTable.schema(), table.schema(), micros, state));
                editor.putOrigin(tableId, origin.build());
                remainingIds.remove(tableId);
            }
        }
        raiseValidFrom(editor, remainingIds, micros);
    }

    TableOrigin.Builder editOrigin(Catalog catalog, int tableId) {
        requireUnfinished(catalog);
        return new TableOrigin.Builder(catalog.bindings().getOrigin(tableId), catalog);
    }

    /** FINISH has checked the catalog as it was, and the log takes no further rows. */
    void requireUnfinished(Catalog catalog) {
        SourceDefinition source = catalog.sources().get(context.sourceId());
        if (source != null && source.finished()) {
            throw new CancellationException("the source is finished");
        }
    }

    /** Orders the loss of the tables' rows with FINISH, so that the later of the two fails. It costs at most one snapshot. */
    void announceReloads(Collection<Integer> tableIds) {
        context.catalogs().update(editor -> {
            for (int tableId : tableIds) {
                long micros = getValidFromMicros(editor.getCatalog(), tableId);
                if (micros != TableOrigin.UNSEEN) {
                    raiseValidFrom(editor, List.of(tableId), Math.max(micros, 0) + 1);
                }
            }
        });
    }

    boolean isValidBefore(Catalog catalog, int tableId, long micros) {
        return catalog.tables().containsKey(tableId) && getValidFromMicros(catalog, tableId) < micros;
    }
}
