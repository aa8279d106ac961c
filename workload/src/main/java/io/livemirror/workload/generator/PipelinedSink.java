package io.livemirror.workload.generator;

import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Passes a change log to its target on a second thread, so that generating and encoding overlap. A heartbeat returns
 * when the target has received everything, and throws what the target has thrown.
 */
public final class PipelinedSink implements ChangeSink {
    /** About 400 changes, which take 0.1 ms to encode. */
    private static final int CHUNK_LENGTH = 4_096;

    private static final int CHUNK_COUNT = 32;
    private static final int MAX_RECORD_LENGTH = 1 + Table.MAX_COLUMN_COUNT;
    private static final int IDLE_TIMEOUT_SECONDS = 1;
    private static final ChangeType[] CHANGE_TYPES = ChangeType.values();
    private static final Table[] TABLES = Table.values();

    // A record starts with one of these tags, or with the non-negative code of a change's type and table.
    private static final int BEGIN = -1;
    private static final int COMMIT = -2;
    private static final int HEARTBEAT = -3;

    private final ChangeSink target;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("encoder").daemon().factory());
    private final long[][] chunks = new long[CHUNK_COUNT][CHUNK_LENGTH];
    private final CompletableFuture<?>[] deliveries = new CompletableFuture<?>[CHUNK_COUNT];
    private int chunkIndex;
    private int length;

    public PipelinedSink(ChangeSink target) {
        this.target = target;
        Arrays.fill(deliveries, CompletableFuture.completedFuture(null));
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        long[] chunk = startRecord(BEGIN);
        chunk[length++] = sequence;
        chunk[length++] = commitMicros;
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        long[] chunk = startRecord(table.ordinal() * CHANGE_TYPES.length + type.ordinal());
        int columnCount = table.getColumns().size();
        System.arraycopy(row, 0, chunk, length, columnCount);
        length += columnCount;
    }

    @Override
    public void commitTransaction() {
        startRecord(COMMIT);
    }

    @Override
    public void sendHeartbeat(long timestampMicros) {
        long[] chunk = startRecord(HEARTBEAT);
        chunk[length++] = timestampMicros;
        submitChunk();
        // Waiting for the last chunk first takes one wake-up. The loop then reports the earliest error.
        deliveries[(chunkIndex + CHUNK_COUNT - 1) % CHUNK_COUNT]
                .exceptionally(_ -> null)
                .join();
        for (int offset = 0; offset < CHUNK_COUNT; offset++) {
            awaitDelivery((chunkIndex + offset) % CHUNK_COUNT);
        }
    }

    private long[] startRecord(int tag) {
        if (length > CHUNK_LENGTH - MAX_RECORD_LENGTH) {
            submitChunk();
        }
        long[] chunk = chunks[chunkIndex];
        chunk[length++] = tag;
        return chunk;
    }

    private void submitChunk() {
        long[] chunk = chunks[chunkIndex];
        int chunkLength = length;
        deliveries[chunkIndex] = CompletableFuture.runAsync(() -> deliverChunk(target, chunk, chunkLength), executor);
        chunkIndex = (chunkIndex + 1) % CHUNK_COUNT;
        length = 0;
        awaitDelivery(chunkIndex);
    }

    private void awaitDelivery(int index) {
        try {
            deliveries[index].join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    private static void deliverChunk(ChangeSink target, long[] chunk, int chunkLength) {
        long[] row = new long[Table.MAX_COLUMN_COUNT];
        int position = 0;
        while (position < chunkLength) {
            int tag = (int) chunk[position++];
            switch (tag) {
                case BEGIN -> target.beginTransaction(chunk[position++], chunk[position++]);
                case COMMIT -> target.commitTransaction();
                case HEARTBEAT -> target.sendHeartbeat(chunk[position++]);
                default -> {
                    Table table = TABLES[tag / CHANGE_TYPES.length];
                    int columnCount = table.getColumns().size();
                    System.arraycopy(chunk, position, row, 0, columnCount);
                    position += columnCount;
                    target.addChange(CHANGE_TYPES[tag % CHANGE_TYPES.length], table, row);
                }
            }
        }
    }
}
