package io.livemirror.cluster.source.pin;

import io.livemirror.storage.LeasedRange;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.TableSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The leased snapshots of one source's store. {@link ClusterPins}'s lock guards it. */
final class ReplicaPins {
    private static final int MAX_IDLE_CHECKPOINT_COUNT = 2;
    /** A query retries until all its sources are restored at once, and must not lose one between two attempts. */
    private static final long MIN_IDLE_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** A follower adopts a checkpoint's files a moment after it has read its manifest. */
    private static final long ADOPTION_MICROS = TimeUnit.MILLISECONDS.toMicros(300);

    final SourceStore store;
    final NavigableMap<Long, Hold> holds = new TreeMap<>();
    /** One checkpoint is restored at a time, because it may hold the other requested snapshots too. */
    boolean isRestoring;

    private final NavigableSet<Long> unpinnedTimestamps = new TreeSet<>();
    /** Those whose pins have not moved to their checkpoint's files. */
    private final NavigableSet<Long> durableTimestamps = new TreeSet<>();
    /** Those whose pins can have tables that no lease reads. */
    private final NavigableSet<Long> untrimmedTimestamps = new TreeSet<>();
    /** The least recently read comes first. */
    private final SequencedSet<RestoredCheckpoint> checkpoints = new LinkedHashSet<>();

    /** The holds whose pins share the memory of one restored checkpoint. */
    private static final class RestoredCheckpoint {
        final SequencedSet<Hold> holds = new LinkedHashSet<>();
        long readMicros;
        /** Is set at the first read of a checkpoint with an unreadable table. */
        long expiryMicros = Long.MAX_VALUE;
    }

    /** One leased timestamp. */
    static final class Hold {
        final long createdMicros;
        boolean isDurable;
        TableSet tables = TableSet.ALL;

        @Nullable
        SharedPin pin;
        /** The state of opening a checkpoint, or null if that has not been tried. */
        PinResult.@Nullable Refusal refusal;

        private @Nullable RestoredCheckpoint checkpoint;
        private long oldestLeaseId;
        /** When the horizon may pass this durable hold; unset until a checkpoint contains it. */
        private long releaseMicros = Long.MAX_VALUE;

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

    /** Holds the timestamp for exactly {@code leases}, the oldest first, or releases it if there is none. */
    void setLeases(long timestampMicros, List<SnapshotLease> leases, long nowMicros) {
        durableTimestamps.remove(timestampMicros);
        untrimmedTimestamps.remove(timestampMicros);
        if (leases.isEmpty()) {
            unpinnedTimestamps.remove(timestampMicros);
            Hold hold = holds.remove(timestampMicros);
            if (hold != null) {
                releasePin(hold);
            }
            return;
        }
        Hold hold = holds.computeIfAbsent(timestampMicros, _ -> new Hold(nowMicros));
        if (hold.oldestLeaseId != leases.getFirst().id()) {
            hold.oldestLeaseId = leases.getFirst().id();
            renewPin(hold, timestampMicros);
        }
        hold.tables = leases.stream()
                .map(SnapshotLease::tables)
                .reduce(TableSet::addTables)
                .orElseThrow();
        if (!hold.tables.equals(TableSet.ALL)) {
            untrimmedTimestamps.add(timestampMicros);
        }
        hold.isDurable = leases.stream().anyMatch(SnapshotLease::isDurable);
        if (hold.isDurable) {
            durableTimestamps.add(timestampMicros);
        }
        if (hold.pin == null) {
            unpinnedTimestamps.add(timestampMicros);
        }
    }

    /**
     * While the watermark is constant, overlapping queries share one hold, whose first pin would keep every replaced file. The
     * store pins only at or above its horizon, where readers take a new pin anyway.
     */
    private void renewPin(Hold hold, long timestampMicros) {
        SnapshotPin pin = hold.pin == null ? null : store.pinSnapshot(timestampMicros);
        if (pin != null) {
            releasePin(hold);
            hold.pin = new SharedPin(pin);
        }
    }

    /**
     * Adds a reader to the hold's pin, or to a new one in a restored checkpoint. Returns null if that needs a restore. A checkpoint
     * with an unreadable table serves only the attempts of the query that waited for it, because its object may be repaired.
     */
    @Nullable
    PinResult tryAddReader(Hold hold, long timestampMicros, long nowMicros) {
        List<Hold> expiredHolds = checkpoints.stream()
                .filter(checkpoint -> nowMicros >= checkpoint.expiryMicros
                        && checkpoint.holds.stream().allMatch(other -> other.isDurable))
                .flatMap(checkpoint -> checkpoint.holds.stream())
                .toList();
        expiredHolds.forEach(this::releasePin);
        for (var iterator = checkpoints.iterator(); hold.pin == null && hold.isDurable && iterator.hasNext(); ) {
            RestoredCheckpoint checkpoint = iterator.next();
            SnapshotPin restored = Objects.requireNonNull(checkpoint.holds.getFirst().pin).pin;
            SnapshotPin pin = restored.getTables().containsTables(hold.tables)
                    ? restored.pinSameCheckpoint(timestampMicros)
                    : null;
            if (pin != null) {
                attachPin(hold, pin, checkpoint);
            }
        }
        recordRead(hold, nowMicros);
        if (hold.pin == null) {
            return null;
        }
        if (hold.checkpoint != null && hold.pin.pin.hasRepairableTable()) {
            hold.checkpoint.expiryMicros = Math.min(hold.checkpoint.expiryMicros, nowMicros + MIN_IDLE_MICROS);
        }
        return hold.pin.addReader();
    }

