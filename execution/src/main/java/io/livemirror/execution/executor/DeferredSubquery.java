package io.livemirror.execution.executor;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.function.ResultArrays;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a subquery inside the first evaluation that needs its values. The task's other threads wait for those, or for its error. */
final class DeferredSubquery<T> implements Supplier<T> {
    private final QueryTask task;
    private final Supplier<T> subquery;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private volatile @Nullable T values;
    private volatile @Nullable LivemirrorException failure;

    DeferredSubquery(QueryTask task, Supplier<T> subquery) {
        this.task = task;
        this.subquery = subquery;
    }

    @Override
    public T get() {
        while (values == null) {
            LivemirrorException error = failure;
            if (error != null) {
                throw error;
            }
            if (isRunning.compareAndSet(false, true)) {
                runSubquery();
            } else {
                task.waitUntil(() -> !isRunning.get());
            }
        }
        return Objects.requireNonNull(values);
    }

    /** The subquery shares neither the arrays nor the vector limit of the evaluation that it interrupts. */
    private void runSubquery() {
        ThreadBudget budget = Objects.requireNonNull(ThreadBudget.findCurrent());
        boolean wasRefusing = budget.setRefusesLongVectors(false);
        try {
            if (values == null && failure == null) {
                values = ResultArrays.evaluateRetained(subquery);
            }
        } catch (LivemirrorException e) {
            failure = e;
        } finally {
            budget.setRefusesLongVectors(wasRefusing);
            isRunning.set(false);
            task.signalWaiters();
        }
    }
}
