package io.livemirror.storage.prefetch;

import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.Prefetch;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.PrefetchedRows;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the keys of batches in one source's index runs before they are replayed. All lookups advance in rounds, and
 * the disk reads of a round are in flight together. The rows that are found are handed to replay, which then
 * does not read the runs for them. Thread-safe.
 */
public final class BatchPrefetcher {
    private final SourceContext context;
    private final SourceTables tables;
    private @Nullable RecentCodeFilter recentCodes;

    public BatchPrefetcher(SourceContext context, SourceTables tables) {
        this.context = context;
        this.tables = tables;
    }

    /** Returns one result per batch. */
    public List<Prefetch> prefetchBatches(List<ChangeBatch> batches) {
        // The pin keeps the runs and the files open.
        try (Pin pin = context.snapshots().pinSnapshot(context.snapshots().getWatermark())) {
            if (pin == null) {
                return Collections.nCopies(batches.size(), () -> {});
            }
            List<List<TableLookups>> lookupsByBatch =
                    batches.stream().map(batch -> createLookups(pin, batch)).toList();
            loadRows(lookupsByBatch.stream().flatMap(List::stream).toList());
            return lookupsByBatch.stream().map(this::createResult).toList();
        }
    }

    private synchronized RecentCodeFilter getRecentCodes() {
        if (recentCodes == null) {
            recentCodes = new RecentCodeFilter();
        }
        return recentCodes;
    }

    private List<TableLookups> createLookups(Pin pin, ChangeBatch batch) {
        List<TableLookups> lookups = new ArrayList<>();
        for (TableChanges changes : batch.tables()) {
            TableVersion table = pin.findTable(changes.schema().id());
            if (table != null && table.runs().length > 0) {
                lookups.add(new TableLookups(table, changes, getRecentCodes()));
            }
        }
        return lookups;
    }

    private void loadRows(List<TableLookups> tableLookups) {
        PageLoader pages = new PageLoader();
        List<KeyLookup> pending = new ArrayList<>();
        tableLookups.forEach(table -> pending.addAll(table.lookups));
        while (!pending.isEmpty()) {
            pending.removeIf(lookup -> lookup.advanceLookup(pages));
            pages.waitForRanges();
        }
        try (ValueLoader values = new ValueLoader()) {
            tableLookups.forEach(table -> table.collectValues(values));
            values.loadValues();
        }
    }

    private Prefetch createResult(List<TableLookups> tableLookups) {
        Map<Integer, PrefetchedRows> rowsByTableId = new HashMap<>();
        tableLookups.forEach(table -> rowsByTableId.put(table.changes.schema().id(), table.collectRows()));
        return () -> rowsByTableId.forEach((tableId, rows) -> {
            TableStore table = tables.findTable(tableId);
            if (table != null) {
                table.setPrefetchedRows(rows);
            }
        });
    }
}
