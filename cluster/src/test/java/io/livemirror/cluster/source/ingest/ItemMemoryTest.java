package io.livemirror.cluster.source.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.core.time.Clock;
import io.livemirror.log.raft.SharedWindow;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.StreamMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each source's item exceeds its sender's window, and the node has memory for one of them. */
class ItemMemoryTest {
    private static final int WINDOW_BYTES = 100;
    private static final int ITEM_BYTES = 5000;

    private final IngestEnvironment environment = new IngestEnvironment(
            new CatalogService(new MemoryObjectStore()),
            new SteadyClock(Clock.SYSTEM),
            new SplittableRandom(1),
            Runnable::run,
            Runnable::run,
            new LargeBatchMemory(0),
            new SharedWindow(1000));

    ItemMemoryTest() throws IOException {}

    @Test
    void dropsItemsBeyondTheWindowAndGivesEachSourceItsTurn() {
        Source first = new Source();
        Source second = new Source();
        assertThat(first.receiveItem(0)).isTrue();
        assertThat(second.receiveItem(0)).isFalse();
        first.memory.settleShare(WINDOW_BYTES, ItemMemory.HOLD_TIMEOUT_MICROS);
        second.memory.settleShare(WINDOW_BYTES, ItemMemory.HOLD_TIMEOUT_MICROS);
        assertThat(second.memory.isWaiting()).isTrue();

        // The first item still cannot be appended, as when the log is full.
        long nowMicros = ItemMemory.HOLD_TIMEOUT_MICROS + 1;
        first.memory.settleShare(WINDOW_BYTES, nowMicros);
        second.memory.settleShare(WINDOW_BYTES, nowMicros);

        assertThat(first.stream.getQueuedBytes()).isZero();
        assertThat(first.memory.isWaiting()).isTrue();
        assertThat(second.memory.isWaiting()).isFalse();
        assertThat(second.receiveItem(nowMicros)).isTrue();

        second.stream.discardItems();
        second.memory.settleShare(WINDOW_BYTES, nowMicros);
        first.memory.settleShare(WINDOW_BYTES, nowMicros);
        assertThat(first.memory.isWaiting()).isFalse();
        first.memory.settleShare(WINDOW_BYTES, 2 * nowMicros);
        assertThat(environment.itemWindow().getUsedBytes()).isZero();
    }

    @Test
    void newEpochGivesBackAGrantAtOnce() {
        Source first = new Source();
        Source second = new Source();
        first.receiveItem(0);
        second.receiveItem(0);
        first.stream.discardItems();
        first.memory.settleShare(WINDOW_BYTES, 0);
        second.memory.settleShare(WINDOW_BYTES, 0);
        assertThat(environment.itemWindow().getUsedBytes()).isPositive();

        second.stream.selectEpoch(2);
        second.memory.settleShare(WINDOW_BYTES, 0);

        assertThat(environment.itemWindow().getUsedBytes()).isZero();
    }

    @Test
    void deferredSourceTakesNoTurn() {
        Source deferred = new Source();
        Source preferred = new Source();
        assertThat(deferred.receiveItem(0)).isTrue();

        deferred.memory.setDeferred(true);
        assertThat(deferred.receiveItem(0)).isFalse();
        assertThat(deferred.memory.isWaiting()).isTrue();
        assertThat(preferred.receiveItem(0)).isTrue();

        deferred.memory.setDeferred(false);
        assertThat(deferred.memory.isWaiting()).isFalse();
    }

    private final class Source {
        final IncomingMessage message = new IncomingMessage(
                null,
                new Envelope(1, 1, new StreamMessage.Item(1, 1, 0, StreamMessage.Item.BATCH, new byte[ITEM_BYTES])),
                0,
                0,
                false,
                environment);
        final List<RemoteStream> streams = new ArrayList<>();
        final ItemMemory memory = new ItemMemory(environment.itemWindow().createShare(() -> {}), streams);
        final RemoteStream stream = new RemoteStream(message, memory);

        Source() {
            streams.add(stream);
        }

        boolean receiveItem(long nowMicros) {
            stream.contactMicros = nowMicros;
            stream.receiveMessage(message, WINDOW_BYTES);
            return stream.getQueuedBytes() > 0;
        }
    }
}
