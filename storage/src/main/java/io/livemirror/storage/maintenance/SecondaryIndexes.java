package io.livemirror.storage.maintenance;

import io.livemirror.storage.IndexProgress;
import io.livemirror.storage.IndexResources;
import io.livemirror.storage.IndexedColumns;
import io.livemirror.storage.secondary.ColumnCoder;
import io.livemirror.storage.secondary.LocalIndex;
import io.livemirror.storage.secondary.PrimaryKeyCoder;
import io.livemirror.storage.secondary.RowCoder;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.SourceContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Gives each secondary index of one store a builder. Indexes with equal columns share one. Thread-safe. */
public final class SecondaryIndexes implements AutoCloseable {
    private static final long KEY_INDEX_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SourceContext context;
    private final Map<Integer, Long> keyLookupNanosByTableId = new TreeMap<>();
    private final Map<Key, SecondaryIndexBuilder> builders = new LinkedHashMap<>();
    private boolean isClosed;

    private record Key(int tableId, RowCoder coder) {
        Key(IndexedColumns index) {
            this(index.table().id(), ColumnCoder.create(index.table(), index.columnIds()));
        }
    }

    /** The arguments of {@link SecondaryIndexBuilder#startJobs}. */
    private record Demand(int schemaVersion, long firstRowId) {}

    public SecondaryIndexes(SourceContext context) {
        this.context = context;
    }

    /** See {@link io.livemirror.storage.SourceStore#maintainIndexes}. */
    public int maintainIndexes(List<IndexedColumns> indexes, IndexResources resources) {
        Map<Key, Demand> demands = new LinkedHashMap<>();
        indexes.forEach(
                index -> demands.put(new Key(index), new Demand(index.table().version(), 0)));
        addKeyDemands(demands);
        retainBuilders(demands.keySet()).forEach((key, builder) -> {
            Demand demand = Objects.requireNonNull(demands.get(key));
            builder.startJobs(demand.schemaVersion, demand.firstRowId, resources);
        });
        return demands.size();
    }

    private void addKeyDemands(Map<Key, Demand> demands) {
        long nowNanos = context.clock().getMonotonicNanos();
        context.snapshots()
                .getIndexes()
                .takeLookedUpTableIds()
                .forEach(tableId -> keyLookupNanosByTableId.put(tableId, nowNanos));
        keyLookupNanosByTableId.values().removeIf(lookupNanos -> nowNanos - lookupNanos > KEY_INDEX_RETENTION_NANOS);
        for (int tableId : keyLookupNanosByTableId.keySet()) {
            TableVersion table = context.snapshots().findCurrentTable(tableId);
            if (table != null) {
                demands.put(
                        new Key(tableId, new PrimaryKeyCoder(table.keyCoder())),
                        new Demand(Integer.MAX_VALUE, table.coveredEndRowId()));
            }
        }
    }

    public synchronized IndexProgress getProgress(IndexedColumns index) {
        SecondaryIndexBuilder builder = builders.get(new Key(index));
        return builder == null ? IndexProgress.UNSTARTED : builder.getProgress();
    }

    private synchronized Map<Key, SecondaryIndexBuilder> retainBuilders(Set<Key> keys) {
        builders.forEach((key, builder) -> {
            if (!keys.contains(key)) {
                builder.index.close();
            }
        });
        builders.values().removeIf(builder -> builder.index.isClosed());
        Map<Integer, List<LocalIndex>> indexesByTableId = new HashMap<>();
        for (Key key : isClosed ? Set.<Key>of() : keys) {
            indexesByTableId
                    .computeIfAbsent(key.tableId, _ -> new ArrayList<>())
                    .add(builders.computeIfAbsent(key, _ -> new SecondaryIndexBuilder(context, key.tableId, key.coder))
                            .index);
        }
        context.snapshots().getIndexes().publishIndexes(indexesByTableId);
        return new LinkedHashMap<>(builders);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        retainBuilders(Set.of());
    }
}
