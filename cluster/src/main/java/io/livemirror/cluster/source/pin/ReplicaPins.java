package io.livemirror.cluster.source.pin;

import io.livemirror.storage.LeasedRange;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The leased snapshots of one source's store. {@link ClusterPins}'s lock guards it. */
final class ReplicaPins {
    final SourceStore store;
    final NavigableMap<Long, Hold> holds = new TreeMap<>();

    private final NavigableSet<Long> unpinnedTimestamps = new TreeSet<>();
    private final NavigableSet<Long> durableTimestamps = new TreeSet<>();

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

    /** Holds the timestamp for exactly {@code leases}, or releases it if there is none. */
    void setLeases(long timestampMicros, List<SnapshotLease> leases, long nowMicros) {
        durableTimestamps.remove(timestampMicros);
        if (leases.isEmpty()) {
            unpinnedTimestamps.remove(timestampMicros);
            Hold hold = holds.remove(timestampMicros);
            if (hold != null && hold.pin != null) {
                hold.pin.release();
            }
            return;
        }
        Hold hold = holds.computeIfAbsent(timestampMicros, _ -> new Hold(nowMicros));
        hold.isDurable = leases.stream().anyMatch(SnapshotLease::isDurable);
        if (hold.isDurable) {
            durableTimestamps.add(timestampMicros);
        }
        if (hold.pin == null) {
            unpinnedTimestamps.add(timestampMicros);
        }
    }

    void releaseHolds() {
        List.copyOf(holds.keySet()).forEach(timestampMicros -> setLeases(timestampMicros, List.of(), 0));
    }

    /**
     * Pins the timestamps that the store has applied, and returns the highest horizon that it may have. That stays at a
     * timestamp until it is pinned, and at a durable one until a checkpoint contains it.
     */
    long pinAppliedTimestamps() {
        long horizonMicros = store.getHorizon();
        Long unpinnedMicros = unpinnedTimestamps.ceiling(horizonMicros);
        while (unpinnedMicros != null && tryPinTimestamp(unpinnedMicros)) {
            unpinnedTimestamps.remove(unpinnedMicros);
            unpinnedMicros = unpinnedTimestamps.higher(unpinnedMicros);
        }
        Long durableMicros = durableTimestamps.ceiling(horizonMicros);
        if (durableMicros != null) {
            long checkpointMicros = store.getCheckpointWatermark();
            if (durableMicros <= checkpointMicros) {
                durableMicros = durableTimestamps.higher(checkpointMicros);
            }
        }
        return Math.min(
                Objects.requireNonNullElse(unpinnedMicros, Long.MAX_VALUE),
                Objects.requireNonNullElse(durableMicros, Long.MAX_VALUE));
    }

    LeasedRange computeLeasedRange() {
        Long oldestMicros = holds.ceilingKey(store.getHorizon());
        return oldestMicros == null ? LeasedRange.EMPTY : new LeasedRange(oldestMicros, holds.lastKey());
    }

    private boolean tryPinTimestamp(long timestampMicros) {
        Hold hold = Objects.requireNonNull(holds.get(timestampMicros));
        SnapshotPin pin = hold.pin == null ? store.pinSnapshot(timestampMicros) : null;
        if (pin != null) {
            hold.pin = new SharedPin(pin);
        }
        return hold.pin != null;
    }
}
