package io.livemirror.query;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Sends a fragment's batches to its gateway, several per message, within a window of unconsumed bytes. Thread-safe. */
final class ResultSender {
    /** The window that needs no credit, and that a gateway without free memory keeps. */
    static final int MIN_WINDOW_BYTES = QueryTask.MIN_STREAM_BUFFER_BYTES;

    static final int MAX_WINDOW_BYTES = 4 << 20;

    /** A gateway collects unordered rows without waiting for its client, so this many need no credit. */
    private static final int UNORDERED_EXTRA_BYTES = 256 << 10;

    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MESSAGE_BYTES = 128 << 10;
    private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;

    private final Transport transport;
    private final int gatewayNodeId;
    private final long fragmentId;
    private final QueryTask task;
    private final List<ByteBuffer> entries = new ArrayList<>();
    private final AtomicLong allowedBytes = new AtomicLong(MIN_WINDOW_BYTES);
    private final AtomicLong producedBytes = new AtomicLong();
    private final AtomicInteger slicedRowCount = new AtomicInteger();
    private int bufferedBytes;
    private int nextSequence;

    ResultSender(Transport transport, int gatewayNodeId, long fragmentId, QueryTask task) {
        this.transport = transport;
        this.gatewayNodeId = gatewayNodeId;
        this.fragmentId = fragmentId;
        this.task = task;
    }

    /** Adds a batch, and blocks while the window is full. */
    void sendBatch(int tag, Batch batch) {
        batch.splitBySize(MAX_BATCH_BYTES, (part, byteCount) -> sendPart(tag, part, byteCount));
    }

    private void sendPart(int tag, Batch part, long byteCount) {

        task.waitForConsumer(byteCount, () -> producedBytes.get() < getAllowedBytes(tag));
        ThreadBudget.reserveForVector(byteCount, 2);
        byte[] entry = BatchCodec.encodeBatch(part, ENTRY_HEADER_BYTES);
        if (entry.length <= 2 * MAX_BATCH_BYTES) {
            addEntry(tag, entry);
            return;
        }
        // One message of a long row would take that much of the network's buffers, which the log also needs.
        int rowNumber = slicedRowCount.incrementAndGet();
        for (int offset = ENTRY_HEADER_BYTES; offset < entry.length; offset += MESSAGE_BYTES) {
            task.waitForConsumer(0, () -> producedBytes.get() < allowedBytes.get());
            int length = Math.min(MESSAGE_BYTES, entry.length - offset);
            addEntry(
                    MessageType.ROW_SLICE_TAG,
                    ByteBuffer.allocate(ENTRY_HEADER_BYTES + 3 * Integer.BYTES + length)
                            .position(ENTRY_HEADER_BYTES)
                            .putInt(tag)
                            .putInt(rowNumber)
                            .putInt(entry.length - ENTRY_HEADER_BYTES)
                            .put(entry, offset, length)
                            .array());
        }
    }

    synchronized void sendLastMessage(List<Map<String, Long>> counters) {
        if (!counters.isEmpty()) {
            byte[] content = FragmentCodec.encodeValue(counters);
            addEntry(
                    MessageType.COUNTERS_TAG,
                    ByteBuffer.allocate(ENTRY_HEADER_BYTES + content.length)
                            .put(ENTRY_HEADER_BYTES, content)
                            .array());
        }
        task.recordCpuTime();
        addEntry(
                MessageType.COST_TAG,
                ByteBuffer.allocate(ENTRY_HEADER_BYTES + 2 * Long.BYTES)
                        .position(ENTRY_HEADER_BYTES)
                        .putLong(task.getCostNanos())
                        .putLong(task.getUsage().scannedRowCount())
                        .array());
        sendMessage(true);
    }

    boolean isWindowFull() {
        return producedBytes.get() >= allowedBytes.get();
    }

    void recordCredit(long totalAllowedBytes) {
        if (allowedBytes.getAndAccumulate(totalAllowedBytes, Math::max) < totalAllowedBytes) {
            task.signalWaiters();
        }
    }

    /** Sends the buffered entries. Even an empty message shows that the fragment runs and that none was lost. */
    synchronized void sendMessage(boolean isLast) {
        ByteBuffer header = MessageType.RESULT.createMessage(fragmentId, Integer.BYTES + 1);
        entries.addFirst(header.putInt(nextSequence++)
                .put(isLast ? MessageType.COMPLETE_STATE : MessageType.RUNNING_STATE)
                .flip());
        transport.send(gatewayNodeId, Channel.QUERY, entries.toArray(ByteBuffer[]::new));
        entries.clear();
        bufferedBytes = 0;
    }

    private synchronized void addEntry(int tag, byte[] entry) {
        entries.add(ByteBuffer.wrap(entry).putInt(0, tag).putInt(Integer.BYTES, entry.length - ENTRY_HEADER_BYTES));
        bufferedBytes += entry.length;
        boolean isWindowFull = producedBytes.addAndGet(entry.length) >= getAllowedBytes(tag);
        if (tag != MessageType.COST_TAG && (isWindowFull || bufferedBytes >= MESSAGE_BYTES)) {
            sendMessage(false);
        }
    }

    private long getAllowedBytes(int tag) {
        return allowedBytes.get() + (tag == MessageType.UNORDERED_BATCH_TAG ? UNORDERED_EXTRA_BYTES : 0);
    }
}
