package io.livemirror.query;

import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.scan.Stripes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The scan worker of each slot of each source's {@link Stripes}. All gateways compute the same owners, so each file is cached on one
 * worker. Rendezvous hashing moves few slots when a worker joins or leaves. Small tables have only the first slots, so the load is
 * bounded for every prefix of the slots. Immutable.
 */
final class StripeOwners {
    private static final double MAX_LOAD_RATIO = 1.03;

    private final List<Integer> workerIds;
    private final Map<Integer, int[]> ownerIdsBySourceId = new TreeMap<>();

    StripeOwners(Set<Integer> sourceIds, List<Integer> workerIds) {
        this.workerIds = workerIds;
        sourceIds.forEach(sourceId -> ownerIdsBySourceId.put(sourceId, new int[Stripes.SLOT_COUNT]));
        int[] loads = new int[workerIds.size()];
        for (int slot = 0; slot < Stripes.SLOT_COUNT; slot++) {
            int evenLoad = Math.ceilDiv((slot + 1) * sourceIds.size(), workerIds.size());
            for (Map.Entry<Integer, int[]> source : ownerIdsBySourceId.entrySet()) {
                long slotHash = KeyHashes.hashLong((long) source.getKey() * Stripes.SLOT_COUNT + slot);
                int workerIndex = chooseWorkerIndex(slotHash, loads, (int) (evenLoad * MAX_LOAD_RATIO));
                loads[workerIndex]++;
                source.getValue()[slot] = workerIds.get(workerIndex);
            }
        }
    }

    private int chooseWorkerIndex(long slotHash, int[] loads, int maxLoad) {
        int bestIndex = -1;
        long bestScore = 0;
        for (int index = 0; index < loads.length; index++) {
            long score = new SplittableRandom(slotHash + workerIds.get(index)).nextLong();
            if (loads[index] < maxLoad && (bestIndex < 0 || score > bestScore)) {
                bestIndex = index;
                bestScore = score;
            }
        }
        return bestIndex;
    }

    boolean isComputedFor(Set<Integer> sourceIds, List<Integer> otherWorkerIds) {
        return workerIds.equals(otherWorkerIds) && ownerIdsBySourceId.keySet().equals(sourceIds);
    }

    /** Returns the owner of the first slot in {@code slotMask}. */
    int getFirstOwnerId(int sourceId, long slotMask) {
        return Objects.requireNonNull(ownerIdsBySourceId.get(sourceId))[Long.numberOfTrailingZeros(slotMask)];
    }

    /** Divides {@code slotMask} into one mask per worker id. */
    Map<Integer, Long> divideSlots(int sourceId, long slotMask) {
        Map<Integer, Long> masksByWorkerId = new TreeMap<>();
        for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
            masksByWorkerId.merge(getFirstOwnerId(sourceId, remaining), Long.lowestOneBit(remaining), Long::sum);
        }
        return masksByWorkerId;
    }
}
