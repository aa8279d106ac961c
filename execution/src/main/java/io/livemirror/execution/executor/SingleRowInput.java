package io.livemirror.execution.executor;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Feeds an operator with a side effect one row at a time, from one thread at a time, so that a LIMIT above it ends the effects exactly. */
final class SingleRowInput {
    private final BooleanSupplier hasSideEffect;
    private final QueryTask task;
    private final AtomicBoolean isLocked = new AtomicBoolean();

    /** Why the operator takes no further row, such as the termination by its LIMIT. */
    private volatile @Nullable RuntimeException stopCause;

    SingleRowInput(BooleanSupplier hasSideEffect, QueryTask task) {
        this.hasSideEffect = hasSideEffect;
        this.task = task;
    }

    /** Returns {@code operatorSink} itself unless the operator has a side effect and a LIMIT can stop it. */
    BatchSink wrapSink(BatchSink operatorSink) {
        if (!operatorSink.mayStopEarly() || !hasSideEffect.getAsBoolean()) {
            return operatorSink;
        }
        return new StreamingSink(operatorSink) {
            @Override
            public void accept(Batch batch) {
                passRows(batch, output);
            }
        };
    }

    private void passRows(Batch batch, BatchSink operatorSink) {
        while (!isLocked.compareAndSet(false, true)) {
            task.waitUntil(() -> !isLocked.get());
        }
        try {
            RuntimeException cause = stopCause;
            if (cause != null) {
                throw cause;
            }
            batch.splitByRowCount(1, operatorSink::accept);
        } catch (RuntimeException e) {
            stopCause = e;
            throw e;
        } finally {
            isLocked.set(false);
            task.signalWaiters();
        }
    }
}
