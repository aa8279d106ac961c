package io.livemirror.storage.table;

import io.livemirror.core.time.Clock;
import io.livemirror.storage.LeasedRange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The tables that snapshots may still read with a definition from before a drop or a change of type. A lease does not name
 * its catalog version, so every lease that exists shortly after the change counts. One below the horizon does not, because a
 * pin and a checkpoint then hold its snapshot. For the replay thread.
 */
final class DefinitionRetention {
    /** Every replica learns of a lease within the horizon's 500 ms. */
    private static final long LEASE_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Clock clock;

    /** When each change was applied, until the leases before it are known. Oldest first. */
    private final SequencedMap<Integer, Long> changeNanosByTable = new LinkedHashMap<>();

    /** The newest timestamp that was leased then. Oldest change first. */
    private final SequencedMap<Integer, Long> leasedTimestampsByTable = new LinkedHashMap<>();

    private volatile @Nullable LeasedRange leasedRange = LeasedRange.EMPTY;

    DefinitionRetention(Clock clock) {
        this.clock = clock;
    }

    /** Thread-safe. */
    void setLeasedRange(@Nullable LeasedRange range) {
        leasedRange = range;
    }

    void addTable(int tableId) {
        leasedTimestampsByTable.remove(tableId);
        changeNanosByTable.putLast(tableId, clock.getMonotonicNanos());
    }

    void removeTable(int tableId) {
        leasedTimestampsByTable.remove(tableId);
        changeNanosByTable.remove(tableId);
    }

    /** Removes and returns the id of a table whose earlier definitions no lease needs, or returns null. */
    @Nullable
    Integer pollExpiredTable() {
        LeasedRange range = leasedRange;
        if (range == null) {
            return null;
        }
        while (!changeNanosByTable.isEmpty()
                && clock.getMonotonicNanos() - changeNanosByTable.firstEntry().getValue() >= LEASE_PROPAGATION_NANOS) {
            leasedTimestampsByTable.put(changeNanosByTable.pollFirstEntry().getKey(), range.newestTimestamp());
        }
        return !leasedTimestampsByTable.isEmpty()
                        && leasedTimestampsByTable.firstEntry().getValue() < range.oldestTimestamp()
                ? leasedTimestampsByTable.pollFirstEntry().getKey()
                : null;
    }
}
