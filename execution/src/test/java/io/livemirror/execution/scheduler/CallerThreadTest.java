package io.livemirror.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.IoClass;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.memory.MemoryPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallerThreadTest {
    private final QueryScheduler scheduler = new QueryScheduler(1, new MemoryPool(64 << 20, 64 << 20));

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void finishesAShortTask() throws Exception {
        assertThat(runOnSession(task -> task.waitForConsumer(0, () -> true))).isFalse();
    }

    @Test
    void cancelsATaskThatWouldBlockOrSlowItsSession() throws Exception {
        assertThat(runOnSession(task -> task.waitForConsumer(0, () -> false))).isTrue();
        assertThat(runOnSession(_ -> IoClass.runBlocking(LockSupport::park))).isTrue();
        assertThat(runOnSession(task -> {
                    while (!Thread.interrupted()) {
                        task.yieldSlot();
                    }
                }))
                .isTrue();
    }

    /** Returns whether the task has abandoned the session's thread. */
    private boolean runOnSession(Consumer<QueryTask> body) throws Exception {
        QueryTask task = scheduler.createTask(false);
        FutureTask<Boolean> query = new FutureTask<>(() -> body.accept(task), true);
        FutureTask<Boolean> session = new FutureTask<>(() -> {
            task.runOnCaller(query);
            return QueryTask.canRunOnCaller()
                    && !QueryThread.getCurrent().isInBackground()
                    && ThreadBudget.findCurrent() == null;
        });
        QueryTask.createSessionThread("session", session).start();
        assertThat(session.get()).isTrue();
        assertThat(query.state())
                .isEqualTo(task.hasAbandonedCallerThread() ? Future.State.FAILED : Future.State.SUCCESS);
        return task.hasAbandonedCallerThread();
    }
}
