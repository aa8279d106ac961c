package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.protocol.change.ChangeBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Appends a leader's entries during one term, and tracks the state after the last one. */
public final class LogTail {
    private static final int MAX_DECODED_COUNT = 8;

    private final Queue<DecodedBody> decodedBodies = new ArrayDeque<>();
    private final RaftGroup group;
    private final long term;
    private final SourceClock sourceClock;
    private SourceState state;
    private long comparedCatalogVersion;

    private record DecodedBody(long index, ChangeBatch batch) {}

    /** Starts from {@code state}, which follows from the whole of the leader's log. */
    public LogTail(RaftGroup group, SourceState state, int nodeId, LongSupplier horizonMicros) {
        sourceClock = new SourceClock(nodeId, state.progress(), horizonMicros);
        this.group = group;
        this.state = state;
        term = group.getTerm();
    }

    /** Returns whether this member still leads in the term in which the tail was created. */
    public boolean isCurrent() {
        return group.isLeader() && group.getTerm() == term;
    }

    public SourceState getState() {
        return state;
    }

    /** Appends an entry and returns its index. */
    public long append(SourceEntry entry, byte[] body) {
        state = state.apply(entry);
        return group.append(SourceEntryCodec.encode(entry), body);
    }

    /** Logs the differences between the tables of {@code catalog} and those of the log, unless the log's are newer. */
    public void defineTables(Catalog catalog) {
        if (catalog.version() <= Math.max(comparedCatalogVersion, state.catalogVersion())) {
            return;
        }
        comparedCatalogVersion = catalog.version();
        SortedMap<Integer, Integer> versions = new TreeMap<>();
        List<TableSchema> changedSchemas = new ArrayList<>();
        for (TableDefinition table : catalog.tables().values()) {
            TableSchema schema = table.schema();
            versions.put(schema.id(), schema.version());
            if (state.tableVersions().getOrDefault(schema.id(), 0) < schema.version()) {
                changedSchemas.add(schema);
            }
        }
        if (!versions.equals(state.tableVersions()) || catalog.definitionVersion() > state.catalogVersion()) {
            List<Integer> droppedIds = state.tableVersions().keySet().stream()
                    .filter(tableId -> !versions.containsKey(tableId))
                    .toList();
            append(
                    new SourceEntry.Tables(catalog.version(), versions, droppedIds),
                    SourceEntryCodec.encodeSchemas(changedSchemas));
        }
    }

    /** Returns the body of the entry at {@code index} as validation decoded it, or null if that was not kept. */
    public @Nullable ChangeBatch takeDecoded(long index) {
        while (!decodedBodies.isEmpty() && decodedBodies.element().index() <= index) {
            DecodedBody next = decodedBodies.remove();
            if (next.index() == index) {
                return next.batch();
            }
        }
        return null;
    }

    void keepDecoded(long index, @Nullable ChangeBatch batch) {
        if (batch != null && decodedBodies.size() < MAX_DECODED_COUNT) {
            decodedBodies.add(new DecodedBody(index, batch));
        }
    }

    RaftGroup getGroup() {
        return group;
    }

    SourceClock getSourceClock() {
        return sourceClock;
    }

    long getLastIndex() {
        return group.getLog().getLastIndex();
    }

    boolean hasBackpressure() {
        return group.hasBackpressure();
    }
}
