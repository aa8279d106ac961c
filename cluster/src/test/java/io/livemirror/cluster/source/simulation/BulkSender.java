package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sends transactions of large rows, each row in its own batch, and sends them again until they are saved or refused. It is
 * either a remote sender, or one inside the leader's process like a connector.
 */
final class BulkSender {
    static final int ROW_BYTES = 8 << 10;

    private static final String TABLE_NAME = "document";
    private static final int MAX_BATCHES_PER_STEP = 2;

    final int sourceId;
    long savedSequence;
    LivemirrorException error;
    /** The rows after which the sender sends no more of a transaction, while it stays connected. */
    int maxSentRowCount = Integer.MAX_VALUE;

    int rowBytes = ROW_BYTES;

    private final SimulatedCluster cluster;
    private final boolean isLocal;
    private final List<Integer> rowCounts = new ArrayList<>();
    private final List<Long> timestamps = new ArrayList<>();
    private SimulatedClient client;
    private LocalSession session;
    private ChangeBatchBuilder builder;
    private long sentSequence;
    private int sentRowCount;
    private long heartbeatMicros;
    private boolean isStopped;

    BulkSender(SimulatedCluster cluster, boolean isLocal) {
        this.cluster = cluster;
        this.isLocal = isLocal;
        if (findTable() == null) {
            cluster.updateCatalog(editor -> {
                List<ColumnSchema> columns = List.of(
                        new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                        new ColumnSchema(2, "body", DataType.BYTEA, false, null));
                TableSchema schema = new TableSchema(editor.allocateId(), 1, "public", TABLE_NAME, columns, List.of(1));
                editor.putTable(new TableDefinition(schema, List.of(), 3));
            });
        }
        sourceId = cluster.createSource(true);
        cluster.scheduler.repeat(10 * Scheduler.MILLISECOND, this::advanceSending);
    }

    /** Queues a transaction whose rows take {@code byteCount}. */
    BulkSender addTransaction(long byteCount) {
        rowCounts.add((int) Math.ceilDiv(byteCount, rowBytes));
        timestamps.add(Math.max(heartbeatMicros + 1, cluster.scheduler.getWallMicros() - 10_000_000));
        heartbeatMicros = timestamps.getLast();
        return this;
    }

    boolean isSaved() {
        return savedSequence == rowCounts.size();
    }

    /** Ends the process, which abandons its incomplete transaction. */
    void stop() {
        isStopped = true;
        if (client != null) {
            client.kill(true);
        }
        if (session != null) {
            session.stream.close();
        }
    }

    /** Waits until every transaction is saved, or one is refused. */
    void waitForResult() {
        Invariant.CLUSTER_CONVERGES.check(
                cluster.scheduler.runUntil(() -> isSaved() || error != null, 180 * Scheduler.SECOND),
                () -> "sourceId=%d saves its transactions%n%s".formatted(sourceId, cluster.describeGroups()));
    }

    /** Waits until every transaction is saved, and checks that each serving replica has as many rows as they. */
    void checkSaved() {
        waitForResult();
        Invariant.VALID_DATA_IS_ACCEPTED.check(error == null, () -> error.getMessage());
        long expectedCount = rowCounts.stream().mapToLong(count -> count).sum();
        for (int nodeId : cluster.getPlacement(sourceId).servingNodeIds()) {
            cluster.waitUntil(
                    "nodeId=%d has rowCount=%d of sourceId=%d".formatted(nodeId, expectedCount, sourceId),
                    () -> countRows(cluster.getNode(nodeId).process) == expectedCount);
        }
    }

    private long countRows(SimulatedProcess process) {
        SourceStore store = process == null ? null : process.sourceNode.findStore(sourceId);
        return store == null || store.getWatermark() < heartbeatMicros
                ? -1
                : store.getTableStatistics().stream()
                        .mapToLong(TableStatistics::liveRowCount)
                        .sum();
    }

    private TableSchema findTable() {
        return cluster.getCatalog().tables().values().stream()
                .map(TableDefinition::schema)
                .filter(schema -> schema.name().equals(TABLE_NAME))
                .findFirst()
                .orElse(null);
    }

    private void advanceSending() {
        if (isStopped || error != null || rowCounts.isEmpty()) {
            return;
        }
        if (isLocal) {
            connectToLeader();
        } else if (client == null) {
            client = new SimulatedClient(cluster, sourceId);
            client.eventListener = () -> {
                error = client.error;
                recordSaved(client.savedSequence);
                if (builder == null) {
                    startBuilder(client.createBuilder(savedSequence, 0));
                }
            };
        }
        int batchCount = MAX_BATCHES_PER_STEP * Math.max(1, ROW_BYTES / rowBytes / 64);
        while (builder != null
                && sentSequence < rowCounts.size()
                && sentRowCount < maxSentRowCount
                && batchCount-- > 0) {
            sendRow();
        }
    }

    private void connectToLeader() {
        SimulatedNode leader = cluster.findLeader(sourceId);
        if (session != null && (leader == null || !session.process.equals(leader.process))) {
            session.stream.close();
            session.endSession();
        }
        if (session == null && leader != null) {
            session = new LocalSession(leader.process);
        }
    }

    private void startBuilder(ChangeBatchBuilder created) {
        builder = created;
        sentSequence = savedSequence;
        sentRowCount = 0;
        if (savedSequence > 0) {
            builder.heartbeat(timestamps.get((int) savedSequence - 1));
        }
    }

    private void recordSaved(long sequence) {
        Invariant.SAVED_DATA_SURVIVES.check(
                sequence >= savedSequence, () -> "sourceId=%d sequence=%d".formatted(sourceId, sequence));
        savedSequence = sequence;
    }

    private void sendRow() {
        long timestampMicros = timestamps.get((int) sentSequence);
        if (sentRowCount == 0) {
            builder.beginTransaction(sentSequence + 1, timestampMicros);
        }
        long key = sentSequence << Integer.SIZE | sentRowCount++;
        byte[] body = new byte[rowBytes];
        new SplittableRandom(key).nextBytes(body);
        ChangeRow row = new ChangeRow(findTable());
        row.setLong(0, key);
        row.setBytes(1, body);
        builder.insert(row);
        if (sentRowCount == rowCounts.get((int) sentSequence)) {
            builder.commit();
            builder.heartbeat(timestampMicros);
            sentSequence++;
            sentRowCount = 0;
        }
        builder.flush();
    }

    private final class LocalSession implements IngestListener {
        final SimulatedProcess process;
        final IngestStream stream;

        LocalSession(SimulatedProcess process) {
            this.process = process;
            stream = process.sourceNode.openStream(sourceId, this);
        }

        @Override
        public void onOpened(long sequence, long watermarkMicros) {
            if (equals(session)) {
                recordSaved(sequence);
                startBuilder(new ChangeBatchBuilder(sequence, (_, batch) -> stream.appendBatch(batch)));
            }
        }

        @Override
        public void onSaved(long sequence, long watermarkMicros, long savedBatchCount) {
            savedSequence = Math.max(savedSequence, sequence);
        }

        @Override
        public void onNotLeader(int leaderNodeId) {
            endSession();
        }

        @Override
        public void onRejected(LivemirrorException cause) {
            error = equals(session) ? cause : error;
        }

        void endSession() {
            if (equals(session)) {
                session = null;
                builder = null;
            }
        }
    }
}
