package io.livemirror.cluster.source.simulation;

import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** An object store in memory that can fail, after a write has or has not taken effect. */
final class FaultyObjectStore implements ObjectStore {
    final MemoryObjectStore reliableStore = new MemoryObjectStore();
    double failureProbability;
    Consumer<String> putListener = _ -> {};
    Consumer<String> listListener = _ -> {};
    /** Unless null, collects the keys of deletions, which then stay in flight. */
    List<String> pendingDeletionKeys;

    private final Scheduler scheduler;

    FaultyObjectStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        failRandomly();
        reliableStore.put(key, content);
        putListener.accept(key);
        failRandomly();
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        failRandomly();
        boolean stored = reliableStore.putIfAbsent(key, content);
        failRandomly();
        return stored;
    }

    @Override
    public byte[] get(String key) throws IOException {
        failRandomly();
        return reliableStore.get(key);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        failRandomly();
        listListener.accept(prefix);
        return reliableStore.list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        failRandomly();
        if (pendingDeletionKeys == null) {
            reliableStore.delete(key);
        } else {
            pendingDeletionKeys.add(key);
        }
    }

    void runDisconnected(Runnable action) {
        double previousProbability = failureProbability;
        failureProbability = 1;
        action.run();
        failureProbability = previousProbability;
    }

    private void failRandomly() throws IOException {
        if (scheduler.drawChance(failureProbability)) {
            throw new IOException("the object store is unavailable");
        }
    }
}
