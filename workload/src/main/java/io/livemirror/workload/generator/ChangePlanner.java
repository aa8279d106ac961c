package io.livemirror.workload.generator;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.WeightedChoice;
import io.livemirror.workload.model.WorkloadKind;
import java.util.Arrays;

/**
 * Chooses the operation, table and row of upcoming changes. It plans a batch at a time and loads the batch's row states
 * in one loop, so that their cache misses overlap.
 */
final class ChangePlanner {
    /** An operation and the distribution of its row. */
    enum Action {
        INSERT,
        UPDATE_RECENT,
        UPDATE_ANY,
        DELETE_RECENT,
        DELETE_ANY,
        UPDATE_HUB,
        UPDATE_HOT
    }

    private static final int BATCH_SIZE = 32;
    private static final Action[] ACTIONS = Action.values();

    private final RandomStream random;
    private final GeneratedTable[] tables;
    private final WeightedChoice tableChoice;
    private final WeightedChoice actionChoice;
    private final byte[] actions = new byte[BATCH_SIZE];
    private final int[] tableIndexes = new int[BATCH_SIZE];
    private final int[] targets = new int[BATCH_SIZE];
    private final long[] prefetchedStates = new long[BATCH_SIZE];
    private int position = BATCH_SIZE;

    ChangePlanner(WorkloadKind kind, ChangeMix mix, RandomStream random, GeneratedTable[] tables) {
        this.random = random;
        this.tables = tables;
        this.tableChoice = new WeightedChoice(
                10,
                kind.getLargeTables().stream()
                        .mapToDouble(table -> mix.updatesOnlyWideTable()
                                        && table != kind.getLargeTables().getLast()
                                ? 0
                                : table.getRowShare())
                        .toArray());
        double updateShare = 1 - mix.insertShare() - mix.deleteShare();
        double[] weights = {
            mix.insertShare(),
            kind.getRecentUpdateShare() * updateShare,
            kind.getUniformUpdateShare() * updateShare,
            mix.deleteShare() / 2,
            mix.deleteShare() / 2,
            0.2 * updateShare,
            0
        };
        Arrays.setAll(weights, index -> weights[index] * (1 - mix.hotRowShare()));
        weights[Action.UPDATE_HOT.ordinal()] = mix.hotRowShare();
        this.actionChoice = new WeightedChoice(11, weights);
    }

    /** Moves to the next planned change and returns its action. */
    Action advancePlan() {
        if (++position >= BATCH_SIZE) {
            planBatch();
            position = 0;
        }
        return ACTIONS[actions[position]];
    }

    /** Makes the next call of {@link #advancePlan} return the current change again. */
    void deferChange() {
        position--;
    }

    GeneratedTable getTable() {
        return tables[tableIndexes[position]];
    }

    /** Returns the hub id of a hub update, or the slot of another update or a delete. */
    int getTarget() {
        return targets[position];
    }

    private void planBatch() {
        int prefetchMask = 0;
        for (int index = 0; index < BATCH_SIZE; index++) {
            long bits = random.nextBits();
            Action action = ACTIONS[actionChoice.chooseIndex(bits)];
            int tableIndex = action == Action.UPDATE_HOT ? 0 : tableChoice.chooseIndex(bits >>> 16);
            RowPool pool = tables[tableIndex].getPool();
            // With this many recent rows, the batch's deletes cannot empty the ring.
            if (action != Action.UPDATE_HUB && pool.getRecentRowCount() <= BATCH_SIZE) {
                action = Action.INSERT;
            }
            actions[index] = (byte) action.ordinal();
            tableIndexes[index] = tableIndex;
            targets[index] = chooseTarget(action, pool, bits >>> 32);
            prefetchMask |= action == Action.INSERT || action == Action.UPDATE_HUB ? 0 : 1 << index;
        }
        for (; prefetchMask != 0; prefetchMask &= prefetchMask - 1) {
            int index = Integer.numberOfTrailingZeros(prefetchMask);
            prefetchedStates[index] = tables[tableIndexes[index]].getPool().getState(targets[index]);
        }
    }

    private int chooseTarget(Action action, RowPool pool, long bits) {
        return switch (action) {
            case INSERT -> 0;
            case UPDATE_RECENT -> pool.findRecentSlot(random.nextZipfRank(pool.getRecentRowCount()));
            case DELETE_RECENT -> pool.chooseRecentSlot(bits);
            case UPDATE_ANY, DELETE_ANY -> pool.chooseAnySlot(bits);
            case UPDATE_HUB -> HubLoads.chooseHubId(bits);
            case UPDATE_HOT -> pool.chooseHotSlot(bits);
        };
    }
}
