package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.entry.Epoch;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs a leader's control entries in order, each exactly once, for as long as no other member can have led. During an epoch
 * they go through the sender. For the log thread.
 */
public final class ControlWriter {
    /** Every source logs a large DDL transaction at the same time, and each entry is copied for each member. */
    private static final int MAX_TABLES_BODY_BYTES = 128 << 10;

    final long tenure;

    private final RaftGroup group;
    private final LogTail tail;
    private final Queue<Request> requests = new ArrayDeque<>();
    /** The log's state does not say which definitions compare keys by value, so each tenure logs those once. */
    private final Set<Integer> valueComparedTableIds = new HashSet<>();

    private int sentCount;

    /** Has the definitions of the log after all requests. */
    private SourceState definitions;

    private long comparedCatalogVersion;
    /** The last Tables entry that this writer has submitted, or {@link Long#MAX_VALUE} until it is in the log. */
    private long tablesIndex;

    private boolean isSplitting;
    private boolean hasPendingDefinitions;
    private boolean isFinishPending;
    /** The state at which replay has found no table loading or missing data, or null if its last check found one. */
    private @Nullable SourceState completeState;

    private record Request(ControlToken token, LongConsumer indexListener) {}

    ControlWriter(RaftGroup group, LogTail tail) {
        this.group = group;
        this.tail = tail;
        tenure = group.getTenure();
        definitions = tail.getState();
    }

    /** Queues an entry. {@code indexListener} receives its index once it is in this member's log. */
    public void submitEntry(SourceEntry entry, byte[] body, LongConsumer indexListener) {
        definitions = definitions.apply(entry);
        requests.add(new Request(new ControlToken(entry, body), indexListener));
    }

    boolean hasRequests() {
        return !requests.isEmpty();
    }

    /** Returns whether a queued entry commits a checkpoint, or is needed to start one. */
    boolean hasCheckpointRequest() {
        return requests.stream().anyMatch(request -> request.token().entry().controlsCheckpoints());
    }

    void completeRequest(long index) {
        sentCount = Math.max(0, sentCount - 1);
        requests.remove().indexListener().accept(index);
    }

    /** Appends the entries. No epoch of a remote sender may be open. */
    void appendEntries() {
        while (!requests.isEmpty()) {
            ControlToken token = requests.element().token();
            tail.appendEntry(token.entry(), token.body());
        }
    }

    /** Sends the new entries to the open epoch's sender, or all of them if {@code repeats}. */
    void sendEntries(RemoteStream stream, boolean repeats) {
        Epoch epoch = tail.getState().epoch();
        int requestCount = 0;
        for (Request request : requests) {
            long controlNumber = epoch.controlCount() + ++requestCount;
            if (repeats || requestCount > sentCount) {
                stream.sendMessage(new StreamMessage.Control(
                        epoch.open().epochId(), controlNumber, request.token().encode(epoch.open(), controlNumber)));
            }
        }
        sentCount = requestCount;
    }

    /** Submits what {@code catalog} says of the tables and of this source, unless the log knows more. It can take several calls. */
    void submitDefinitions(Catalog catalog) {
        if (catalog.version() <= comparedCatalogVersion) {
            return;
        }
        hasPendingDefinitions = catalog.version() > definitions.catalogVersion() && !trySubmitTables(catalog);
        if (hasPendingDefinitions) {
            return;
        }
        comparedCatalogVersion = catalog.version();
        SourceDefinition source = catalog.sources().get(group.getGroupId());
        isFinishPending = source != null && source.finished() && !definitions.finished();
        // The catalog orders FINISH with the loads of a connector, but not with those of another sender.
        if (source != null && source.origin() != null && isFinishPending) {
            submitFinish();
        }
    }

    /** Returns whether the catalog's FINISH waits until the source's tables are complete at the end of its log. */
    public boolean isFinishPending() {
        return isFinishPending;
    }

    /** Records whether all tables were complete when replay had reached {@code state}. */
    public void recordTableCheck(SourceState state, boolean isComplete) {
        completeState = isComplete ? state : null;
        group.markChanged();
    }

    /** Returns whether the log must take no transaction, so that replay reaches its end and the pending FINISH can follow. */
    boolean blocksTransactions() {
        return isFinishPending && completeState != null;
    }

    /** Submits the pending FINISH if the tables were complete after the log's last transaction. No epoch of a remote sender may be open. */
    void trySubmitFinish() {
        if (isFinishPending
                && completeState != null
                && completeState.progress().sequence()
                        == tail.getState().progress().sequence()) {
            submitFinish();
        }
    }

