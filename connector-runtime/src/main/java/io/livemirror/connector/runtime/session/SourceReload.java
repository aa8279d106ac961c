package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedTables;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The steps that precede a new subscription, after which every table of the source is loaded again. */
public final class SourceReload {
    /** The saved offset of a source whose rows no subscription continues. */
    public static final long NO_OFFSET = 0;

    private final ConnectorContext context;
    private final SessionScope scope;
    private final LogWriter log;

    public SourceReload(ConnectorContext context, SessionScope scope, LogWriter log) {
        this.context = context;
        this.scope = scope;
        this.log = log;
    }

    /** Marks every table of {@code state} as loading, at {@link #NO_OFFSET}. The next heartbeat appends that to the log. */
    public void discardRows(MappingState state, long stateId) {
        if (log.getSavedPosition().offset() != NO_OFFSET) {
            new SnapshotGuard(context)
                    .announceReloads(state.tables().values().stream()
                            .map(TableMapping::tableId)
                            .toList());
        }
        for (TableMapping mapping : state.tables().values()) {
            TableDefinition table = context.catalogs().getCatalog().tables().get(mapping.tableId());
            if (table != null) {
                log.getTransaction().beginLoad(table.schema());
            }
        }
        log.commit(new SenderPosition(NO_OFFSET, stateId));
    }

    /**
     * Serves a connector without a subscription, which can start again at once. It discards the rows of {@code savedState}, which is null
     * if the source is new or has lost it, and returns the mappings of the current generation.
     */
    public Map<String, TableMapping> discardTables(
            @Nullable MappingState savedState, ToIntFunction<MappingState> generationReader) throws IOException {
        return discardTables(savedState, generationReader, false);
    }

    /** With {@code keepsOids}, the connector's next tables have the OIDs and column numbers of {@code savedState}, whatever their names. */
    public Map<String, TableMapping> discardTables(
            @Nullable MappingState savedState, ToIntFunction<MappingState> generationReader, boolean keepsOids)
            throws IOException {
        long stateId = log.getSavedPosition().stateId();
        boolean isStateLost = savedState == null && stateId != 0;
        MappingState state = isStateLost ? context.store().findNewestState() : savedState;
        Map<String, TableMapping> mappings = new TreeMap<>();
        if (state != null) {
            int generationCount = context.generation() - generationReader.applyAsInt(state);
            if (generationCount < 0) {
                throw new CancellationException(
                        "this node has not yet loaded the catalog version that reloads the source");
            }
            discardRows(state, stateId);
            state.tables().forEach((name, mapping) -> mappings.put(name, mapping.withNewGeneration(generationCount)));
            if (!keepsOids) {
                discardOids(mappings);
            }
        }
        if (isStateLost) {
            emptyUnmappedTables(mappings);
        }
        return mappings;
    }

    /** A table that was published after {@code state} was written lacks the source's rows too. */
    public void markUnmappedTables(MappingState state, PublishedTables publication) {
        AffectedTables affected =
                new AffectedTables(context.catalogs().getCatalog(), context.sourceId(), state.tables());
        new SnapshotGuard(context).raiseValidFrom(affected.findUnmappedIds(publication), TableOrigin.UNSEEN);
    }

    /** Without this, a session that follows an interruption would take the new subscription for that of the lost state. */
    public void saveReloadStart(long stateId) throws InterruptedException {
        log.getTransaction();
        log.commit(new SenderPosition(NO_OFFSET, stateId));
        log.sendHeartbeat(log.getTimestamp());
        while (log.getSavedPosition().offset() != NO_OFFSET) {
            scope.sleepNanos(context.options().heartbeatIntervalMicros() * 1000);
        }
    }

    /** Removes the source's rows from the tables that only a lost state named. Those still published start to load before the first heartbeat. */
    public void emptyUnmappedTables(Map<String, TableMapping> mappings) {
        Map<Integer, TableDefinition> tables =
                new TreeMap<>(context.catalogs().getCatalog().tables());
        mappings.values().forEach(mapping -> tables.remove(mapping.tableId()));
        // Nothing proves that the next table of such a name is the same one.
        context.catalogs()
                .update(editor -> tables.keySet().stream()
                        .filter(tableId ->
                                editor.getBindings().getOrigin(tableId).findBinding(context.sourceId()) != null)
                        .forEach(tableId -> editor.setBindings(
                                editor.getBindings().withReplacement(tableId, context.sourceId(), 0))));
        for (TableDefinition table : tables.values()) {
            log.getTransaction().beginLoad(table.schema());
            log.getTransaction().endLoad(table.schema());
        }
    }

    /**
     * On another system, an equal OID or column number is a coincidence, and must not count as a rename. The tables are
     * numbered from 1 instead, in the range of the system catalogs, so they match only by name.
     */
    public static void discardOids(Map<String, TableMapping> mappings) {
        int oid = 0;
        for (Map.Entry<String, TableMapping> entry : mappings.entrySet()) {
            entry.setValue(entry.getValue().withOid(++oid));
        }
    }
}
