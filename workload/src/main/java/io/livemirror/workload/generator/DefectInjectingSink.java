package io.livemirror.workload.generator;

import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies an {@link InjectedDefect} to the first eligible transaction that inserts a row, deletes a parcel and updates a
 * rarely updated hub. Later changes do not soon overwrite those, so probes and dashboards can see the defect.
 */
final class DefectInjectingSink implements ChangeSink {
    /** Longer than a dashboard's refresh interval. */
    private static final long DELAY_MICROS = 2 * Timestamps.MICROS_PER_SECOND;

    private static final int MIN_RARE_HUB_ID = 100;

    private record Change(ChangeType type, Table table, long[] row) {
        boolean updatesHub(long hubId) {
            return table == Table.HUB_LOAD && row[HubLoads.HUB_ID.index()] == hubId;
        }
    }

    private final ChangeSink target;
    private final InjectedDefect defect;
    private final List<Change> currentChanges = new ArrayList<>();
    private final List<Change> delayedChanges = new ArrayList<>();
    private long earliestMicros;
    private long commitMicros;
    private long deliveryMicros = Long.MAX_VALUE;

    DefectInjectingSink(ChangeSink target, InjectedDefect defect, long earliestMicros) {
        this.target = target;
        this.defect = defect;
        this.earliestMicros = earliestMicros;
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        this.commitMicros = commitMicros;
        target.beginTransaction(sequence, commitMicros);
        if (commitMicros >= deliveryMicros) {
            forwardChanges(delayedChanges);
        }
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        if (defect == InjectedDefect.TORN && table == Table.HUB_LOAD) {
            // A torn transaction must leave the right final state, so its late part never overwrites a newer row.
            delayedChanges.removeIf(change -> change.updatesHub(row[HubLoads.HUB_ID.index()]));
        }
        if (commitMicros >= earliestMicros) {
            currentChanges.add(new Change(type, table, row.clone()));
        } else {
            target.addChange(type, table, row);
        }
    }

    @Override
    public void commitTransaction() {
        if (currentChanges.stream()
                        .anyMatch(change -> change.table() == Table.HUB_LOAD
                                && change.row()[HubLoads.HUB_ID.index()] >= MIN_RARE_HUB_ID)
                && currentChanges.stream().anyMatch(change -> change.type() == ChangeType.INSERT)
                && currentChanges.stream()
                        .anyMatch(change -> change.type() == ChangeType.DELETE
                                && change.table().getName().equals(Table.PARCEL.getName()))) {
            injectDefect();
        }
        forwardChanges(currentChanges);
        target.commitTransaction();
    }

    @Override
    public void sendHeartbeat(long timestampMicros) {
        target.sendHeartbeat(timestampMicros);
    }

    private void injectDefect() {
        earliestMicros = Long.MAX_VALUE;
        deliveryMicros = commitMicros + DELAY_MICROS;
        switch (defect) {
            case TORN -> {
                currentChanges.stream()
                        .filter(change -> change.type() == ChangeType.DELETE || change.table() == Table.HUB_LOAD)
                        .forEach(delayedChanges::add);
                currentChanges.removeAll(delayedChanges);
            }
            case SKIPPED -> currentChanges.clear();
            case REPEATED -> delayedChanges.addAll(currentChanges);
        }
    }

    private void forwardChanges(List<Change> changes) {
        changes.forEach(change -> target.addChange(change.type(), change.table(), change.row()));
        changes.clear();
    }
}