    private void submitFinish() {
        isFinishPending = false;
        submitEntry(new SourceEntry.Finish(), LogEntry.NO_BYTES, _ -> {});
    }

    /** Returns whether the catalog has definitions that have not been submitted. */
    boolean hasPendingDefinitions() {
        return hasPendingDefinitions;
    }

    /**
     * Submits at most one entry, and returns whether the log then has the definitions of {@code catalog}. While the previous
     * one is not committed, or the headers need a checkpoint, the changes of later statements accumulate for a single entry.
     */
    private boolean trySubmitTables(Catalog catalog) {
        if (group.getCommitIndex() < tablesIndex
                || group.getLog().hasExcessHeaders()
                || (isSplitting && group.hasBackpressure())) {
            return false;
        }
        if (hasLaterDefinitions(catalog)) {
            return false;
        }
        SortedMap<Integer, Integer> versions = new TreeMap<>();
        List<TableSchema> changedSchemas = new ArrayList<>();
        boolean comparesKeysByValue = comparesKeysByValue(catalog);
        for (TableDefinition table : catalog.tables().values()) {
            TableSchema schema = comparesKeysByValue ? table.schema().withKeysComparedByValue() : table.schema();
            versions.put(schema.id(), schema.version());
            if (definitions.tableVersions().getOrDefault(schema.id(), 0) < schema.version()
                    || (schema.comparesKeysByValue() && !valueComparedTableIds.contains(schema.id()))) {
                changedSchemas.add(schema);
            }
        }
        if (changedSchemas.isEmpty()
                && versions.equals(definitions.tableVersions())
                && catalog.definitionVersion() <= definitions.catalogVersion()) {
            return true;
        }
        SourceEntryCodec.EncodedSchemas encoded = SourceEntryCodec.encodeSchemas(changedSchemas, MAX_TABLES_BODY_BYTES);
        isSplitting = encoded.schemaCount() < changedSchemas.size();
        List<TableSchema> schemas = changedSchemas.subList(0, encoded.schemaCount());
        boolean hasValueKeys = schemas.stream().anyMatch(TableSchema::comparesKeysByValue);
        SourceEntry.Tables entry = isSplitting
                ? createPartialEntry(schemas, hasValueKeys)
                : new SourceEntry.Tables(
                        catalog.version(),
                        versions,
                        definitions.tableVersions().keySet().stream()
                                .filter(tableId -> !versions.containsKey(tableId))
                                .toList(),
                        hasValueKeys);
        schemas.stream()
                .filter(TableSchema::comparesKeysByValue)
                .forEach(schema -> valueComparedTableIds.add(schema.id()));
        tablesIndex = Long.MAX_VALUE;
        submitEntry(entry, encoded.body(), index -> tablesIndex = index);
        return !isSplitting;
    }

    /**
     * A connector's database names each key by its stored bytes, and under its own locale it can hold two keys that the mirror
     * calls equal.
     */
    private boolean comparesKeysByValue(Catalog catalog) {
        SourceDefinition source = catalog.sources().get(group.getGroupId());
        return source != null && source.origin() == null;
    }

    /** A DDL statement returns once the log has its catalog version, so only the last entry may name that. */
    private SourceEntry.Tables createPartialEntry(List<TableSchema> schemas, boolean hasValueKeys) {
        SortedMap<Integer, Integer> versions = new TreeMap<>(definitions.tableVersions());
        schemas.forEach(schema -> versions.put(schema.id(), schema.version()));
        return new SourceEntry.Tables(definitions.catalogVersion(), versions, List.of(), hasValueKeys);
    }

    /** Returns whether an earlier leader has logged a part of a catalog that is newer than {@code catalog}. */
    private boolean hasLaterDefinitions(Catalog catalog) {
        return definitions.tableVersions().keySet().stream()
                .anyMatch(tableId -> isLoggedAhead(definitions, catalog, tableId));
    }

    /** Returns whether the log, which has {@code state}, knows a later definition of the table than {@code catalog}. */
    static boolean isLoggedAhead(SourceState state, Catalog catalog, int tableId) {
        TableDefinition table = catalog.tables().get(tableId);
        return table == null
                ? tableId >= catalog.nextId() && state.tableVersions().containsKey(tableId)
                : state.tableVersions().getOrDefault(tableId, 0)
                        > table.schema().version();
    }
}
