package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableOrigin;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;

/** Keeps queries off the snapshots at which a source's mirrored rows can differ from the source. */
final class SnapshotGuard {
    private final ConnectorContext context;

    SnapshotGuard(ConnectorContext context) {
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
                SourceDefinition source = catalog.sources().get(context.sourceId());
                if (source != null && source.finished()) {
                    throw new CancellationException("the source is finished");
                }
                TableOrigin.Builder origin =
                        new TableOrigin.Builder(catalog.bindings().getOrigin(tableId), catalog);
                origin.validFromMicros.put(context.sourceId(), micros);
                editor.putOrigin(tableId, origin.build());
            }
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

    private boolean isValidBefore(Catalog catalog, int tableId, long micros) {
        return catalog.tables().containsKey(tableId) && getValidFromMicros(catalog, tableId) < micros;
    }
}