    void addRestoredPin(Hold hold, SnapshotPin pin, long nowMicros) {
        attachPin(hold, pin, new RestoredCheckpoint());
        recordRead(hold, nowMicros);
    }

    /** Frees the memory of the least recently read checkpoints. Durable leases keep them in the object store. */
    void evictIdleCheckpoints(long nowMicros) {
        checkpoints.stream()
                .filter(checkpoint -> nowMicros - checkpoint.readMicros >= MIN_IDLE_MICROS
                        && checkpoint.holds.stream().allMatch(hold -> hold.isDurable))
                .limit(Math.max(0, checkpoints.size() - MAX_IDLE_CHECKPOINT_COUNT))
                .flatMap(checkpoint -> checkpoint.holds.stream())
                .toList()
                .forEach(this::releasePin);
    }

    /** Frees the pin at {@code timestampMicros}, which has a durable lease, if a checkpoint can restore it and has not just done so. */
    void evictRestorablePin(long timestampMicros, long nowMicros) {
        Hold hold = holds.get(timestampMicros);
        if (hold != null
                && timestampMicros < store.getHorizon()
                && (hold.checkpoint == null || nowMicros - hold.checkpoint.readMicros >= MIN_IDLE_MICROS)) {
            releasePin(hold);
        }
    }

    private static void attachPin(Hold hold, SnapshotPin pin, RestoredCheckpoint checkpoint) {
        hold.pin = new SharedPin(pin);
        hold.refusal = null;
        hold.checkpoint = checkpoint;
        checkpoint.holds.add(hold);
    }

    private void recordRead(Hold hold, long nowMicros) {
        if (hold.checkpoint != null) {
            hold.checkpoint.readMicros = nowMicros;
            checkpoints.addLast(hold.checkpoint);
        }
    }

    private void releasePin(Hold hold) {
        if (hold.checkpoint != null) {
            hold.checkpoint.holds.remove(hold);
            if (hold.checkpoint.holds.isEmpty()) {
                checkpoints.remove(hold.checkpoint);
            }
            hold.checkpoint = null;
        }
        if (hold.pin != null) {
            hold.pin.release();
            hold.pin = null;
        }
    }

    void releaseHolds() {
        List.copyOf(holds.keySet()).forEach(timestampMicros -> setLeases(timestampMicros, List.of(), 0));
    }

    /**
     * Pins the timestamps that the store has applied, and returns the highest horizon that it may have. That stays at a
     * timestamp until it is pinned, and at a durable one until a checkpoint contains it.
     */
    long limitHorizon(long nowMicros) {
        // At or above the horizon, another lease can still ask for other tables.
        untrimmedTimestamps.headSet(store.getHorizon()).removeIf(this::tryReleaseTables);
        return Math.min(pinAppliedTimestamps(), renewCheckpointedPins(nowMicros));
    }

    /** Returns false while the pin has a reader whose own lease may have ended. */
    private boolean tryReleaseTables(long timestampMicros) {
        Hold hold = Objects.requireNonNull(holds.get(timestampMicros));
        if (hold.pin == null || hold.checkpoint != null) {
            return true;
        }
        if (hold.pin.referenceCount.get() > 1) {
            return false;
        }
        hold.pin.pin.retainTables(hold.tables);
        return true;
    }

    /** Returns the oldest timestamp that the store has yet to apply. */
    long pinAppliedTimestamps() {
        long horizonMicros = store.getHorizon();
        Long unpinnedMicros = unpinnedTimestamps.ceiling(horizonMicros);
        while (unpinnedMicros != null && tryPinTimestamp(unpinnedMicros)) {
            unpinnedTimestamps.remove(unpinnedMicros);
            unpinnedMicros = unpinnedTimestamps.higher(unpinnedMicros);
        }
        return Objects.requireNonNullElse(unpinnedMicros, Long.MAX_VALUE);
    }

    /**
     * Moves each durable pin from its write buffers to the files of its checkpoint, which are kept anyway. Returns the oldest
     * timestamp that still waits for that.
     */
    private long renewCheckpointedPins(long nowMicros) {
        for (var iterator = durableTimestamps.tailSet(store.getHorizon(), true).iterator(); iterator.hasNext(); ) {
            long timestampMicros = iterator.next();
            Hold hold = Objects.requireNonNull(holds.get(timestampMicros));
            if (timestampMicros <= store.getCheckpointWatermark()) {
                hold.releaseMicros = Math.min(hold.releaseMicros, nowMicros + ADOPTION_MICROS);
            }
            if (nowMicros < hold.releaseMicros) {
                return timestampMicros;
            }
            renewPin(hold, timestampMicros);
            iterator.remove();
        }
        return Long.MAX_VALUE;
    }

    /** {@code otherTimestamps} are leased without a hold. */
    LeasedRange computeLeasedRange(NavigableSet<Long> otherTimestamps) {
        LeasedRange held = computeRange(holds.navigableKeySet());
        LeasedRange other = computeRange(otherTimestamps);
        return new LeasedRange(
                Math.min(held.oldestTimestamp(), other.oldestTimestamp()),
                Math.max(held.newestTimestamp(), other.newestTimestamp()));
    }

    private LeasedRange computeRange(NavigableSet<Long> timestamps) {
        Long oldestMicros = timestamps.ceiling(store.getHorizon());
        return oldestMicros == null ? LeasedRange.EMPTY : new LeasedRange(oldestMicros, timestamps.last());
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
