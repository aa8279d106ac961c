package io.livemirror.storage.table;

import io.livemirror.storage.table.ChangeReplayer.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one batch that have not been applied. Tables share no rows or indexes, so several threads apply those of a
 * large batch, each to a table of its own. They all end before the step does, so the store keeps one writer per structure.
 */
final class PendingChanges {
    private static final long STEP_BYTES = 2 << 20;
    private static final int MAX_THREAD_COUNT = 4;
    /** Replaying this many changes takes about ten times as long as waking a thread. */
    private static final int MIN_FORKED_CHANGE_COUNT = 768;

    private static final ThreadLocal<ChangeReplayer> REPLAYERS = ThreadLocal.withInitial(ChangeReplayer::new);

    private final Deque<Progress> tables;
    private final TableApplier applier;
    private final @Nullable Executor forkExecutor;
    private final int forkCount;

    @FunctionalInterface
    interface TableApplier {
        /** See {@link ChangeReplayer#applyChanges}. */
        long applyChanges(ChangeReplayer replayer, Progress table, long maxBytes);
    }

    /** Without a {@code forkExecutor}, the calling thread applies the changes in their order. */
    PendingChanges(List<Progress> changes, @Nullable Executor forkExecutor, TableApplier applier) {
        this.forkExecutor = forkExecutor;
        this.applier = applier;
        forkCount = forkExecutor == null ? 0 : computeForkCount(changes);
        tables = forkCount == 0
                ? new ArrayDeque<>(changes)
                : new ConcurrentLinkedDeque<>(changes.stream()
                        .sorted(Comparator.comparingInt(progress -> -progress.changes.getChangeCount()))
                        .toList());
    }

    private static int computeForkCount(List<Progress> changes) {
        int totalCount = 0;
        int maxCount = 0;
        for (Progress progress : changes) {
            totalCount += progress.changes.getChangeCount();
            maxCount = Math.max(maxCount, progress.changes.getChangeCount());
        }
        int count = Math.min(
                Math.min(MAX_THREAD_COUNT, changes.size()) - 1, (totalCount - maxCount) / MIN_FORKED_CHANGE_COUNT);
        return count > 0
                        && changes.stream()
                                        .map(progress -> progress.table)
                                        .distinct()
                                        .count()
                                == changes.size()
                ? count
                : 0;
    }

    /** See {@link io.livemirror.storage.BatchReplay#applyStep}. */
    boolean applyStep() {
        if (forkExecutor == null || forkCount == 0) {
            applyTables(STEP_BYTES);
        } else {
            applyTablesInParallel(forkExecutor);
        }
        return !tables.isEmpty();
    }

    private void applyTablesInParallel(Executor executor) {
        List<Fork> forks = new ArrayList<>(forkCount);
        try {
            for (int count = Math.min(forkCount, tables.size() - 1); count > 0; count--) {
                forks.add(new Fork());
                executor.execute(forks.getLast());
            }
            applyTables(STEP_BYTES);
        } finally {
            // After an error the caller frees the tables' memory. An iterator could fail to be allocated.
            for (int index = 0; index < forks.size(); index++) {
                forks.get(index).cancelOrJoin();
            }
        }
        forks.forEach(Fork::rethrowFailure);
    }

    private void applyTables(long maxBytes) {
        ChangeReplayer replayer = REPLAYERS.get();
        long usedBytes = 0;
        while (usedBytes < maxBytes) {
            Progress progress = tables.poll();
            if (progress == null) {
                return;
            }
            usedBytes += applier.applyChanges(replayer, progress, maxBytes - usedBytes);
            if (!progress.isComplete()) {
                tables.addFirst(progress);
            }
        }
        if (usedBytes >= STEP_BYTES) {
            // Its scratch space refers to the long values of this step.
            REPLAYERS.remove();
        }
    }

    /** It holds its monitor while it works, so the step waits only for a fork that has started. */
    private final class Fork implements Runnable {
        private boolean isCanceled;
        private @Nullable Throwable failure;

        @Override
        public synchronized void run() {
            try {
                if (!isCanceled) {
                    applyTables(STEP_BYTES / MAX_THREAD_COUNT);
                }
            } catch (RuntimeException | Error e) {
                failure = e;
            }
        }

        synchronized void cancelOrJoin() {
            isCanceled = true;
        }

        synchronized void rethrowFailure() {
            if (failure instanceof Error error) {
                throw error;
            }
            if (failure instanceof RuntimeException exception) {
                throw exception;
            }
        }
    }
}
