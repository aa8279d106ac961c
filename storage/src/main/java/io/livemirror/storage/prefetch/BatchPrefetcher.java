package io.livemirror.storage.prefetch;

import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.Prefetch;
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
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the keys of batches in one source's index runs before they are replayed. The results are handed to replay,
 * which then does not read the runs for them. Thread-safe.
 */
public final class BatchPrefetcher {
    /** A search of more keys allocates its scratch space, about 200 bytes per key, for one use. */
    private static final int MAX_REUSED_CODE_COUNT = 8192;

    /** A node has 32 threads that can prefetch, of which few run at once. */
    private static final Queue<KeySearch> IDLE_SEARCHES = new ArrayBlockingQueue<>(6);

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
            List<TableLookups> lookups = new ArrayList<>();
            List<Prefetch> results = new ArrayList<>();
            int codeCount = 0;
            for (ChangeBatch batch : batches) {
                Map<Integer, PrefetchedRows> rowsByTableId = new HashMap<>();
                for (TableChanges changes : batch.tables()) {
                    TableVersion table = pin.findTable(changes.schema().id());
                    if (table != null && table.runs().length > 0) {
                        lookups.add(new TableLookups(table, changes, codeCount));
                        codeCount += lookups.getLast().probes.getProbeCount();
                        rowsByTableId.put(changes.schema().id(), lookups.getLast().results);
                    }
                }
                results.add(createResult(rowsByTableId));
            }
            try (ValueLoader values = new ValueLoader()) {
                KeySearch search = Objects.requireNonNullElseGet(IDLE_SEARCHES.poll(), KeySearch::new);
                search.findRows(lookups, codeCount, getRecentCodes(), values);
                if (codeCount <= MAX_REUSED_CODE_COUNT) {
                    IDLE_SEARCHES.offer(search);
                }
                values.loadValues();
            }
            return results;
        }
    }

    private synchronized RecentCodeFilter getRecentCodes() {
        if (recentCodes == null) {
            recentCodes = new RecentCodeFilter();
        }
        return recentCodes;
    }

    private Prefetch createResult(Map<Integer, PrefetchedRows> rowsByTableId) {
        return () -> rowsByTableId.forEach((tableId, rows) -> {
            TableStore table = tables.findTable(tableId);
            if (table != null) {
                table.setPrefetchedRows(rows);
            }
        });
    }
}
