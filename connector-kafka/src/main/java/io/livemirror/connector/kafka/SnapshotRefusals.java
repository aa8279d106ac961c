package io.livemirror.connector.kafka;

import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps queries off the snapshots of a table whose rows are in doubt, and undoes that if they prove right. Otherwise each new partition
 * would end the table's named snapshots and cursors. A refusal stays if its session ends first.
 */
final class SnapshotRefusals {
    /** The table's {@link TableOrigin#validFromMicros} before and since the refusal. */
    private record Refusal(TableMapping mapping, long oldMicros, long newMicros) {}

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final Map<FollowedTable, Refusal> refusals = new HashMap<>();

    SnapshotRefusals(ConnectorContext context, FollowedTables tables) {
        this.context = context;
        this.tables = tables;
    }

    void refuseEarlierSnapshots(FollowedTable table, long micros) {
        Refusal previous = refusals.remove(table);
        long oldMicros =
                previous != null && isOnlyCause(table, previous) ? previous.oldMicros : getValidFromMicros(table);
        tables.refuseEarlierSnapshots(table, micros);
        if (table.getMapping().isLoaded()) {
            refusals.put(table, new Refusal(table.getMapping(), oldMicros, getValidFromMicros(table)));
        }
    }

    void keepRefusal(FollowedTable table) {
        refusals.remove(table);
    }

    void undoRefusal(FollowedTable table) {
        Refusal refusal = refusals.remove(table);
        if (refusal == null || refusal.oldMicros == refusal.newMicros || !isOnlyCause(table, refusal)) {
            return;
        }
        int tableId = table.getMapping().tableId();
        context.catalogs().update(editor -> {
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(editor.getCatalog().bindings().getOrigin(tableId), editor.getCatalog());
            if (origin.validFromMicros.replace(context.sourceId(), refusal.newMicros, refusal.oldMicros)) {
                editor.putOrigin(tableId, origin.build());
            }
        });
    }

    /** A change of the table's definition can rely on the refusal, without raising it. */
    private boolean isOnlyCause(FollowedTable table, Refusal refusal) {
        return table.getMapping().equals(refusal.mapping) && getValidFromMicros(table) == refusal.newMicros;
    }

    private long getValidFromMicros(FollowedTable table) {
        return context.catalogs()
                .getCatalog()
                .bindings()
                .getOrigin(table.getMapping().tableId())
                .validFromMicros()
                .getOrDefault(context.sourceId(), Long.MIN_VALUE);
    }
}
