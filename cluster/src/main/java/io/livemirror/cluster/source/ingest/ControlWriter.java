package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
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
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Logs a leader's control entries in order, each exactly once, for as long as no other member can have led. During an epoch
 * they go through the sender. For the log thread.
 */
public final class ControlWriter {
    final long tenure;

    private final RaftGroup group;
    private final LogTail tail;
    private final Queue<Request> requests = new ArrayDeque<>();
    private int sentCount;

    /** Has the definitions of the log after all requests. */
    private SourceState definitions;

    private long comparedCatalogVersion;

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

    /** Submits what {@code catalog} says of the tables and of this source, unless the log knows more. */
    void submitDefinitions(Catalog catalog) {
        if (catalog.version() <= comparedCatalogVersion) {
            return;
        }
        comparedCatalogVersion = catalog.version();
        if (catalog.version() > definitions.catalogVersion()) {
            submitTables(catalog);
        }
        SourceDefinition source = catalog.sources().get(group.getGroupId());
        if (source != null && source.finished() && !definitions.finished()) {
            submitEntry(new SourceEntry.Finish(), LogEntry.NO_BYTES, _ -> {});
        }
    }

    private void submitTables(Catalog catalog) {
        SortedMap<Integer, Integer> versions = new TreeMap<>();
        List<TableSchema> changedSchemas = new ArrayList<>();
        for (TableDefinition table : catalog.tables().values()) {
            TableSchema schema = table.schema();
            versions.put(schema.id(), schema.version());
            if (definitions.tableVersions().getOrDefault(schema.id(), 0) < schema.version()) {
                changedSchemas.add(schema);
            }
        }
        if (!versions.equals(definitions.tableVersions())
                || catalog.definitionVersion() > definitions.catalogVersion()) {
            List<Integer> droppedIds = definitions.tableVersions().keySet().stream()
                    .filter(tableId -> !versions.containsKey(tableId))
                    .toList();
            submitEntry(
                    new SourceEntry.Tables(catalog.version(), versions, droppedIds),
                    SourceEntryCodec.encodeSchemas(changedSchemas),
                    _ -> {});
        }
    }
}
