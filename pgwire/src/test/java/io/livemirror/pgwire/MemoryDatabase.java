package io.livemirror.pgwire;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.DatabaseSession;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.SourceDatabase;
import io.livemirror.connector.runtime.session.SourceReload;
import io.livemirror.core.time.Clock;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * A database with one table, {@code item (id, amount)}, for {@link MemoryConnector}. Like MySQL, it has a log of named files,
 * and reading its clock writes nothing. Thread-safe.
 */
final class MemoryDatabase implements SourceDatabase {
    /** The offset {@code baseOffset} is the start of the log file {@code fileName}. */
    record Checkpoint(String fileName, long baseOffset, int generation) implements SourceCheckpoint {}

    /** {@code body} has the old id, the new id and the amount. A loaded row has the same format. */
    record Change(byte type, ByteBuffer body) {}

    record Transaction(long id, long micros, List<Change> changes) {}

    /** The rest of a file. {@code nextFileName} is null for the last, which then has all transactions up to {@code micros}. */
    record LogTail(List<Transaction> transactions, String nextFileName, long micros) {}

    record Snapshot(TreeMap<Long, Long> amountsById, long lastTransactionId) {}

    /** Whether a whole copy fails, which leaves only the load in chunks. */
    volatile boolean failsSplits;

    final AtomicLong chunkCount = new AtomicLong();
    private final TreeMap<Long, Long> amountsById = new TreeMap<>();
    private final TreeMap<String, List<Transaction>> filesByName = new TreeMap<>(Map.of("log", new ArrayList<>()));
    private long lastTransactionId;
    private long clockMicros;
    private volatile SessionScope sessionScope;

    MemoryDatabase(int rowCount, long amount) {
        LongStream.range(0, rowCount).forEach(index -> amountsById.put(2 * index, amount));
    }

    static byte[] encodeRow(long oldId, long id, long amount) {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(oldId)
                .putLong(id)
                .putLong(amount)
                .array();
    }

    /** Moves an amount between two rows, and gives both new ids. The row count and the sum stay the same. */
    synchronized void commitTransfer(SplittableRandom random) {
        List<Change> changes = new ArrayList<>();
        long delta = random.nextLong(1, 10);
        for (long addend : new long[] {delta, -delta}) {
            long oldId = amountsById.ceilingKey(random.nextLong(amountsById.lastKey()));
            long amount = amountsById.remove(oldId) + addend;
            long id = random.longs(0, 2L * amountsById.size())
                    .filter(candidate -> !amountsById.containsKey(candidate))
                    .findFirst()
                    .orElseThrow();
            amountsById.put(id, amount);
            (addend > 0 ? "U" : "DI")
                    .chars()
                    .forEach(type ->
                            changes.add(new Change((byte) type, ByteBuffer.wrap(encodeRow(oldId, id, amount)))));
        }
        filesByName.lastEntry().getValue().add(new Transaction(++lastTransactionId, readClockMicros(), changes));
    }

    synchronized void rotateLog() {
        filesByName.put(filesByName.lastKey() + ".next", new ArrayList<>());
    }

    synchronized void deleteOldLogFiles() {
        filesByName.headMap(filesByName.lastKey()).clear();
    }

    void failSession() {
        sessionScope.endScope(new SQLException("the connection was reset"));
    }

    synchronized Snapshot takeSnapshot() {
        return new Snapshot(new TreeMap<>(amountsById), lastTransactionId);
    }

    synchronized LogTail readLog(String fileName, int fromIndex) throws SQLException {
        List<Transaction> file = filesByName.get(fileName);
        if (file == null) {
            throw new SQLException("log file " + fileName + " was deleted");
        }
        return new LogTail(
                List.copyOf(file.subList(fromIndex, file.size())), filesByName.higherKey(fileName), readClockMicros());
    }

    @Override
    public String getProductName() {
        return "memory";
    }

    @Override
    public DatabaseSession createSession(ConnectorContext context, SessionScope scope) {
        return log -> {
            sessionScope = scope;
            SenderPosition position = log.getSavedPosition();
            MappingState state =
                    position.stateId() == 0 ? null : context.store().findState(position.stateId());
            int generationCount =
                    state == null ? 1 : context.generation() - ((Checkpoint) state.identity()).generation();
            if (generationCount > 0) {
                Map<String, TableMapping> mappings = new TreeMap<>();
                if (state != null) {
                    new SourceReload(context, scope, log).discardRows(state, position.stateId());
                    state.tables()
                            .forEach((name, mapping) -> mappings.put(name, mapping.withNewGeneration(generationCount)));
                }
                Checkpoint first = createCheckpoint(context.generation());
                state = new MappingState(first, mappings);
                position = new SenderPosition(first.baseOffset, context.store().writeState(state, position.stateId()));
            }
            Checkpoint checkpoint = (Checkpoint) state.identity();
            return new DatabaseSession.Start(
                    position, state, checkpoint, false, 0, tables -> new MemoryStream(this, scope, tables, checkpoint));
        };
    }

    @Override
    public void probeConnection() {}

    @Override
    public String describeFailure(SQLException failure) {
        return failure.getMessage();
    }

    /** The offset after a transaction is its id plus 1. */
    private synchronized Checkpoint createCheckpoint(int generation) {
        return new Checkpoint(
                filesByName.lastKey(),
                lastTransactionId + 1 - filesByName.lastEntry().getValue().size(),
                generation);
    }

    private long readClockMicros() {
        clockMicros = Math.max(clockMicros + 1, Clock.SYSTEM.getWallMicros());
        return clockMicros;
    }
}
