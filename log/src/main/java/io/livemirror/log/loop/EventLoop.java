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
 * <p>A cycle starts as soon as there is input, and takes all that has arrived, so batches grow with the load. An idle
 * loop sleeps until a task or a message of its poller arrives, or the state machine's deadline passes.
 */
public final class EventLoop implements Executor, AutoCloseable {
    private static final int MAX_TASKS_PER_CYCLE = 20_000;

    /** The poller rounds its timeout up to a millisecond, so the thread parks for a deadline that is nearer than this. */
    private static final long MAX_PARK_NANOS = 250_000;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean idle = new AtomicBoolean();
    private final String threadName;

    private final ChannelPoller poller = new ChannelPoller();
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile @Nullable Thread thread;
    private volatile boolean closed;

    /** Creates a loop that stops and calls {@code fatalErrorHandler} if a task or a cycle throws. */
    public EventLoop(String threadName, Consumer<Throwable> fatalErrorHandler) {
        this.threadName = threadName;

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

        try {
            while (!closed) {
                long startNanos = System.nanoTime();
                runTasks();
                long delayNanos = cycle.getAsLong();
                long endNanos = System.nanoTime();
                poller.flushMessages();
                long flushedNanos = System.nanoTime();
                ChangeStage.LOG_CYCLE.recordDelay(flushedNanos - startNanos);

                long remainingNanos = delayNanos - (flushedNanos - endNanos);
                if (remainingNanos < MAX_PARK_NANOS && tasks.isEmpty()) {
                    LockSupport.parkNanos(remainingNanos);
                }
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
