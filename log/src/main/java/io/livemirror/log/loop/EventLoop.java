package io.livemirror.log.loop;

import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.time.ChangeStage;
import io.livemirror.protocol.transport.ChannelPoller;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs submitted tasks in batches, each followed by one cycle of a state machine.
 *
 * <p>Cycles start at most once per {@code minimumCycleNanos}, or half as often while they have much work.
 * Between two busy cycles the thread sleeps on a timer and
 * submitters do not wake it, so the number of wake-ups, network messages and disk writes is bounded at any load. An
 * idle loop sleeps until a task or a message of its poller arrives, or the state machine's deadline passes.
 */
public final class EventLoop implements Executor, AutoCloseable {
    private static final int MAX_TASKS_PER_CYCLE = 20_000;

    /** A longer period merges more events of each source. The period is this multiple of the mean time in a cycle. */
    private static final int PERIOD_PER_BUSY_TIME = 6;

    /** A factor of 4 saves twice the CPU time, but adds 3 ms of lag; see journal/decisions/log-cycle.md. */
    private static final int MAX_PERIOD_FACTOR = 2;

    private static final int AVERAGED_CYCLE_COUNT = 64;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean idle = new AtomicBoolean();
    private final String threadName;
    private final long minimumCycleNanos;
    private final ChannelPoller poller = new ChannelPoller();
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile @Nullable Thread thread;
    private volatile boolean closed;

    /** Creates a loop that stops and calls {@code fatalErrorHandler} if a task or a cycle throws. */
    public EventLoop(String threadName, long minimumCycleNanos, Consumer<Throwable> fatalErrorHandler) {
        this.threadName = threadName;
        this.minimumCycleNanos = minimumCycleNanos;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Returns the poller whose connections this thread reads before each cycle, and writes after it. */
    public ChannelPoller getPoller() {
        return poller;
    }

    /** Starts the thread. {@code cycle} returns the nanoseconds until it must run again without a task. */
    public void start(LongSupplier cycle) {
        Thread created = Thread.ofPlatform().name(threadName).daemon().unstarted(() -> runCycles(cycle));
        thread = created;
        created.start();
    }

    @Override
    public void execute(Runnable task) {
        if (closed) {
            return;
        }
        tasks.add(task);
        if (idle.get() && idle.compareAndSet(true, false)) {
            poller.wakeUp();
        }
    }

    @Override
    public void close() {
        closed = true;
        Thread running = thread;
        if (running != null && !running.equals(Thread.currentThread())) {
            poller.wakeUp();
            try {
                running.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void runCycles(LongSupplier cycle) {
        TimeSlice.FORWARDING.applyToCurrentThread();
        poller.bindToCurrentThread();
        long periodNanos = minimumCycleNanos;
        try {
            while (!closed) {
                long startNanos = System.nanoTime();
                runTasks();
                long delayNanos = cycle.getAsLong();
                long endNanos = System.nanoTime();
                poller.flushMessages();
                long busyNanos = System.nanoTime() - startNanos;
                ChangeStage.LOG_CYCLE.recordDelay(busyNanos);
                periodNanos = computePeriod(periodNanos, busyNanos);
                LockSupport.parkNanos(startNanos + periodNanos - System.nanoTime());
                idle.set(true);
                poller.receiveMessages(tasks.isEmpty() && !closed ? endNanos + delayNanos - System.nanoTime() : 0);
                idle.set(false);
            }
        } catch (RuntimeException | Error e) {
            closed = true;
            fatalErrorHandler.accept(e);
        } finally {
            poller.closeConnections();
        }
    }

    private long computePeriod(long previousNanos, long busyNanos) {
        long targetNanos =
                Math.clamp(PERIOD_PER_BUSY_TIME * busyNanos, minimumCycleNanos, MAX_PERIOD_FACTOR * minimumCycleNanos);
        return previousNanos + (targetNanos - previousNanos) / AVERAGED_CYCLE_COUNT;
    }

    private void runTasks() {
        for (int taskCount = 0; taskCount < MAX_TASKS_PER_CYCLE; taskCount++) {
            Runnable task = tasks.poll();
            if (task == null) {
                return;
            }
            task.run();
        }
    }
}
