package io.livemirror.cluster.source.pin;

import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The leased snapshots of one source's store. {@link ClusterPins}'s lock guards it. */
final class ReplicaPins {
    final SourceStore store;
    final SortedMap<Long, Hold> holds = new TreeMap<>();

    /** Whether every timestamp is pinned and none limits the horizon, which lasts until they change. */
    private boolean isSettled;

    /** One leased timestamp. */
    static final class Hold {
        final long createdMicros;
        boolean isDurable;

        @Nullable
        SharedPin pin;
        /** The state of opening a checkpoint, or null if that has not been tried. */
        PinResult.@Nullable Refusal refusal;

        Hold(long createdMicros) {
            this.createdMicros = createdMicros;
        }
    }

    /** A pin that closes after its hold and all its readers have released it. Thread-safe. */
    static final class SharedPin {
        final SnapshotPin pin;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        SharedPin(SnapshotPin pin) {
            this.pin = pin;
        }

        PinResult addReader() {
            referenceCount.incrementAndGet();
            return new PinResult.Pinned(pin, this::release);
        }

        void release() {
            if (referenceCount.decrementAndGet() == 0) {
                pin.close();
            }
        }
    }

    ReplicaPins(SourceStore store) {
        this.store = store;
    }

    /** Holds exactly the keys of {@code isDurableByTimestamp}. */
    void setTimestamps(Map<Long, Boolean> isDurableByTimestamp, long nowMicros) {
        holds.forEach((timestampMicros, hold) -> {
            if (hold.pin != null && !isDurableByTimestamp.containsKey(timestampMicros)) {
                hold.pin.release();
            }
        });
        isSettled = false;
        holds.keySet().retainAll(isDurableByTimestamp.keySet());
        isDurableByTimestamp.forEach((timestampMicros, isDurable) ->
                holds.computeIfAbsent(timestampMicros, _ -> new Hold(nowMicros)).isDurable = isDurable);
    }

    /**
     * Pins the timestamps that the store has applied, and returns the highest horizon that it may have. That stays at a
     * timestamp until it is pinned, and at a durable one until a checkpoint contains it.
     */
    long pinAppliedTimestamps() {
        long limitMicros = Long.MAX_VALUE;
        if (isSettled) {
            return limitMicros;
        }
        for (Map.Entry<Long, Hold> entry : holds.tailMap(store.getHorizon()).entrySet()) {
            long timestampMicros = entry.getKey();
            Hold hold = entry.getValue();
            SnapshotPin pin = hold.pin == null ? store.pinSnapshot(timestampMicros) : null;
            if (pin != null) {
                hold.pin = new SharedPin(pin);
            }
            if (hold.pin == null || (hold.isDurable && timestampMicros > store.getCheckpointWatermark())) {
                limitMicros = Math.min(limitMicros, timestampMicros);
            }
        }
        isSettled = limitMicros == Long.MAX_VALUE;
        return limitMicros;
    }
}
