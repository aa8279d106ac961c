package io.livemirror.query;

import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.log.wal.Fields;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.TableState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens the sources of a fragment on a scan worker. Replicas hold the pins, and list the parts that the fragment's scans can need. */
final class RemotePins {
    private final FragmentAssignment assignment;
    private final Map<Integer, PinClient.Session> sessionsByNodeId = new LinkedHashMap<>();
    /** In the order in which each table is scanned. */
    private final Map<Integer, List<ListedPart>> partsByTableId = new HashMap<>();

    private final Map<Integer, Map<Integer, List<RowGroupView>>> viewsBySourceId = new HashMap<>();
    private final List<Runnable> closeActions = new ArrayList<>();

    /** {@code partIndex} identifies {@code part} in the requests of {@code session}. */
    record ListedPart(PinClient.Session session, int partIndex, RemotePart part) {}

    private RemotePins(FragmentAssignment assignment) {
        this.assignment = assignment;
    }

    /** Blocks a thread of {@code task} until the replicas have listed the parts, or throws a {@link FragmentFailure}. */
    static PinRegistry.PinnedSources pinSources(
            FragmentAssignment assignment,
            Fragment fragment,
            PinClient client,
            WorkerCache cache,
            QueryTask task,
            OperatorContext context) {
        RemotePins pins = new RemotePins(assignment);
        List<TableScan> scans = FragmentRunner.listScans(fragment.plan());
        try {
            pins.openSessions(scans, client, task).forEach(pins::listParts);
            pins.partsByTableId.forEach((tableId, parts) -> pins.createViews(
                    parts,
                    new RemoteVisibility(parts, fragment.isResumable(), context),
                    new RemoteColumns(parts, listColumnIds(scans, tableId), cache)));
            return pins.createSources();
        } catch (RuntimeException | Error e) {
            pins.closeActions.forEach(Runnable::run);
            throw e;
        }
    }

    private static List<Integer> listColumnIds(List<TableScan> scans, int tableId) {
        return scans.stream()
                .filter(scan -> scan.table().id() == tableId)
                .flatMap(scan -> scan.columnIds().stream())
                .filter(columnId -> columnId != TableScan.SOURCE_COLUMN_ID)
                .distinct()
                .toList();
    }

    private Map<PinClient.Session, PinClient.Request> openSessions(
            List<TableScan> scans, PinClient client, QueryTask task) {
        byte[] encodedScans = FragmentCodec.encodeValue(new PlanNode.UnionAll(List.copyOf(scans)));
        Map<Integer, List<FragmentAssignment.Source>> sourcesByNodeId = new LinkedHashMap<>();
        for (FragmentAssignment.Source source : assignment.sources()) {
            sourcesByNodeId
                    .computeIfAbsent(source.replicaNodeId(), _ -> new ArrayList<>())
                    .add(new FragmentAssignment.Source(
                            source.id(), source.name(), 0, source.stripes(), FragmentAssignment.OWN_REPLICA));
        }
        Map<PinClient.Session, PinClient.Request> requests = new LinkedHashMap<>();
        sourcesByNodeId.forEach((nodeId, sources) -> {
            PinClient.Session session =
                    client.createSession(nodeId, sources.getFirst().id(), task);
            sessionsByNodeId.put(nodeId, session);
            closeActions.add(session::close);
            ByteBuffer encoded = new FragmentAssignment(
                            assignment.snapshotId(), assignment.timestamps(), sources, List.of())
                    .encodeAssignment();
            ByteBuffer body = ByteBuffer.allocate(encoded.remaining() + Integer.BYTES + encodedScans.length)
                    .put(encoded);
            Fields.putBytes(body, encodedScans);
            requests.put(session, session.sendRequest(MessageType.PIN_OPEN, body.flip()));
        });
        return requests;
    }

    private void listParts(PinClient.Session session, PinClient.Request openRequest) {
        int partCount = 0;
        for (PinClient.Request request = openRequest; request != null; ) {
            ByteBuffer page = request.waitForReply();
            request = page.get() == 0 ? null : session.sendRequest(MessageType.PIN_LIST, ByteBuffer.allocate(0));
            while (page.hasRemaining()) {
                RemotePart part = RemotePart.readFrom(page);
                partsByTableId
                        .computeIfAbsent(part.tableId(), _ -> new ArrayList<>())
                        .add(new ListedPart(session, partCount++, part));
            }
        }
    }

    private void createViews(List<ListedPart> parts, RemoteVisibility visibility, RemoteColumns columns) {
        closeActions.add(columns::close);
        for (int position = 0; position < parts.size(); position++) {
            RemotePart part = parts.get(position).part;
            viewsBySourceId
                    .computeIfAbsent(part.sourceId(), _ -> new HashMap<>())
                    .computeIfAbsent(part.tableId(), _ -> new ArrayList<>())
                    .add(new View(part, position, visibility, columns));
        }
    }

    private PinRegistry.PinnedSources createSources() {
        PinRegistry.PinnedSources pinned = new PinRegistry.PinnedSources(
                new ArrayList<>(), new ConcurrentHashMap<>(), () -> closeActions.forEach(Runnable::run));
        for (FragmentAssignment.Source source : assignment.sources()) {
            PinClient.Session session = Objects.requireNonNull(sessionsByNodeId.get(source.replicaNodeId()));
            SnapshotPin pin = new RemotePin(
                    assignment.timestamps().getMicros(source.id()),
                    viewsBySourceId.getOrDefault(source.id(), Map.of()));
            // The replica has applied the stripes to the bitmaps.
            pinned.sources().add(new PinnedSource(source.id(), source.name(), pin));
            pinned.openPinsBySourceId()
                    .put(source.id(), new PinResult.Pinned(pin, () -> session.finishSource(source.id())));
        }
        return pinned;
    }

    /** {@code position} is the index of {@code part} among those of its table. */
    private record View(RemotePart part, int position, RemoteVisibility visibility, RemoteColumns columns)
            implements RowGroupView {
        @Override
        public int getRowCount() {
            return part.rowCount();
        }

        @Override
        public int findNextRow(int fromRow) {
            return Math.max(fromRow, part.firstRow());
        }

        @Override
        public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
            visibility.copyWords(position, firstWordIndex, wordCount, target);
        }

        @Override
        public RowGroupReader openReader() {
            return columns.openReader(position);
        }

        @Override
        public long[] getRowIds(int[] rowIndexes) {
            throw new IllegalStateException("a scan worker has no row ids");
        }
    }

    /** The replica has checked the states of the tables. */
    private record RemotePin(long timestampMicros, Map<Integer, List<RowGroupView>> viewsByTableId)
            implements SnapshotPin {
        @Override
        public long getTimestamp() {
            return timestampMicros;
        }

        @Override
        public TableState getTableState(int tableId) {
            return TableState.READY;
        }

        @Override
        public List<RowGroupView> getRowGroups(int tableId) {
            return viewsByTableId.getOrDefault(tableId, List.of());
        }

        @Override
        public List<RowGroupView> findRowGroups(int tableId, Batch keys) {
            return getRowGroups(tableId);
        }

        @Override
        public @Nullable TableHistory findHistory(int tableId) {
            throw new IllegalStateException("a scan worker has no history of tableId=" + tableId);
        }

        @Override
        public void close() {}
    }
}
