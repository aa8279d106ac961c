package io.livemirror.storage.snapshot;

import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The pins of a source at one moment. Any later pin has the horizon and the version of that moment, or later ones. */
public final class PinSet {
    /** The version number of a pin that is being registered, and may get any version. */
    static final long UNKNOWN_VERSION = -1;

    /** The timestamp and the version number of each pin. */
    private final PairArray pins = new PairArray(8);

    private final List<Pin> members;
    private final @Nullable PinSet base;
    /** Null if every pin has every table. */
    private final @Nullable Map<Integer, PinSet> subsetsByTableId;

    /** Captures {@code members}, and adds the earlier capture {@code base}. */
    PinSet(@Nullable PinSet base, List<Pin> members) {
        this.base = base;
        this.members = members;
        PairArray added = new PairArray(8);
        boolean hasSubsets = base != null && base.subsetsByTableId != null;
        for (Pin pin : members) {
            hasSubsets |= pin.getTables().ids() != null;
            added.addPair(pin.getTimestamp(), pin.getVersionNumber());
        }
        subsetsByTableId = hasSubsets ? new ConcurrentHashMap<>() : null;
        // The list of each row group is then already in order.
        added.sortByKey();
        int addedIndex = 0;
        for (int index = 0; base != null && index < base.pins.getSize(); index++) {
            for (; addedIndex < added.getSize() && added.getKey(addedIndex) < base.pins.getKey(index); addedIndex++) {
                pins.addPair(added.getKey(addedIndex), added.getValue(addedIndex));
            }
            pins.addPair(base.pins.getKey(index), base.pins.getValue(index));
        }
        for (; addedIndex < added.getSize(); addedIndex++) {
            pins.addPair(added.getKey(addedIndex), added.getValue(addedIndex));
        }
    }

    long findMinVersionNumber() {
        return IntStream.range(0, pins.getSize())
                .mapToLong(pins::getValue)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the pins that can read a table. */
    public PinSet selectTable(int tableId) {
        return subsetsByTableId == null
                ? this
                : subsetsByTableId.computeIfAbsent(
                        tableId,
                        _ -> new PinSet(
                                base == null ? null : base.selectTable(tableId),
                                members.stream()
                                        .filter(pin -> pin.getTables().containsTable(tableId))
                                        .toList()));
    }

    boolean hasPinInVersions(int tableId, long firstVersionNumber, long endVersionNumber) {
        return selectTable(tableId).hasPinInVersions(firstVersionNumber, endVersionNumber);
    }

    /** Returns whether a pin has a version from {@code firstVersionNumber} to {@code endVersionNumber}, exclusive. */
    boolean hasPinInVersions(long firstVersionNumber, long endVersionNumber) {
        for (int index = 0; index < pins.getSize(); index++) {
            if (isInVersions(index, firstVersionNumber, endVersionNumber)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the ascending, distinct timestamps below {@code limitTimestamp} of the pins in a range of versions. */
    public long[] listTimestamps(long limitTimestamp, long firstVersionNumber, long endVersionNumber) {
        long[] selected = new long[pins.getSize()];
        int count = 0;
        for (int index = 0; index < selected.length; index++) {
            if (pins.getKey(index) < limitTimestamp && isInVersions(index, firstVersionNumber, endVersionNumber)) {
                selected[count++] = pins.getKey(index);
            }
        }

        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (index == 0 || selected[index] != selected[distinctCount - 1]) {
                selected[distinctCount++] = selected[index];
            }
        }
        return Arrays.copyOf(selected, distinctCount);
    }

    /** The pins below one timestamp. Most row groups have all or none of them, and then share one list. */
    public final class Prefix {
        private static final long[] NO_TIMESTAMPS = {};

        private final long limitTimestamp;
        private final long[] timestamps;
        private long minVersionNumber = Long.MAX_VALUE;
        private long maxVersionNumber = UNKNOWN_VERSION;

        public Prefix(long limitTimestamp) {
            this.limitTimestamp = limitTimestamp;
            timestamps = PinSet.this.listTimestamps(limitTimestamp, 0, Long.MAX_VALUE);
            for (int index = 0; index < pins.getSize() && pins.getKey(index) < limitTimestamp; index++) {
                minVersionNumber = Math.min(minVersionNumber, pins.getValue(index));
                maxVersionNumber = Math.max(maxVersionNumber, pins.getValue(index));
            }
        }

        /** Like {@link PinSet#listTimestamps}. The caller must not modify the result. */
        public long[] listTimestamps(long firstVersionNumber, long endVersionNumber) {
            if (minVersionNumber != UNKNOWN_VERSION && maxVersionNumber < firstVersionNumber) {
                return NO_TIMESTAMPS;
            }
            return firstVersionNumber <= minVersionNumber && maxVersionNumber < endVersionNumber
                    ? timestamps
                    : PinSet.this.listTimestamps(limitTimestamp, firstVersionNumber, endVersionNumber);
        }
    }

    private boolean isInVersions(int index, long firstVersionNumber, long endVersionNumber) {
        long number = pins.getValue(index);
        return number == UNKNOWN_VERSION || (number >= firstVersionNumber && number < endVersionNumber);
    }
}
